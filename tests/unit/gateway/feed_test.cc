#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "base/http_url.h"
#include "base/test_hooks.h"
#include "expect_error.h"
#include "gateway/feed/delivery_limiter.h"
#include "gateway/feed/event_record.h"
#include "gateway/feed/notification_rules.h"
#include "gateway/feed/webhook_handler.h"
#include "net/event_loop.h"

namespace picket::gateway {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr SubscriptionId kFirst{1};
constexpr SubscriptionId kSecond{2};
constexpr size_t kLimit = 16;

TEST(HttpUrlTest, SplitsUrls) {
  const HttpUrl url = *HttpUrl::parse("https://[fd00::1]:8443?a=%20");
  EXPECT_THAT(
      (std::array{url.host, url.port, url.authority, url.target, url.format_origin()}),
      ElementsAre("fd00::1", "8443", "[fd00::1]:8443", "/?a=%20", "https://[fd00::1]:8443"));
  EXPECT_EQ(HttpUrl::parse("https://example.com")->port, "443");
  EXPECT_EQ(HttpUrl::parse("http://example.com/a/../b")->target, "/a/../b");
  for (const char* text : {"example.com", "http://", "http://a:0", "http://a:65536", "http://u@a/",
                           "http://a/b c", "http://a/\r\nx: y", "http://a/#b", "http://a\\b"}) {
    EXPECT_FALSE(HttpUrl::parse(text).ok()) << text;
  }
  EXPECT_FALSE(HttpUrl::parse("http://a/" + std::string(100'000, 'a')).ok());
}

// The example that the libraries of Standard Webhooks test with.
// The client has no permitted network. The URL is that of a socket that does not listen.
StatusCode send_request_to_loopback() {
  boost::asio::io_context context;
  boost::asio::ip::tcp::socket socket(context, {boost::asio::ip::address_v4::loopback(), 0});
  const std::unique_ptr<EventLoop> loop = *EventLoop::create({});
  const std::unique_ptr<HttpContext> http = HttpContext::create(*loop, {});
  const std::unique_ptr<HttpClient> client = *http->create_client(
      *HttpUrl::parse("http://127.0.0.1:" + std::to_string(socket.local_endpoint().port())), "");
  const HttpRequest request{.head = {.method = "GET", .encoded_path = "/"}};
  StatusCode code = StatusCode::kOk;
  const auto send_request = [&]() -> Task<> {
    const Result<HttpResponse> response = co_await client->send_request(request);
    code = response.status().code();
    loop->post([&] { loop->stop(""); });
  };
  const Task<> task = send_request();
  EXPECT_TRUE(loop->run().ok());
  http->stop_threads();
  return code;
}

TEST(HttpClientTest, ConnectsOnlyInsideItsNetworks) {
  EXPECT_EQ(send_request_to_loopback(), StatusCode::kPermissionDenied);
  test_hooks.weakened_rule = "feed_ignores_outbound_networks";
  EXPECT_EQ(send_request_to_loopback(), StatusCode::kUnavailable);
  test_hooks.weakened_rule.clear();
}

TEST(WebhookSignatureTest, MatchesTheSpecification) {
  EXPECT_EQ(sign_webhook("whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw", "msg_p5jXN8AQM9LWM0D4loKWxJek",
                         "1614265330", R"({"test": 2432232314})"),
            "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE=");
}

TEST(EventRecordTest, TimeHasMilliseconds) {
  FeedDelivery delivery{.subscription = std::make_shared<BucketSubscription>()};
  delivery.event.set_time_us(1'800'000'000'012'345);
  EXPECT_THAT(format_event_record(delivery, {}), testing::HasSubstr("2027-01-15T08:00:00.012Z"));
}

TEST(DeliveryLimiterTest, SubscriptionsShareTheLimit) {
  DeliveryLimiter limiter;
  const TimePoint now(1h);
  for (size_t index = 0; index < kLimit; ++index) limiter.on_start(kFirst, now);
  EXPECT_EQ(limiter.get_concurrency(kFirst, kLimit, now), kLimit);
  EXPECT_EQ(limiter.get_concurrency(kSecond, kLimit, now), 1);
  limiter.on_start(kSecond, now);
  EXPECT_EQ(limiter.get_concurrency(kFirst, kLimit, now), kLimit / 2);
  EXPECT_EQ(limiter.get_concurrency(kSecond, kLimit, now), 1);
  for (size_t index = 0; index < kLimit / 2; ++index) limiter.on_success(kFirst);
  EXPECT_EQ(limiter.get_concurrency(kSecond, kLimit, now), kLimit / 2);
  limiter.on_success(kSecond);
  EXPECT_EQ(limiter.get_concurrency(kFirst, kLimit, now), kLimit);
}

TEST(DeliveryLimiterTest, ProbesAFailingDestinationEvenWhileAProbeHangs) {
  DeliveryLimiter limiter;
  TimePoint now(1h);
  for (uint32_t index = 0; index < DeliveryLimiter::kMaxFailureCount; ++index) {
    EXPECT_EQ(limiter.get_concurrency(kFirst, kLimit, now), kLimit);
    limiter.on_start(kFirst, now);
    limiter.on_failure(kFirst, {.any_event = 1s}, now);
  }
  EXPECT_EQ(limiter.get_concurrency(kFirst, kLimit, now + 999ms), 0);
  EXPECT_EQ(limiter.get_concurrency(kFirst, kLimit, now += 1min), 1);
  limiter.on_start(kFirst, now);
  EXPECT_EQ(limiter.get_concurrency(kFirst, kLimit, now), 1);
  EXPECT_EQ(limiter.get_concurrency(kFirst, kLimit, now += 1s), 2);
  limiter.on_start(kFirst, now);
  limiter.on_success(kFirst);
  EXPECT_EQ(limiter.get_concurrency(kFirst, kLimit, now), kLimit);
}

TEST(DeliveryLimiterTest, OnlyFailingSubscriptionsShareTheProbes) {
  DeliveryLimiter limiter;
  const TimePoint now(1h);
  const auto fail_deliveries = [&](SubscriptionId subscription) {
    for (uint32_t index = 0; index < DeliveryLimiter::kMaxFailureCount; ++index) {
      limiter.on_start(subscription, now);
      limiter.on_failure(subscription, {.any_event = 1s}, now);
    }
  };
  fail_deliveries(kFirst);
  EXPECT_EQ(limiter.get_concurrency(kSecond, kLimit, now), kLimit);
  fail_deliveries(kSecond);
  limiter.on_start(kFirst, now + 1s);
  EXPECT_EQ(limiter.get_concurrency(kSecond, kLimit, now + 1999ms), 0);
  EXPECT_EQ(limiter.get_concurrency(kSecond, kLimit, now + 2s), 1);
}

std::string format_rule(std::string_view elements) {
  return fmt::format(
      "<QueueConfiguration><Queue>arn:picket:sqs:::hook</Queue><Event>s3:ObjectCreated:*</Event>{}"
      "</QueueConfiguration>",
      elements);
}

std::string format_filter(std::string_view name, std::string_view value) {
  return fmt::format(
      "<Filter><S3Key><FilterRule><Name>{}</Name><Value>{}</Value></FilterRule></S3Key></Filter>",
      name, value);
}

std::vector<Subscription> parse_rules(const std::string& rules,
                                      const std::vector<Subscription>& current = {}) {
  return parse_notification_rules(
      "<NotificationConfiguration>" + rules + "</NotificationConfiguration>", current);
}

TEST(NotificationRulesTest, RulesWithoutIdsKeepTheirNames) {
  const auto list_names = [](const std::vector<Subscription>& rules) {
    std::vector<std::string> names;
    std::ranges::transform(rules, std::back_inserter(names), &Subscription::name);
    return names;
  };
  const auto make_rule = [](const char* prefix) {
    return format_rule(format_filter("prefix", prefix));
  };
  const std::vector<Subscription> current = parse_rules(make_rule("a") + make_rule("b"));
  EXPECT_THAT(list_names(current), ElementsAre("hook-1", "hook-2"));
  EXPECT_THAT(list_names(parse_rules(make_rule("b"), current)), ElementsAre("hook-2"));
  EXPECT_THAT(list_names(parse_rules(make_rule("c") + make_rule("d") + make_rule("a"), current)),
              ElementsAre("hook-2", "hook-3", "hook-1"));
  EXPECT_EQ(parse_notification_rules(format_notification_rules(current), {}), current);
}

TEST(NotificationRulesTest, RefusesWhatItWouldIgnore) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {format_rule("<Event>s3:*</Event>"), "InvalidArgument"},
      {format_rule("<Id>a</Id>") + format_rule("<Id>a</Id>"), "InvalidArgument"},
      {format_rule("<Id>" + std::string(256, 'a') + "</Id>"), "InvalidArgument"},
      {format_rule(format_filter("regex", "a")), "InvalidArgument"},
      {format_rule(format_filter("prefix", std::string(1025, 'a'))), "InvalidArgument"},
      {format_rule("<Queue>arn:picket:sqs:::other</Queue>"), "MalformedXML"},
      {"<QueueConfiguration><Queue>http://hook</Queue></QueueConfiguration>", "InvalidArgument"},
      {"<QueueConfiguration><Queue>arn:a:sqs:::a</Queue></QueueConfiguration>", "MalformedXML"},
      {"<EventBridgeConfiguration/>", "NotImplemented"},
      {"text", "MalformedXML"}};
  for (const auto& test : cases) {
    EXPECT_EQ(get_error_code([&] { parse_rules(test.first); }), test.second) << test.first;
  }
}

}  // namespace
}  // namespace picket::gateway
