// Host names while DNS fails or hangs. No test sends a query.
#include "net/resolver.h"

#include <gtest/gtest.h>

#include <future>
#include <thread>

namespace picket {
namespace {

class Dns : public testing::Test {
 protected:
  explicit Dns(Resolver::Fallback fallback = Resolver::Fallback::kLastAddresses)
      : fallback_(fallback) {}

  // Returns the first address, or the error.
  std::string resolve_name() {
    std::string text;
    resolver_.resolve("node.example:1", [&](const Resolver::Addresses& addresses) {
      text = addresses.ok() ? addresses->front().format_address() : addresses.status().message();
      reactor_->stop();
    });
    reactor_->run();
    return text;
  }
  // An empty `answer` is a failure.
  std::string resolve_with(const std::string& answer) {
    answer_ = std::async(std::launch::deferred, [answer] { return answer; });
    return resolve_name();
  }

  Resolver::Fallback fallback_;
  std::future<std::string> answer_;
  std::unique_ptr<Reactor> reactor_ = *Reactor::create();
  Resolver resolver_{*reactor_,
                     [this](const std::string&) -> Resolver::Addresses {
                       const std::string answer = answer_.get();
                       if (answer.empty()) return Status(StatusCode::kNotFound, "no answer");
                       return resolve_address(answer, NameLookup::kNumericOnly);
                     },
                     fallback_};
};

TEST_F(Dns, AFailureIsReportedOnlyWithoutAnEarlierAnswer) {
  EXPECT_EQ(resolve_with(""), "no answer");
  EXPECT_EQ(resolve_with("127.0.0.2:1"), "127.0.0.2:1");
  EXPECT_EQ(resolve_with(""), "127.0.0.2:1");
}

TEST_F(Dns, AHungLookupYieldsTheEarlierAnswerAndItsLateOneReplacesThat) {
  EXPECT_EQ(resolve_with("127.0.0.2:1"), "127.0.0.2:1");
  std::promise<std::string> late_answer;
  answer_ = late_answer.get_future();
  EXPECT_EQ(resolve_name(), "127.0.0.2:1");
  EXPECT_EQ(resolve_name(), "127.0.0.2:1");
  late_answer.set_value("127.0.0.3:1");
  std::string text;
  for (int count = 0; count < 100 && text != "127.0.0.3:1"; ++count) text = resolve_name();
  EXPECT_EQ(text, "127.0.0.3:1");
}

class DnsWithoutFallback : public Dns {
 protected:
  DnsWithoutFallback() : Dns(Resolver::Fallback::kNone) {}
};

TEST_F(DnsWithoutFallback, NeitherAFailureNorASlowLookupYieldsTheEarlierAnswer) {
  EXPECT_EQ(resolve_with("127.0.0.2:1"), "127.0.0.2:1");
  EXPECT_EQ(resolve_with(""), "no answer");
  answer_ = std::async(std::launch::deferred, [] {
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
    return std::string("127.0.0.3:1");
  });
  EXPECT_EQ(resolve_name(), "127.0.0.3:1");
}

}  // namespace
}  // namespace picket
