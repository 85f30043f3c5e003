// The IoEngine on io_uring. All requests of one loop iteration share one system call, and a read
// that hits the page cache completes within it.
#include <liburing.h>
#include <sys/uio.h>

#include <deque>
#include <optional>

#include "base/lifetime.h"
#include "disk/io_engine.h"
#include "io/reactor.h"

namespace picket {
namespace {

constexpr unsigned kRingSize = 256;
// Leaves room in the ring, so that slow reads never delay a write.
constexpr unsigned kReadLimit = 192;
// A read that hits the page cache is copied within io_uring_submit(), on the loop. This bounds that
// work in one iteration, so that it delays no heartbeat. IOSQE_ASYNC would not do: a ring has few
// kernel workers, and the writes need them.
constexpr size_t kReadBytesPerIteration = size_t{8} << 20;
constexpr Duration kSubmitRetryDelay = std::chrono::milliseconds(1);

class UringEngine final : public IoEngine {
 public:
  explicit UringEngine(Reactor& reactor) : reactor_(reactor), retry_timer_(reactor) {}
  UringEngine(const UringEngine&) = delete;
  UringEngine& operator=(const UringEngine&) = delete;
  ~UringEngine() override;

  Status open_ring(int held_descriptor);
  void submit_request(std::unique_ptr<IoRequest> request) override;

 private:
  using RequestQueue = std::deque<std::unique_ptr<IoRequest>>;

  void schedule_flush();
  void flush_requests();
  void prepare_request(RequestQueue& requests);
  void reap_completions();
  std::unique_ptr<IoRequest> take_request(io_uring_cqe* completion);

  Reactor& reactor_;
  io_uring ring_{};
  std::optional<Watch> watch_;
  ScopedTimer retry_timer_;
  RequestQueue reads_;
  RequestQueue writes_;
  unsigned in_flight_count_ = 0;
  uint64_t iteration_ = 0;
  size_t read_bytes_ = 0;  // Submitted in `iteration_`.
  bool is_flush_scheduled_ = false;
  Lifetime lifetime_;
};

UringEngine::~UringEngine() {
  if (!watch_) return;
  watch_.reset();
  while (in_flight_count_ > 0) {
    io_uring_submit_and_wait(&ring_, 1);
    io_uring_cqe* completion = nullptr;
    while (io_uring_peek_cqe(&ring_, &completion) == 0) take_request(completion);
  }
  io_uring_unregister_files(&ring_);
  io_uring_queue_exit(&ring_);
}

Status UringEngine::open_ring(int held_descriptor) {
  if (const int result = io_uring_queue_init(kRingSize, &ring_, 0); result < 0) {
    return make_system_error("create an io_uring", -result);
  }
  watch_.emplace(reactor_, ring_.ring_fd, EPOLLIN, Lane::kControl,
                 [this](uint32_t) { reap_completions(); });
  // Linux 5.6 added this feature together with IORING_OP_READ and IORING_OP_WRITE.
  if ((ring_.features & IORING_FEAT_RW_CUR_POS) == 0) {
    return make_system_error("read with io_uring", EOPNOTSUPP);
  }
  if (const int result = io_uring_register_files(&ring_, &held_descriptor, 1); result < 0) {
    return make_system_error("register a file with io_uring", -result);
  }
  return {};
}

void UringEngine::submit_request(std::unique_ptr<IoRequest> request) {
  RequestQueue& queue = request->is_write ? writes_ : reads_;
  queue.push_back(std::move(request));
  schedule_flush();
}

void UringEngine::schedule_flush() {
  if (std::exchange(is_flush_scheduled_, true)) return;
  reactor_.defer(lifetime_.guard_callback([this] { flush_requests(); }));
}

void UringEngine::flush_requests() {
  is_flush_scheduled_ = false;
  if (std::exchange(iteration_, reactor_.get_iteration_count()) != reactor_.get_iteration_count()) {
    read_bytes_ = 0;
  }
  while (!writes_.empty() && in_flight_count_ < kRingSize) prepare_request(writes_);
  while (!reads_.empty() && in_flight_count_ < kReadLimit && read_bytes_ < kReadBytesPerIteration) {
    prepare_request(reads_);
  }
  io_uring_submit(&ring_);
  // The kernel leaves entries in the ring when it is short of memory.
  if (io_uring_sq_ready(&ring_) > 0) {
    retry_timer_.start(kSubmitRetryDelay, [this] { schedule_flush(); });
  } else if (!reads_.empty() && read_bytes_ >= kReadBytesPerIteration) {
    retry_timer_.start(Duration::zero(), [this] { schedule_flush(); });
  }
  reap_completions();
}

void UringEngine::prepare_request(RequestQueue& requests) {
  IoRequest* request = requests.front().release();
  requests.pop_front();
  io_uring_sqe* entry = io_uring_get_sqe(&ring_);
  const auto& ranges = request->ranges;
  if (request->is_write) {
    io_uring_prep_writev(entry, request->descriptor, ranges.data(), ranges.size(), request->offset);
    entry->rw_flags = RWF_DSYNC;
    // A write updates the file's modification time, which can wait for the file system's journal.
    // That must happen on a kernel worker, and not on the loop.
    io_uring_sqe_set_flags(entry, IOSQE_ASYNC);
  } else {
    io_uring_prep_read(entry, request->descriptor, ranges[0].iov_base, ranges[0].iov_len,
                       request->offset);
    read_bytes_ += ranges[0].iov_len;
  }
  io_uring_sqe_set_data(entry, request);
  ++in_flight_count_;
}

void UringEngine::reap_completions() {
  const std::weak_ptr token = lifetime_.get_token();
  io_uring_cqe* completion = nullptr;
  while (!reactor_.is_stopping() && io_uring_peek_cqe(&ring_, &completion) == 0) {
    const int result = completion->res;
    std::unique_ptr<IoRequest> request = take_request(completion);
    // The kernel cancels a request if it cannot create a worker thread, for example.
    if (result == -ECANCELED || result == -EINTR) {
      RequestQueue& queue = request->is_write ? writes_ : reads_;
      queue.push_back(std::move(request));
      retry_timer_.start(kSubmitRetryDelay, [this] { schedule_flush(); });
      continue;
    }
    IoRequest& completed = *request;
    completed.on_complete(std::move(request), result);
    if (token.expired()) return;
    if (!reads_.empty() || !writes_.empty()) schedule_flush();
  }
}

std::unique_ptr<IoRequest> UringEngine::take_request(io_uring_cqe* completion) {
  std::unique_ptr<IoRequest> request(static_cast<IoRequest*>(io_uring_cqe_get_data(completion)));
  io_uring_cqe_seen(&ring_, completion);
  --in_flight_count_;
  return request;
}

}  // namespace

Result<std::unique_ptr<IoEngine>> create_uring_engine(Reactor& reactor, int held_descriptor) {
  auto engine = std::make_unique<UringEngine>(reactor);
  if (Status status = engine->open_ring(held_descriptor); !status.ok()) return status;
  return std::unique_ptr<IoEngine>(std::move(engine));
}

}  // namespace picket
