// The Runtime of one simulated process. Once the process has ended, every call is ignored and no
// callback runs.
#pragma once

#include <array>
#include <boost/container/flat_map.hpp>
#include <memory>
#include <vector>

#include "base/runtime.h"
#include "support/link_model.h"
#include "support/random.h"
#include "support/scheduler.h"

namespace picket::sim {

class Host;
class World;

inline constexpr DurationRange kDefaultBackgroundLatency{std::chrono::microseconds(10),
                                                         std::chrono::microseconds(300)};

class Process final : public Runtime {
 public:
  Process(Host& host, Endpoint identity);

  TimePoint get_time() override;
  Duration get_busy_time() override;
  std::chrono::system_clock::time_point get_wall_time() override;
  uint64_t get_random() override { return random_.draw_bits(); }
  TimerId start_timer(Duration delay, std::function<void()> callback) override;
  void cancel_timer(TimerId timer) override;
  void defer(std::function<void()> callback) override;
  void run_in_background(uint32_t queue, std::function<void()> work,
                         std::function<void()> done) override;
  void set_handler(MessageHandler* handler) override { handler_ = handler; }
  void set_cluster_id(uint64_t cluster_id) override { cluster_id_ = cluster_id; }
  void set_address(const Endpoint& server, const std::string& address) override;
  void send(const Endpoint& receiver, Lane lane, const proto::Envelope& envelope,
            std::span<const Buffer> bodies) override;
  BulkProgress get_bulk_progress(const Endpoint& peer) override;
  // The simulated network has no IP addresses.
  std::string get_source_address(const Endpoint& /*client*/) override { return ""; }
  void stop(const std::string& error) override;

  // Keeps `object` until the process ends. Objects are destroyed in reverse order.
  template <class T>
  T& adopt(std::unique_ptr<T> object) {
    T& reference = *object;
    objects_.emplace_back(std::move(object));
    return reference;
  }

  // SIGSTOP and SIGCONT. The clock runs on, and messages queue up.
  void pause() { events_.is_paused = true; }
  // As pause(), but the host's monotonic clock stops too, as in a frozen virtual machine.
  void freeze();
  void resume();
  void resume(ResumeOrder order);
  // Runs `callback` on this process's loop after the true duration `delay`.
  void schedule(Duration delay, std::function<void()> callback);

  [[nodiscard]] Host& get_host() const { return host_; }
  // As receivers see it.
  [[nodiscard]] const Endpoint& get_identity() const { return identity_; }
  [[nodiscard]] bool is_alive() const { return is_alive_; }
  [[nodiscard]] bool is_paused() const { return events_.is_paused; }

  // How long background work takes to start, and then to call back.
  DurationRange background_latency = kDefaultBackgroundLatency;

 private:
  friend class Host;
  friend class Network;

  // This process's view of one peer.
  struct Link {
    std::string address;   // Empty for a client.
    Host* host = nullptr;  // Null if no host has `address` yet.
    Process* connected = nullptr;
    bool is_loss_pending = false;  // on_connection_lost() is scheduled.
    std::array<Duration, kLaneCount> last_arrival_times{};
    std::array<std::unique_ptr<Stream>, kLaneCount> streams;  // Created for a degraded path.
    uint64_t sent_bulk_bytes = 0;
    uint64_t received_bulk_bytes = 0;
  };

  Link& get_link(const Endpoint& peer);
  void terminate();

  Host& host_;
  World& world_;
  Endpoint identity_;
  Random random_;
  EventOwner events_;
  bool is_alive_ = true;
  uint64_t cluster_id_ = 0;
  MessageHandler* handler_ = nullptr;
  boost::container::flat_map<Endpoint, std::unique_ptr<Link>> links_;
  std::array<Duration, kWorkQueueCount> work_end_times_{};
  std::vector<std::shared_ptr<void>> objects_;
};

}  // namespace picket::sim
