#include "net/event_loop.h"

#include <sys/resource.h>

#include <csignal>
#include <random>

#include "base/thread_scheduling.h"
#include "io/signal_watch.h"
#include "net/transport.h"

namespace picket {
namespace {

constexpr size_t kUnorderedThreadCount = 8;

std::mt19937_64 create_random_generator() {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device(), device(), device()};
  return std::mt19937_64(seed);
}

class EpollEventLoop final : public EventLoop {
 public:
  EpollEventLoop(std::unique_ptr<Reactor> reactor, std::shared_ptr<const FaultSource> faults,
                 std::unique_ptr<Transport> transport)
      : reactor_(std::move(reactor)), faults_(std::move(faults)), transport_(std::move(transport)) {
    for (uint32_t queue = 0; queue < kWorkQueueCount; ++queue) {
      const bool is_ordered = queue != kUnorderedQueue;  // Requests wait for the unordered one.
      pools_.emplace_back(*reactor_, "picket-work-" + std::to_string(queue),
                          is_ordered ? 1 : kUnorderedThreadCount, is_ordered,
                          queue == kLowPriorityQueue);
    }
  }

  TimePoint get_time() override { return Reactor::get_time(); }
  std::chrono::system_clock::time_point get_wall_time() override {
    return std::chrono::system_clock::now();
  }
  uint64_t get_random() override { return random_(); }

  TimerId start_timer(Duration delay, std::function<void()> callback) override {
    return reactor_->start_timer(delay, std::move(callback));
  }
  void cancel_timer(TimerId timer) override { reactor_->cancel_timer(timer); }
  void defer(std::function<void()> callback) override { reactor_->defer(std::move(callback)); }
  void post(std::function<void()> callback) override { reactor_->post(std::move(callback)); }
  void run_in_background(uint32_t queue, std::function<void()> work,
                         std::function<void()> done) override {
    pools_.at(queue).submit_work(std::move(work), std::move(done));
  }

  void set_handler(MessageHandler* handler) override {
    if (transport_) transport_->set_handler(handler);
  }
  void set_cluster_id(uint64_t cluster_id) override {
    if (transport_) transport_->set_cluster_id(cluster_id);
  }
  void set_address(const Endpoint& server, const std::string& address) override {
    if (transport_) transport_->set_address(server, address);
  }
  void send(const Endpoint& receiver, Lane lane, const proto::Envelope& envelope,
            std::span<const Buffer> bodies) override {
    if (transport_) transport_->send_message(receiver, lane, envelope, bodies);
  }
  std::string get_source_address(const Endpoint& client) override {
    return transport_ ? transport_->get_source_address(client) : "";
  }
  BulkProgress get_bulk_progress(const Endpoint& peer) override {
    return transport_ ? transport_->get_bulk_progress(peer) : BulkProgress{};
  }

  Status run() override {
    reactor_->run();
    for (WorkerPool& pool : pools_) pool.wait_until_idle();
    const std::string error = std::exchange(stop_error_, "");
    return error.empty() ? Status() : Status(StatusCode::kIoError, error);
  }
  void stop(const std::string& error) override {
    if (stop_error_.empty()) stop_error_ = error;
    if (on_failure_ && !error.empty()) std::exchange(on_failure_, nullptr)(error);
    reactor_->stop();
  }
  void handle_failure(std::function<void(const std::string& error)> callback) override {
    on_failure_ = std::move(callback);
  }
  void handle_stop_signals(std::function<void()> callback) override;

  [[nodiscard]] CredentialRole get_credential_role() const override {
    return transport_ ? transport_->get_credential_role() : CredentialRole::kClient;
  }
  [[nodiscard]] std::string get_listen_address() const override {
    return transport_ ? transport_->get_listen_address() : "";
  }
  [[nodiscard]] std::vector<std::string> get_monitor_addresses() const override {
    return transport_ ? transport_->get_monitor_addresses() : std::vector<std::string>();
  }
  [[nodiscard]] Status get_last_connect_error() const override {
    return transport_ ? transport_->get_last_connect_error() : Status();
  }
  void collect_metrics(MetricSink& sink) const override {
    reactor_->collect_metrics(sink);
    if (transport_) transport_->collect_metrics(sink);
  }
  Reactor& get_reactor() override { return *reactor_; }
  [[nodiscard]] const FaultSource* get_faults() const override { return faults_.get(); }

 private:
  std::unique_ptr<Reactor> reactor_;
  std::shared_ptr<const FaultSource> faults_;
  std::unique_ptr<Transport> transport_;
  std::deque<WorkerPool> pools_;
  std::function<void()> on_stop_signal_;
  std::function<void(const std::string& error)> on_failure_;
  std::deque<SignalWatch> signal_watches_;
  std::mt19937_64 random_ = create_random_generator();
  std::string stop_error_;
};

void EpollEventLoop::handle_stop_signals(std::function<void()> callback) {
  signal_watches_.clear();
  on_stop_signal_ = std::move(callback);
  for (const int signal : {SIGINT, SIGTERM}) {
    signal_watches_.emplace_back(*reactor_, signal, [this] { on_stop_signal_(); });
  }
}

}  // namespace

Result<std::unique_ptr<EventLoop>> EventLoop::create(const EventLoopOptions& options) {
  auto reactor = Reactor::create();
  if (!reactor.ok()) return reactor.status();
  Result<std::unique_ptr<Transport>> transport{nullptr};
  if (options.key_store || !options.credential.empty() || !options.listen_address.empty()) {
    transport = Transport::create(**reactor, options);
    if (!transport.ok()) return transport.status();
  }
  return std::unique_ptr<EventLoop>(
      std::make_unique<EpollEventLoop>(*std::move(reactor), options.faults, *std::move(transport)));
}

void raise_descriptor_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace picket
