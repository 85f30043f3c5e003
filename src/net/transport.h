// Routes messages to connections, within the bounds on their queues, and accepts connections.
#pragma once

#include <google/protobuf/arena.h>

#include <map>
#include <unordered_map>

#include "base/metrics.h"
#include "net/client_table.h"
#include "net/connection.h"
#include "net/event_loop.h"
#include "net/listener.h"
#include "net/server_table.h"

namespace picket {

class Transport : private ConnectionObserver, private ServerTable::Owner {
 public:
  static Result<std::unique_ptr<Transport>> create(Reactor& reactor,
                                                   const EventLoopOptions& options);
  Transport(Reactor& reactor, const NetSettings& settings, std::shared_ptr<KeyStore> key_store,
            uint32_t own_id, const FaultSource* faults);
  Transport(const Transport&) = delete;
  Transport& operator=(const Transport&) = delete;
  ~Transport() override;

  void set_handler(MessageHandler* handler) { handler_ = handler; }
  void set_cluster_id(uint64_t cluster_id);
  void set_address(const Endpoint& server, const std::string& address);
  void send_message(const Endpoint& receiver, Lane lane, const proto::Envelope& envelope,
                    std::span<const Buffer> bodies);
  BulkProgress get_bulk_progress(const Endpoint& peer);
  std::string get_source_address(const Endpoint& client);

  [[nodiscard]] CredentialRole get_credential_role() const { return identity_.role; }
  [[nodiscard]] std::string get_listen_address() const;
  [[nodiscard]] std::vector<std::string> get_monitor_addresses() const {
    return servers_.get_monitor_addresses();
  }
  [[nodiscard]] const Status& get_last_connect_error() const {
    return servers_.get_last_connect_error();
  }
  void collect_metrics(MetricSink& sink) const;

 private:
  Status open_sockets(const std::string& listen_address);
  void set_keys(const Keys& keys);
  [[nodiscard]] Endpoint get_peer_endpoint(const Connection& connection) const;
  [[nodiscard]] size_t get_total_queued_bytes() const;
  [[nodiscard]] bool is_outbound_dropped(const Connection& connection) const override;
  void route_message(const Endpoint& receiver, Lane lane, const proto::Envelope& envelope,
                     std::span<const Buffer> bodies);
  void send_to_client(ClientTable::Client& client, Lane lane, const proto::Envelope& envelope,
                      std::span<const Buffer> bodies);
  void send_on_connection(Connection& connection, const proto::Envelope& envelope,
                          std::span<const Buffer> bodies);
  // `queued_bytes` are already waiting for the same connection.
  bool enqueue_message(SendQueue& queue, size_t queued_bytes, const proto::Envelope& envelope,
                       std::span<const Buffer> bodies);
  void send_to_self(const proto::Envelope& envelope, std::span<const Buffer> bodies);
  void flush_connections();

  Connection& add_connection(Descriptor socket, const SocketAddress& peer_address,
                             std::optional<Identity> expected_peer, Lane lane) override;
  [[nodiscard]] bool is_handshake_table_full() const;
  void on_accepted(Descriptor socket, const SocketAddress& peer_address);
  void report_loss(const Endpoint& peer, bool refused) override;
  void log_warning(const std::string& text) override;

  void on_established(Connection& connection) override;
  void on_message(Connection& connection, std::string_view bytes,
                  std::span<const Buffer> bodies) override;
  void on_bulk_lane_request(Connection& connection) override;
  void on_foreign_peer(Connection& connection) override;
  void on_closed(Connection& connection, const Status& reason) override;

  std::shared_ptr<KeyStore> key_store_;
  ConnectionContext context_;
  Identity identity_;
  const FaultSource* faults_;
  MessageHandler* handler_ = nullptr;
  std::unique_ptr<char[]> arena_block_;
  google::protobuf::Arena arena_;

  uint64_t next_connection_number_ = 1;
  std::unordered_map<uint64_t, std::unique_ptr<Connection>> connections_;
  std::vector<std::unique_ptr<Connection>> closed_connections_;
  std::map<uint64_t, TimePoint> unauthenticated_connections_;  // With the time of the accept.
  ClientTable clients_{context_};
  ServerTable servers_{context_, identity_, *this};
  std::optional<Listener> listener_;

  TimePoint next_warning_time_;
  uint64_t sent_message_count_ = 0;
  uint64_t received_message_count_ = 0;
  uint64_t dropped_message_count_ = 0;
  uint64_t rejected_connection_count_ = 0;
};

}  // namespace picket
