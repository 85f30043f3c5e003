#include "net/client_table.h"

#include "io/descriptor_budget.h"

namespace picket {
namespace {

Status check_descriptor_budget(const Connection& connection) {
  if (connection.get_descriptor_number() < get_descriptor_budget().client_limit) return {};
  return {StatusCode::kOverloaded,
          "too few file descriptors remain for clients; raise the limit (LimitNOFILE, ulimit -n)"};
}

}  // namespace

ClientTable::Client* ClientTable::find_client(uint64_t client_id) {
  const auto found = clients_.find(client_id);
  return found == clients_.end() ? nullptr : &found->second;
}

ClientTable::Client* ClientTable::find_session(const Connection& connection) {
  const auto found = client_ids_.find(connection.get_peer_introduction().session_id);
  Client* client = found == client_ids_.end() ? nullptr : find_client(found->second);
  return client != nullptr && client->connection.get_peer() == connection.get_peer() ? client
                                                                                     : nullptr;
}

Endpoint ClientTable::get_endpoint(const Connection& connection) const {
  uint64_t client_id = connection.get_number();
  if (connection.get_lane() == Lane::kBulk) {
    const auto found = client_ids_.find(connection.get_peer_introduction().session_id);
    if (found != client_ids_.end()) client_id = found->second;
  }
  const CredentialRole role = connection.get_peer().role;
  return {Role::kClient, client_id, role == CredentialRole::kAdmin,
          role == CredentialRole::kGateway};
}

void ClientTable::add_connection(Connection& connection) {
  if (connection.get_lane() == Lane::kBulk) return add_bulk_connection(connection);
  if (Client* previous = find_session(connection)) {
    previous->connection.close_socket({StatusCode::kUnavailable, "the client has reconnected"});
  }
  if (clients_.size() >= context_.settings.max_client_connections) {
    return connection.close_socket(
        {StatusCode::kOverloaded, "net_max_client_connections is reached"});
  }
  if (const Status status = check_descriptor_budget(connection); !status.ok()) {
    return connection.close_socket(status);
  }
  if (!client_ids_.emplace(connection.get_peer_introduction().session_id, connection.get_number())
           .second) {
    return connection.close_socket(
        {StatusCode::kPermissionDenied, "another role has its session id"});
  }
  clients_.try_emplace(connection.get_number(), connection, context_.streams.queued_bytes);
}

void ClientTable::add_bulk_connection(Connection& connection) {
  Client* client = find_session(connection);
  if (client == nullptr) {
    return connection.close_socket({StatusCode::kUnavailable, "its client has disconnected"});
  }
  if (Connection* previous = std::exchange(client->bulk_connection, &connection)) {
    previous->close_socket({StatusCode::kUnavailable, "the client has reconnected"});
  }
  if (const Status status = check_descriptor_budget(connection); !status.ok()) {
    return connection.close_socket(status);
  }
  connection.set_counters(client->counters);
  connection.get_queue().append_queue(client->pending_bulk);
  connection.schedule_flush();
}

std::optional<Endpoint> ClientTable::remove_connection(Connection& connection) {
  const Status reason(StatusCode::kUnavailable, "the client's other connection was closed");
  if (connection.get_lane() == Lane::kBulk) {
    Client* client = find_session(connection);
    if (client != nullptr && client->bulk_connection == &connection) {
      client->connection.close_socket(reason);
    }
    return std::nullopt;
  }
  const auto entry = clients_.extract(connection.get_number());
  if (entry.empty()) return std::nullopt;
  client_ids_.erase(connection.get_peer_introduction().session_id);
  if (entry.mapped().bulk_connection != nullptr)
    entry.mapped().bulk_connection->close_socket(reason);
  return get_endpoint(connection);
}

}  // namespace picket
