#include "net/transport.h"

#include "base/log.h"
#include "proto/envelope.pb.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

constexpr size_t kArenaBlockBytes = size_t{128} << 10;
// A queue below this size accepts a message even when the total is over its bound, so that stalled
// peers cannot block heartbeats or the replies to healthy peers.
constexpr size_t kGuaranteedQueueBytes = size_t{64} << 10;

}  // namespace

Result<std::unique_ptr<Transport>> Transport::create(Reactor& reactor,
                                                     const EventLoopOptions& options) {
  auto key_store = options.key_store ? options.key_store
                                     : KeyStore::create(options.credential, options.settings);
  if (!key_store.ok()) return key_store.status();
  if (options.server_id >= Identity::kNoServerId) {
    return Status(
        StatusCode::kInvalidArgument,
        fmt::format("server id {} is not below {}", options.server_id, Identity::kNoServerId));
  }
  const uint32_t own_id = options.listen_address.empty() ? Identity::kNoServerId
                                                         : static_cast<uint32_t>(options.server_id);
  auto transport = std::make_unique<Transport>(reactor, options.settings, *std::move(key_store),
                                               own_id, options.faults.get());
  if (Status status = transport->open_sockets(options.listen_address); !status.ok()) return status;
  return transport;
}

Transport::Transport(Reactor& reactor, const NetSettings& settings,
                     std::shared_ptr<KeyStore> key_store, uint32_t own_id,
                     const FaultSource* faults)
    : key_store_(std::move(key_store)),
      context_{reactor, *this, settings, {}, own_id},
      identity_{key_store_->get_role(), own_id},
      faults_(faults),
      arena_block_(std::make_unique_for_overwrite<char[]>(kArenaBlockBytes)),
      arena_(arena_block_.get(), kArenaBlockBytes) {
  context_.keys = key_store_->add_subscriber(
      this, [this, &reactor](const Keys& keys) { reactor.post([this, keys] { set_keys(keys); }); });
  SessionId& session_id = context_.introduction.session_id;
  generate_random_bytes(session_id.size()).copy(session_id.data(), session_id.size());
  reactor.set_flush_callback([this] { flush_connections(); });
}

Transport::~Transport() {
  key_store_->remove_subscriber(this);
  context_.reactor.set_flush_callback(nullptr);
}

void Transport::set_keys(const Keys& keys) {
  context_.keys = keys;
  for (const auto& [number, connection] : connections_) connection->check_peer_secret();
}

Status Transport::open_sockets(const std::string& listen_address) {
  const NetSettings& settings = context_.settings;
  std::string source = settings.source_address;
  if (!listen_address.empty()) {
    if (!identity_.is_server()) {
      return {StatusCode::kPermissionDenied,
              fmt::format("a server needs a monitor or node credential, not one of the role {}",
                          get_role_name(identity_.role))};
    }
    auto socket = open_listener(listen_address);
    if (!socket.ok()) return socket.status();
    // The listener takes turns with the handshakes, and so admits no more than the loop finishes.
    listener_.emplace(context_.reactor, *std::move(socket), Lane::kBackground,
                      std::bind_front(&Transport::on_accepted, this),
                      std::bind_front(&Transport::is_handshake_table_full, this));
    const SocketAddress address = listener_->get_address();
    const bool requires_tls =
        settings.tls == "on" || (settings.tls == "auto" && !address.is_loopback());
    if (requires_tls && !(context_.keys.tls.can_accept() && context_.keys.tls.can_initiate())) {
      return {StatusCode::kInvalidArgument,
              fmt::format("listening on {} requires TLS: set tls_ca_file, "
                          "tls_certificate_file and tls_key_file, or tls = \"off\"",
                          listen_address)};
    }
    // Otherwise all servers on one host would connect from 127.0.0.1 (faults/partition.h).
    if (source.empty() && address.is_loopback()) source = address.format_host();
  }
  if (source.empty()) return {};
  const auto addresses = resolve_address(source + ":0", NameLookup::kNumericOnly);
  if (!addresses.ok()) {
    return {StatusCode::kInvalidArgument,
            fmt::format("source_address must be an IP address, not {:?}", source)};
  }
  servers_.set_source_address(addresses->front());
  return {};
}

std::string Transport::get_listen_address() const {
  return listener_ ? listener_->get_address().format_address() : "";
}

Endpoint Transport::get_peer_endpoint(const Connection& connection) const {
  const Identity peer = connection.get_peer();
  return peer.is_server() ? get_endpoint(peer) : clients_.get_endpoint(connection);
}

size_t Transport::get_total_queued_bytes() const {
  return context_.streams.queued_bytes + context_.bulk_threads.get_queued_bytes();
}

void Transport::set_cluster_id(uint64_t cluster_id) {
  if (std::exchange(context_.introduction.cluster_id, cluster_id) == cluster_id) return;
  // A closed connection leaves `connections_`, but exists until the end of the iteration.
  std::vector<Connection*> connections;
  connections.reserve(connections_.size());
  for (const auto& [number, connection] : connections_) connections.push_back(connection.get());
  for (Connection* connection : connections) connection->update_cluster_id();
}

BulkProgress Transport::get_bulk_progress(const Endpoint& peer) {
  if (peer.role == Role::kClient) {
    const ClientTable::Client* client = clients_.find_client(peer.id);
    if (client == nullptr) return {};
    return make_bulk_progress(client->pending_bulk, client->bulk_connection, *client->counters);
  }
  return servers_.get_bulk_progress(get_identity(peer));
}

std::string Transport::get_source_address(const Endpoint& client) {
  const ClientTable::Client* entry = clients_.find_client(client.id);
  if (client.role != Role::kClient || entry == nullptr) return "";
  const std::string& address = entry->connection.get_peer_address();
  return address.substr(0, address.rfind(':'));
}

void Transport::set_address(const Endpoint& server, const std::string& address) {
  if (server.role != Role::kClient) servers_.set_address(get_identity(server), address);
}

void Transport::send_message(const Endpoint& receiver, Lane lane, const proto::Envelope& envelope,
                             std::span<const Buffer> bodies) {
  const Duration delay = faults_ == nullptr ? Duration::zero() : faults_->get_send_delay();
  if (delay == Duration::zero()) return route_message(receiver, lane, envelope, bodies);
  context_.reactor.start_timer(
      delay, [this, receiver, lane, envelope, copies = std::vector(bodies.begin(), bodies.end())] {
        route_message(receiver, lane, envelope, copies);
      });
}

void Transport::route_message(const Endpoint& receiver, Lane lane, const proto::Envelope& envelope,
                              std::span<const Buffer> bodies) {
  if (receiver.role == Role::kClient) {
    ClientTable::Client* client = clients_.find_client(receiver.id);
    if (client != nullptr) send_to_client(*client, lane, envelope, bodies);
    return;
  }
  if (identity_.is_server() && get_identity(receiver) == identity_)
    return send_to_self(envelope, bodies);
  ServerTable::Link& link = servers_.get_link(get_identity(receiver), lane);
  if (link.active != nullptr) return send_on_connection(*link.active, envelope, bodies);
  if (enqueue_message(link.pending, link.pending.size(), envelope, bodies))
    servers_.connect_pending(link);
}

void Transport::send_to_client(ClientTable::Client& client, Lane lane,
                               const proto::Envelope& envelope, std::span<const Buffer> bodies) {
  if (lane != Lane::kBulk) {
    send_on_connection(client.connection, envelope, bodies);
  } else if (client.bulk_connection != nullptr) {
    send_on_connection(*client.bulk_connection, envelope, bodies);
  } else if (!is_outbound_dropped(client.connection)) {
    enqueue_message(client.pending_bulk, client.pending_bulk.size(), envelope, bodies);
    if (client.connection.get_queued_bytes() >= context_.settings.send_queue_bytes) return;
    encode_bulk_lane_request(client.connection.get_queue());
    client.connection.schedule_flush();
  }
}

void Transport::send_on_connection(Connection& connection, const proto::Envelope& envelope,
                                   std::span<const Buffer> bodies) {
  if (!is_outbound_dropped(connection) &&
      enqueue_message(connection.get_queue(), connection.get_queued_bytes(), envelope, bodies)) {
    connection.schedule_flush();
  }
}

bool Transport::is_outbound_dropped(const Connection& connection) const {
  return faults_ != nullptr && faults_->is_outbound_dropped(connection.get_peer_ipv4_address());
}

bool Transport::enqueue_message(SendQueue& queue, size_t queued_bytes,
                                const proto::Envelope& envelope, std::span<const Buffer> bodies) {
  const NetSettings& settings = context_.settings;
  const bool is_total_exceeded = get_total_queued_bytes() >= settings.total_send_queue_bytes;
  if (queued_bytes >= (is_total_exceeded ? kGuaranteedQueueBytes : settings.send_queue_bytes)) {
    ++dropped_message_count_;
    return false;
  }
  const Status status = encode_frame(
      envelope, bodies, identity_.is_server() ? kServerFrameLimits : kClientFrameLimits, queue);
  if (!status.ok()) {
    ++dropped_message_count_;
    log_warning("dropped a message: " + status.message());
    return false;
  }
  ++sent_message_count_;
  return true;
}

void Transport::send_to_self(const proto::Envelope& envelope, std::span<const Buffer> bodies) {
  context_.reactor.defer([this, envelope, copies = std::vector(bodies.begin(), bodies.end())] {
    if (handler_ != nullptr) handler_->on_message(get_endpoint(identity_), envelope, copies);
  });
}

void Transport::flush_connections() {
  context_.streams.flush_streams();
  closed_connections_.clear();
}

Connection& Transport::add_connection(Descriptor socket, const SocketAddress& peer_address,
                                      std::optional<Identity> expected_peer, Lane lane) {
  const uint64_t number = next_connection_number_++;
  return *(connections_[number] = std::make_unique<Connection>(context_, number, std::move(socket),
                                                               peer_address, expected_peer, lane));
}

// A new connection may replace the oldest one only if that is silent or stalled.
bool Transport::is_handshake_table_full() const {
  const NetSettings& settings = context_.settings;
  if (unauthenticated_connections_.size() < settings.max_unauthenticated_connections) return false;
  const auto [number, accept_time] = *unauthenticated_connections_.begin();
  return connections_.at(number)->has_started_handshake() &&
         Reactor::get_time() - accept_time < settings.handshake_timeout / 2;
}

void Transport::on_accepted(Descriptor socket, const SocketAddress& peer_address) {
  // Otherwise, behind a long queue, every peer would time out just after its handshake has begun.
  if (get_receive_idle_time(socket) > context_.settings.handshake_timeout / 2) return;
  if (unauthenticated_connections_.size() >= context_.settings.max_unauthenticated_connections) {
    connections_.at(unauthenticated_connections_.begin()->first)
        ->close_socket({StatusCode::kOverloaded, "net_max_unauthenticated_connections is reached"});
  }
  // A handshake costs as much as a hundred requests, so many of them must not delay those.
  const Connection& connection =
      add_connection(std::move(socket), peer_address, std::nullopt, Lane::kBackground);
  unauthenticated_connections_.emplace(connection.get_number(), Reactor::get_time());
}

void Transport::on_established(Connection& connection) {
  unauthenticated_connections_.erase(connection.get_number());
  const Identity peer = connection.get_peer();
  if (!peer.is_server()) return clients_.add_connection(connection);
  servers_.add_connection(connection);
}

void Transport::on_bulk_lane_request(Connection& connection) {
  if (!connection.get_peer().is_server()) return;
  servers_.open_bulk_lane(connection.get_peer());
}

void Transport::on_message(Connection& connection, std::string_view bytes,
                           std::span<const Buffer> bodies) {
  if (handler_ == nullptr || context_.reactor.is_stopping()) return;
  if (faults_ != nullptr && faults_->is_inbound_dropped(connection.get_peer_ipv4_address())) return;
  auto* envelope = google::protobuf::Arena::CreateMessage<proto::Envelope>(&arena_);
  if (envelope->ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    ++received_message_count_;
    handler_->on_message(get_peer_endpoint(connection), *envelope, bodies);
  } else {
    connection.close_socket({StatusCode::kInvalidArgument, "the envelope is not valid protobuf"});
  }
  arena_.Reset();
}

void Transport::on_foreign_peer(Connection& connection) {
  context_.reactor.defer([this, peer = get_peer_endpoint(connection),
                          cluster_id = connection.get_peer_introduction().cluster_id] {
    if (handler_ != nullptr) handler_->on_foreign_peer(peer, cluster_id);
  });
}

void Transport::on_closed(Connection& connection, const Status& reason) {
  // The connection is on the call stack, so it is destroyed at the end of the iteration.
  closed_connections_.push_back(std::move(connections_.extract(connection.get_number()).mapped()));
  const bool is_unauthenticated = unauthenticated_connections_.erase(connection.get_number()) > 0;
  if (is_rejection(reason) && (is_unauthenticated || connection.is_established())) {
    ++rejected_connection_count_;
    log_warning(fmt::format("closed the connection with {}: {}", connection.get_peer_address(),
                            reason.message()));
  }
  if (is_unauthenticated) return;
  if (connection.get_peer().is_server()) {
    servers_.remove_connection(connection, reason);
  } else if (const std::optional<Endpoint> client = clients_.remove_connection(connection)) {
    report_loss(*client, false);
  }
}

void Transport::report_loss(const Endpoint& peer, bool refused) {
  context_.reactor.defer([this, peer, refused] {
    if (handler_ != nullptr) handler_->on_connection_lost(peer, refused);
  });
}

// Writes at most one line a second, so that a peer cannot flood the log.
void Transport::log_warning(const std::string& text) {
  const TimePoint now = Reactor::get_time();
  if (now < next_warning_time_) return;
  next_warning_time_ = now + 1s;
  log(LogLevel::kWarning, "{}", text);
}

void Transport::collect_metrics(MetricSink& sink) const {
  const auto add_counter = [&sink](std::string_view name, std::string_view help, uint64_t value) {
    sink.add_counter(name, help, static_cast<double>(value), "");
  };
  StreamCounters counters = context_.bulk_threads.get_counters();
  counters += context_.streams.counters;
  add_counter("net_sent_messages_total", "Messages queued for sending.", sent_message_count_);
  add_counter("net_received_messages_total", "Messages received.", received_message_count_);
  add_counter("net_dropped_messages_total", "Messages dropped for a full queue or for their size.",
              dropped_message_count_);
  add_counter("net_sent_bytes_total", "Bytes written to sockets.", counters.sent_bytes);
  add_counter("net_received_bytes_total", "Bytes read from sockets.", counters.received_bytes);
  add_counter("net_writes_total", "System calls that wrote to a socket.", counters.write_count);
  add_counter("net_reads_total", "System calls that read from a socket.", counters.read_count);
  add_counter("net_rejected_connections_total",
              "Connections closed for failed authentication, malformed input or a limit.",
              rejected_connection_count_);
  add_counter("net_lost_connections_total", "Established connections to servers that broke.",
              servers_.get_lost_connection_count());
  sink.add_gauge("net_connections", "Open connections.", static_cast<double>(connections_.size()),
                 "");
  sink.add_gauge("net_bulk_threads", "Threads that transfer large bodies.",
                 static_cast<double>(context_.bulk_threads.get_thread_count()), "");
  sink.add_gauge("net_queued_bytes", "Bytes in all send queues.",
                 static_cast<double>(get_total_queued_bytes()), "");
}

}  // namespace picket
