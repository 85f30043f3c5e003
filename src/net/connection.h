// One authenticated connection: the handshake and the cluster id check on top of a FrameStream.
#pragma once

#include <memory>
#include <optional>

#include "net/bulk_thread.h"
#include "net/frame_stream.h"
#include "net/handshake.h"
#include "net/key_store.h"
#include "net/net_settings.h"
#include "net/socket.h"

namespace picket {

class Connection;

// A callback may close the connection, but must not destroy it.
class ConnectionObserver {
 public:
  virtual ~ConnectionObserver() = default;
  virtual void on_established(Connection& connection) = 0;
  virtual void on_message(Connection& connection, std::string_view envelope,
                          std::span<const Buffer> bodies) = 0;
  // The peer has messages for Lane::kBulk, and cannot open a connection itself.
  virtual void on_bulk_lane_request(Connection& connection) = 0;
  // The peer is authenticated, but of another cluster. on_closed() follows.
  virtual void on_foreign_peer(Connection& connection) = 0;
  virtual void on_closed(Connection& connection, const Status& reason) = 0;
};

// What the connections of one loop share.
struct ConnectionContext {
  [[nodiscard]] bool is_server() const { return own_id != Identity::kNoServerId; }

  Reactor& reactor;
  ConnectionObserver& observer;
  NetSettings settings;
  Keys keys;
  uint32_t own_id = 0;
  Introduction introduction;

  StreamContext streams{reactor, settings.frame_timeout};
  BulkThreadPool bulk_threads{
      reactor, settings.frame_timeout,
      settings.bulk_thread_count == 0 && !is_server() ? 1 : settings.bulk_thread_count};
};

class Connection : private StreamObserver {
 public:
  // The initiator passes `expected_peer`. An acceptor has the priority `lane` until it is
  // established.
  Connection(ConnectionContext& context, uint64_t number, Descriptor socket,
             const SocketAddress& peer_address, std::optional<Identity> expected_peer, Lane lane);

  // For the initiator: sends the first bytes.
  void start_handshake();
  // Frames may be appended once the connection is established. Call schedule_flush() afterwards.
  SendQueue& get_queue() { return bulk_stream_ ? bulk_stream_->get_queue() : stream_->get_queue(); }
  void schedule_flush();
  // Tells the peer the context's cluster id if that has changed, and closes the connection if the
  // peer has another one.
  void update_cluster_id();
  // Schedules the end of a connection whose peer used a secret that the context no longer trusts.
  void check_peer_secret();
  void close_socket(const Status& reason);
  void close_after(Duration delay, std::string reason);
  // Call it from on_established().
  void set_counters(std::shared_ptr<TransferCounters> counters) { counters_ = std::move(counters); }

  [[nodiscard]] uint64_t get_number() const { return number_; }
  [[nodiscard]] int get_descriptor_number() const { return descriptor_number_; }
  [[nodiscard]] bool is_initiator() const { return is_initiator_; }
  [[nodiscard]] bool is_established() const { return is_established_; }
  // Only until the connection is established.
  [[nodiscard]] bool has_started_handshake() const { return stream_->has_started(); }
  [[nodiscard]] size_t get_queued_bytes() const;
  // For an acceptor, these four are known once the connection is established.
  [[nodiscard]] Identity get_peer() const { return peer_; }
  [[nodiscard]] Lane get_lane() const { return lane_; }
  [[nodiscard]] const Introduction& get_peer_introduction() const { return peer_introduction_; }
  [[nodiscard]] uint32_t get_peer_ipv4_address() const { return peer_ipv4_address_; }
  [[nodiscard]] const std::string& get_peer_address() const { return peer_address_; }

 private:
  [[nodiscard]] bool requires_tls() const;
  void finish_handshake();
  void check_cluster_id();
  void move_to_bulk_thread();

  Status on_first_byte(char byte) override;
  Status on_handshake_bytes(std::string_view& plaintext) override;
  void on_frame(FrameKind kind, std::string_view envelope, std::span<const Buffer> bodies) override;
  void on_transfer(uint64_t sent_bytes, uint64_t received_bytes) override;
  void on_failure(const Status& reason) override { close_socket(reason); }

  ConnectionContext& context_;
  uint64_t number_;
  int descriptor_number_;
  std::string peer_address_;
  uint32_t peer_ipv4_address_;
  bool is_loopback_;
  bool is_initiator_;
  bool is_open_ = true;
  bool is_established_ = false;
  Identity peer_;
  SecretId peer_secret_id_{};
  Introduction peer_introduction_;
  uint64_t announced_cluster_id_;
  Lane lane_;
  std::unique_ptr<Handshake> handshake_;
  // An open connection has exactly one of these two.
  std::unique_ptr<FrameStream> stream_;
  std::unique_ptr<BulkStream> bulk_stream_;
  std::shared_ptr<TransferCounters> counters_;
  ScopedTimer close_timer_;
  ScopedTimer move_timer_;
};

// Whether the peer broke the protocol or failed to authenticate, as opposed to disconnecting.
bool is_rejection(const Status& reason);
// `pending` waits for `connection`, which may be null.
BulkProgress make_bulk_progress(const SendQueue& pending, const Connection* connection,
                                const TransferCounters& counters);

}  // namespace picket
