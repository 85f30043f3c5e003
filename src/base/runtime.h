// The boundary between protocol logic and the world. Monitors, nodes, stores and clients are
// single-threaded state machines that get time, randomness, the network and the disk only from
// here and from Disk, so the simulator runs the same code as production.
//
// No call blocks, and none runs a callback or a handler before it returns.
#pragma once

#include <compare>
#include <cstdint>
#include <functional>
#include <span>
#include <string>

#include "base/types.h"
#include "picket/buffer.h"

namespace picket {

namespace proto {
class Envelope;
}

enum class Role : uint8_t { kMonitor, kNode, kClient };

// An authenticated party. A client's id is assigned by the transport of the server that it calls.
struct Endpoint {
  Role role = Role::kClient;
  uint64_t id = 0;
  // For Role::kClient: the credential allows administrative commands and reading access keys.
  bool is_admin = false;
  // For Role::kClient: the credential allows reading access keys, and no other such command.
  bool is_gateway = false;

  auto operator<=>(const Endpoint&) const = default;
};

inline Endpoint make_endpoint(NodeId node) { return {Role::kNode, to_number(node)}; }
inline Endpoint make_monitor_endpoint(uint32_t id) { return {Role::kMonitor, id}; }

// Each lane has its own connection and queue, so its messages never wait for those of a later lane.
// Messages of different lanes overtake each other.
enum class Lane : uint8_t { kControl, kData, kBackground, kBulk };
inline constexpr size_t kLaneCount = 4;

inline constexpr size_t kMinBulkBodyBytes = size_t{64} << 10;

// The lane for a request or reply that carries `bodies`.
inline Lane select_lane(std::span<const Buffer> bodies) {
  for (const Buffer& body : bodies) {
    if (body.size() >= kMinBulkBodyBytes) return Lane::kBulk;
  }
  return Lane::kData;
}

// The traffic with one peer on Lane::kBulk, framing included. `sent_bytes` and `received_bytes`
// never decrease, and advance within a message too. A message that is sent now has left this
// process once `sent_bytes` has grown by `queued_bytes` plus its size, unless the connection
// breaks.
struct BulkProgress {
  uint64_t queued_bytes = 0;
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
};

class MessageHandler {
 public:
  virtual ~MessageHandler() = default;
  // `envelope` and `bodies` are valid during the call. The handler may copy or keep any Buffer.
  virtual void on_message(const Endpoint& sender, const proto::Envelope& envelope,
                          std::span<const Buffer> bodies) = 0;
  // A connection to `peer` broke, so messages may have been lost. `refused` means that its host
  // answered that no process listens at the address.
  virtual void on_connection_lost(const Endpoint& peer, bool refused) = 0;
  // `peer` was disconnected because it belongs to the cluster `peer_cluster_id`, which is not this
  // process's. It is called again for each of the peer's attempts.
  virtual void on_foreign_peer(const Endpoint& /*peer*/, uint64_t /*peer_cluster_id*/) {}
};

enum class TimerId : uint64_t {};

class Runtime {
 public:
  virtual ~Runtime() = default;

  // Reads CLOCK_BOOTTIME. It is never cached.
  virtual TimePoint get_time() = 0;
  // The total time in which the loop has not been waiting for events.
  virtual Duration get_busy_time() = 0;
  // For display only.
  virtual std::chrono::system_clock::time_point get_wall_time() = 0;
  virtual uint64_t get_random() = 0;

  virtual TimerId start_timer(Duration delay, std::function<void()> callback) = 0;
  // Ignores a timer that has fired, and TimerId{}.
  virtual void cancel_timer(TimerId timer) = 0;
  // Runs `callback` after the events that are ready now, and before the loop writes to its sockets
  // and sleeps. This batches work without adding delay.
  virtual void defer(std::function<void()> callback) = 0;
  // Runs `work` on another thread, then `done` on the loop. Work of one `queue` (below
  // kWorkQueueCount) runs and completes in order; that of kUnorderedQueue runs in parallel.
  static constexpr uint32_t kUnorderedQueue = 0;
  static constexpr uint32_t kWorkQueueCount = 5;
  virtual void run_in_background(uint32_t queue, std::function<void()> work,
                                 std::function<void()> done) = 0;

  virtual void set_handler(MessageHandler* handler) = 0;
  // From now on, no message is exchanged with a peer that has set another id, on existing
  // connections too. The initial id is 0, which means unknown and matches every id. Two monitors
  // stay connected regardless: Raft compares its own ids, and reports a mismatch.
  virtual void set_cluster_id(uint64_t cluster_id) = 0;
  // Tells the transport where a server listens ("host:port"). Clients are reached over the
  // connections that they opened.
  virtual void set_address(const Endpoint& server, const std::string& address) = 0;
  // Serializes `envelope` before it returns. The message may be lost, delayed or reordered; it is
  // dropped if the queue for `receiver` is over its bound. Only a client's write relies on not
  // being duplicated.
  virtual void send(const Endpoint& receiver, Lane lane, const proto::Envelope& envelope,
                    std::span<const Buffer> bodies) = 0;
  // Costs one hash lookup and no system call.
  virtual BulkProgress get_bulk_progress(const Endpoint& peer) = 0;
  // Returns the IP address from which `client` has connected. Empty if it is not connected.
  virtual std::string get_source_address(const Endpoint& client) = 0;

  // Ends the process after the current event: normally if `error` is empty.
  virtual void stop(const std::string& error) = 0;
};

}  // namespace picket
