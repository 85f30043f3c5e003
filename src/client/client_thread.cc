#include "client/client_thread.h"

#include <pthread.h>

#include "base/check.h"
#include "base/log.h"
#include "net/fork_guard.h"
#include "proto/admin.pb.h"

namespace picket {
namespace {

// The thread starts all queued calls before it reads further replies. With a longer queue, an
// overload would leave it too little time for those.
constexpr size_t kMaxQueuedCount = 1024;
// A callback may wait for a lock that the caller holds, so an unlimited wait could deadlock.
constexpr Duration kQueueTimeout = std::chrono::milliseconds(250);

// Is greater in a child than in its parent. Unlike getpid(), it costs no system call.
uint32_t get_fork_depth() {
  static uint32_t depth = 0;
  static const int error = pthread_atfork(nullptr, nullptr, [] { ++depth; });
  PICKET_CHECK(error == 0);
  return depth;
}

}  // namespace

std::shared_ptr<ClientThread> ClientThread::create(std::unique_ptr<ClientLoop> client_loop) {
  return {new ClientThread(std::move(client_loop)), [](const ClientThread* thread) {
            if (!thread->is_inherited()) delete thread;
          }};
}

ClientThread::ClientThread(std::unique_ptr<ClientLoop> client_loop)
    : fork_depth_(get_fork_depth()),
      client_loop_(std::move(client_loop)),
      loop_(client_loop_->get_loop()),
      core_(client_loop_->get_core()),
      thread_([this] {
        const Status status = loop_.run();
        if (!status.ok()) log(LogLevel::kError, "the client stopped: {}", status.message());
        release_openssl_thread_state();
      }) {}

bool ClientThread::is_inherited() const { return fork_depth_ != get_fork_depth(); }

Status ClientThread::make_fork_error() {
  return {StatusCode::kInvalidArgument,
          "the client was connected before fork(): connect a new one in this process"};
}

void ClientThread::stop() {
  if (is_inherited()) return;
  PICKET_CHECK(std::this_thread::get_id() != thread_.get_id());
  loop_.post([this] { stop_when_idle(loop_.get_time() + std::chrono::seconds(1)); });
  thread_.join();
}

void ClientThread::stop_when_idle(TimePoint background_deadline) {
  const bool has_background_work =
      has_map() && core_.get_in_flight_count() > 0 && loop_.get_time() < background_deadline;
  if (call_count_ == 0 && !has_background_work) return loop_.stop({});
  loop_.start_timer(std::chrono::milliseconds(1),
                    [this, background_deadline] { stop_when_idle(background_deadline); });
}

void ClientThread::acquire_queue_slot() {
  if (queued_count_ >= kMaxQueuedCount && std::this_thread::get_id() != thread_.get_id()) {
    std::unique_lock lock(queue_mutex_);
    const auto can_continue = [this] { return queued_count_ < kMaxQueuedCount || is_stalled_; };
    if (!queue_condition_.wait_for(lock, kQueueTimeout, can_continue)) is_stalled_ = true;
  }
  ++queued_count_;
}

void ClientThread::release_queue_slot() {
  if (--queued_count_ != kMaxQueuedCount / 2) return;
  const std::lock_guard lock(queue_mutex_);
  is_stalled_ = false;
  queue_condition_.notify_all();
}

void ClientThread::post(std::function<void(ClientCore&)> work) {
  if (is_inherited()) {
    // Leaked: `work` may own a stream, whose destructor would use the loop.
    std::ignore = std::make_unique<decltype(work)>(std::move(work)).release();
    return;
  }
  loop_.post([this, work = std::move(work)] { work(core_); });
}

Status ClientThread::add_connect_error(const Status& failure) const {
  if (failure.code() != StatusCode::kUnavailable && failure.code() != StatusCode::kOutcomeUnknown) {
    return failure;
  }
  const Status connect_error = loop_.get_last_connect_error();
  if (connect_error.ok()) return failure;
  return {failure.code(), fmt::format("{} (last connection failure: {})", failure.message(),
                                      connect_error.message())};
}

template <class Outcome>
void ClientThread::watch_for_denial(std::shared_ptr<std::function<void(Outcome)>> pending) {
  // Long enough for the map to arrive from another monitor, if only one is misconfigured.
  constexpr Duration kInterval = std::chrono::milliseconds(250);
  if (has_map()) return;
  loop_.start_timer(kInterval, [this, pending] {
    if (has_map() || !*pending) return;
    const Status connect_error = loop_.get_last_connect_error();
    if (connect_error.code() != StatusCode::kPermissionDenied) return watch_for_denial(pending);
    std::exchange(*pending, {})(connect_error);
  });
}

void ClientThread::wait_for_map(StatusCallback done) {
  map_waiters_.push_back(std::move(done));
  if (map_waiters_.size() > 1) return;
  const auto pending = std::make_shared<StatusCallback>([this](const Status& status) {
    for (const StatusCallback& waiter : std::exchange(map_waiters_, {})) waiter(status);
  });
  watch_for_denial(pending);
  core_.wait_for_map([pending](const Status& status) {
    if (*pending) std::exchange(*pending, {})(status);
  });
}

void ClientThread::run_command(const proto::AdminRequest& request,
                               Callback<proto::AdminResult> done) {
  if (is_inherited()) return done(make_fork_error());
  loop_.post([this, request, done = std::move(done)] {
    const auto pending = std::make_shared<Callback<proto::AdminResult>>(done);
    watch_for_denial(pending);
    core_.run_command(request, [this, pending](Result<proto::AdminResult> result) {
      if (!result.ok()) result = add_connect_error(result.status());
      if (*pending) std::exchange(*pending, {})(std::move(result));
    });
  });
}

}  // namespace picket
