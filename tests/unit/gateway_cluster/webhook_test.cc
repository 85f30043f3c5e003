// F5 and F6: a gateway's FeedDispatcher posts the events of a simulated cluster.
#include <gtest/gtest-spi.h>

#include "client/feed/feed_calls.h"
#include "gateway/feed/feed_dispatcher.h"
#include "unit/client_cluster/cluster_fixture.h"

namespace picket::gateway {
namespace {

using namespace std::chrono_literals;

// Every URL gives `response`, except to the repeats of the key "accepted".
struct SimulatedWebhooks final : HttpContext {
  struct Client final : HttpClient {
    Client(SimulatedWebhooks& owner, HttpUrl server_url)
        : webhooks(owner), url(std::move(server_url)) {}

    [[nodiscard]] const HttpUrl& get_url() const override { return url; }
    Task<Result<HttpResponse>> send_request(const HttpRequest& request) override {
      if (request.body.front().view().find("accepted") != std::string_view::npos &&
          ++webhooks.attempt_count > webhooks.failure_count) {
        ++webhooks.accepted_count;
        co_return HttpResponse{.status = 200};
      }
      ++webhooks.request_counts[url.host];
      co_return webhooks.response;
    }

    SimulatedWebhooks& webhooks;
    HttpUrl url;
  };

  Result<std::unique_ptr<HttpClient>> create_client(
      const HttpUrl& url, const std::string& /*ca_certificates*/) override {
    return std::unique_ptr<HttpClient>(std::make_unique<Client>(*this, url));
  }
  void stop_threads() override {}

  Result<HttpResponse> response = HttpResponse{.status = 200};
  std::map<std::string, size_t> request_counts;  // By host.
  size_t attempt_count = 0;                      // Of that key.
  size_t failure_count = 1;                      // Of its first attempts.
  size_t accepted_count = 0;
};

struct WebhookSite {
  WebhookSite() {
    EXPECT_TRUE(cluster.start().ok());
    settings.outbound_networks = "10.0.0.0/8";
    gateway = &cluster.add_client();
    dispatcher.emplace(settings, gateway->get_process(), gateway->get_core(), webhooks);
    put_destination("first");
    proto::SubscriptionChange change;
    change.set_bucket(sim::kBucket);
    proto::Subscription& put = *change.add_puts();
    put.set_name("hook");
    put.set_destination("hook");
    put.set_event_mask(UINT32_MAX);
    ClientCore& core = cluster.get_admin().get_core();
    EXPECT_TRUE(
        run_call<Status>(world, [&](auto done) { change_subscriptions(core, change, done); }).ok());
    run_for(5s);
  }

  void put_destination(const std::string& host) {
    proto::AdminRequest request;
    proto::Destination& record = *request.mutable_put_destination();
    record.set_name("hook");
    record.set_url("http://" + host);
    record.set_secret("secret");
    record.set_region("region");
    record.add_buckets("*");
    EXPECT_TRUE(cluster.get_admin().run_command(request).ok());
  }

  void run_for(Duration duration) {
    for (const Duration end_time = world.get_time() + duration; world.get_time() < end_time;) {
      dispatcher->follow_map();
      world.run_for(100ms);
    }
  }

  void put_object(const std::string& key = "key") {
    UploadCalls calls{{world, cluster.get_admin().get_core(), sim::kBucket}};
    EXPECT_TRUE(calls.put(key, "body").ok());
  }

  sim::Cluster cluster{{.group_count = 2}};
  sim::World& world = cluster.get_world();
  GatewaySettings settings;
  SimulatedWebhooks webhooks;
  sim::SimulatedClient* gateway = nullptr;
  std::optional<FeedDispatcher> dispatcher;
};

bool repeats_event_after(const Result<HttpResponse>& failure) {
  WebhookSite site;
  site.webhooks.response = failure;
  site.put_object();
  site.run_for(5s);
  EXPECT_GT(site.webhooks.request_counts["first"], 0);
  site.webhooks.response = HttpResponse{.status = 204};
  site.webhooks.request_counts.clear();
  site.run_for(2min);
  return site.webhooks.request_counts["first"] == 1;
}

bool sends_nothing_to_an_outdated_destination() {
  WebhookSite site;
  for (const sim::MonitorServer& monitor : site.cluster.get_monitors()) {
    site.cluster.get_network().partition({&site.gateway->get_host()}, {&monitor.get_host()});
  }
  site.put_destination("second");
  site.run_for(20s);
  site.put_object();
  site.run_for(1min);
  return site.webhooks.request_counts.empty();
}

void check_rule(const std::string& rule, const std::function<bool()>& run_scenario) {
  EXPECT_TRUE(run_scenario());
  test_hooks.weakened_rule = rule;
  EXPECT_FALSE(run_scenario());
  test_hooks.weakened_rule.clear();
}

TEST(WebhookRules, RedirectIsNoDelivery) {
  check_rule("webhook_accepts_any_status",
             [] { return repeats_event_after(HttpResponse{.status = 307}); });
}

TEST(WebhookRules, LostResponseIsNoDelivery) {
  check_rule("webhook_needs_no_response",
             [] { return repeats_event_after(Status(StatusCode::kOutcomeUnknown, "timeout")); });
}

TEST(WebhookRules, GatewayWithOutdatedDestinationsSendsNothing) {
  check_rule("feed_uses_outdated_destinations", sends_nothing_to_an_outdated_destination);
}

TEST(WebhookFailures, KeysThatGetAProxyErrorAreThrottledAndDelayNoOtherKey) {
  WebhookSite site;
  site.webhooks.response = HttpResponse{.status = 502};
  for (int index = 0; index < 300; ++index) site.put_object(std::to_string(index));
  site.run_for(30s);  // Each event has had its first retries.
  site.webhooks.request_counts.clear();
  site.run_for(20s);
  EXPECT_GE(site.webhooks.request_counts["first"], 15);
  EXPECT_LE(site.webhooks.request_counts["first"], 21);
  site.put_object("accepted");
  site.run_for(5s);
  EXPECT_EQ(site.webhooks.accepted_count, 1);
}

TEST(WebhookFailures, KnownIssueEventThatHasFailedOftenWaitsOnlyForItsOwnRetryDelay) {
  WebhookSite site;
  site.webhooks.response = HttpResponse{.status = 502};
  site.webhooks.failure_count = 6;
  for (int index = 0; index < 1000; ++index) site.put_object(std::to_string(index));
  site.run_for(1min);
  site.put_object("accepted");
  site.run_for(1min);  // Its six retry delays take 31.5 s at most.
  ASSERT_GE(site.webhooks.attempt_count, 4);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(site.webhooks.accepted_count, 1), "accepted_count");
}

TEST(WebhookFailures, KnownIssueAcknowledgedWriteGetsItsEventAfterALoss) {
  WebhookSite site;
  std::deque<sim::NodeServer>& nodes = site.cluster.get_nodes();
  nodes[2].pause();
  site.world.run_for(10s);
  site.webhooks.response = HttpResponse{.status = 500};
  site.webhooks.failure_count = SIZE_MAX;
  site.put_object("accepted");
  site.run_for(5s);
  for (sim::NodeServer& node : nodes) node.kill();
  for (const int index : {0, 1}) nodes[index].wipe_disk();
  for (sim::NodeServer& node : nodes) node.start();
  site.run_for(20s);
  proto::AdminRequest request;
  request.mutable_accept_loss()->set_all(true);
  ASSERT_TRUE(site.cluster.get_admin().run_command(request).ok());
  ASSERT_TRUE(site.cluster.wait_until_clean());
  site.webhooks.response = HttpResponse{.status = 200};
  site.webhooks.failure_count = 0;
  site.run_for(2min);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(site.webhooks.accepted_count, 0), "accepted_count");
}

}  // namespace
}  // namespace picket::gateway
