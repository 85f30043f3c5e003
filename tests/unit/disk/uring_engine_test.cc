// Completions of io_uring that say nothing about the file.
#include <gtest/gtest.h>
#include <liburing.h>
#include <sys/eventfd.h>

#include <filesystem>
#include <optional>

#include "disk/io_engine.h"
#include "io/reactor.h"

namespace picket {
namespace {

class CounterRead final : public IoRequest {
 public:
  CounterRead(int counter, std::function<void(int64_t)> done) : done_(std::move(done)) {
    descriptor = counter;
    ranges = {{&value_, sizeof(value_)}};
  }
  void on_complete(std::unique_ptr<IoRequest> /*self*/, int64_t result) override { done_(result); }

 private:
  eventfd_t value_ = 0;
  std::function<void(int64_t)> done_;
};

// Cancels the requests in every ring of this process.
void cancel_requests() {
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    if (std::filesystem::read_symlink(entry) != "anon_inode:[io_uring]") continue;
    io_uring_sync_cancel_reg selector{.flags = IORING_ASYNC_CANCEL_ANY, .timeout = {-1, -1}};
    io_uring_register(std::stoi(entry.path().filename()), IORING_REGISTER_SYNC_CANCEL, &selector,
                      1);
  }
}

TEST(UringEngineTest, CanceledRequestIsRepeated) {
  const std::unique_ptr<Reactor> reactor = std::move(*Reactor::create());
  const Descriptor counter(eventfd(0, EFD_CLOEXEC));
  const auto engine = create_uring_engine(*reactor, counter.get());
  if (!engine.ok()) GTEST_SKIP() << engine.status().message();
  std::optional<int64_t> result;
  (*engine)->submit_request(std::make_unique<CounterRead>(counter.get(), [&](int64_t value) {
    result = value;
    reactor->stop();
  }));
  reactor->defer([&] {  // This follows the submission.
    cancel_requests();
    eventfd_write(counter.get(), 1);
  });
  reactor->run();
  EXPECT_EQ(result, int64_t{sizeof(eventfd_t)});
}

}  // namespace
}  // namespace picket
