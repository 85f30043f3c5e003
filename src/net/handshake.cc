#include "net/handshake.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace picket {
namespace {

constexpr std::array<char, 4> kMagic = {'P', 'C', 'K', 'T'};

struct Greeting {
  std::array<char, 4> magic;
  uint8_t min_version;
  uint8_t max_version;
  uint8_t role;
  uint8_t lane;
  uint32_t id;
  std::array<char, 32> nonce;
};
static_assert(sizeof(Greeting) == 44);
static_assert(sizeof(Introduction) == 24);

template <class Record>
std::string_view get_bytes(const Record& record) {
  return {reinterpret_cast<const char*>(&record), sizeof(record)};
}

Status make_denial(std::string message) {
  return {StatusCode::kPermissionDenied, std::move(message)};
}

}  // namespace

std::string Identity::format_name() const {
  return is_server() ? fmt::format("{} {}", get_role_name(role), id)
                     : std::string(get_role_name(role));
}

Identity get_identity(const Endpoint& server) {
  return {server.role == Role::kMonitor ? CredentialRole::kMonitor : CredentialRole::kNode,
          static_cast<uint32_t>(server.id)};
}

Endpoint get_endpoint(Identity server) {
  return {server.role == CredentialRole::kMonitor ? Role::kMonitor : Role::kNode, server.id};
}

Handshake::Handshake(Credential credential, uint32_t own_id, std::optional<Identity> expected_peer,
                     Lane lane, Introduction introduction)
    : credential_(std::move(credential)),
      own_id_(own_id),
      expected_peer_(expected_peer),
      lane_(lane),
      introduction_(introduction) {}

void Handshake::start_exchange(std::string channel_binding, std::string& output) {
  transcript_ = std::move(channel_binding);
  phase_ = Phase::kAwaitingGreeting;
  if (expected_peer_) append_greeting(output);
}

Status Handshake::consume_input(std::string_view& input, std::string& output) {
  while (!input.empty() && !is_complete()) {
    const bool is_greeting = phase_ == Phase::kAwaitingGreeting;
    const size_t size = get_expected_size();
    const std::string_view bytes = input.substr(0, size - received_.size());
    received_.append(bytes);
    input.remove_prefix(bytes.size());
    const std::string_view magic(kMagic.data(), kMagic.size());
    if (is_greeting && !magic.starts_with(received_.substr(0, magic.size()))) {
      return {StatusCode::kInvalidArgument, "the peer does not use Picket's protocol"};
    }
    if (received_.size() < size) break;
    if (phase_ == Phase::kAwaitingIntroduction) {
      on_introduction();
    } else if (Status status = is_greeting ? on_greeting(output) : on_signature(output);
               !status.ok()) {
      return status;
    }
    received_.clear();
  }
  return {};
}

size_t Handshake::get_expected_size() const {
  if (phase_ == Phase::kAwaitingGreeting) return sizeof(Greeting);
  return phase_ == Phase::kAwaitingIntroduction ? sizeof(Introduction)
                                                : Credential::get_signature_size(peer_.role);
}

void Handshake::append_greeting(std::string& output) {
  Greeting greeting{.magic = kMagic,
                    .min_version = kWireVersion,
                    .max_version = kWireVersion,
                    .role = to_number(credential_.get_role()),
                    .lane = to_number(lane_),
                    .id = own_id_};
  generate_random_bytes(greeting.nonce.size()).copy(greeting.nonce.data(), greeting.nonce.size());
  transcript_ += get_bytes(greeting);
  output += get_bytes(greeting);
}

void Handshake::append_proof(std::string& output) {
  transcript_ += get_bytes(introduction_);
  output += get_bytes(introduction_);
  output += credential_.sign_message(get_signed_text(expected_peer_.has_value()));
}

void Handshake::on_introduction() {
  std::memcpy(&peer_introduction_, received_.data(), sizeof(peer_introduction_));
  transcript_ += received_;
  phase_ = Phase::kAwaitingSignature;
}

Status Handshake::on_greeting(std::string& output) {
  Greeting greeting{};
  std::memcpy(&greeting, received_.data(), sizeof(greeting));
  if (greeting.min_version > kWireVersion || greeting.max_version < kWireVersion) {
    if (!expected_peer_) append_greeting(output);
    return {StatusCode::kInvalidArgument,
            fmt::format("the peer supports wire versions {} to {}, and this process only {}",
                        greeting.min_version, greeting.max_version, kWireVersion)};
  }
  if (greeting.role >= kCredentialRoleCount || greeting.lane > to_number(Lane::kBulk)) {
    return {StatusCode::kInvalidArgument,
            fmt::format("unknown role {} or lane {}", greeting.role, greeting.lane)};
  }
  peer_ = {static_cast<CredentialRole>(greeting.role), greeting.id};
  transcript_ += received_;
  phase_ = Phase::kAwaitingIntroduction;
  if (!expected_peer_) {
    lane_ = static_cast<Lane>(greeting.lane);
    append_greeting(output);
    append_proof(output);
  }
  return {};
}

Status Handshake::on_signature(std::string& output) {
  const bool is_initiator = expected_peer_.has_value();
  const std::optional<SecretId> secret_id =
      credential_.verify_signature(peer_.role, get_signed_text(!is_initiator), received_);
  if (!secret_id) {
    return make_denial(fmt::format(
        "authentication failed: the peer's {} credential and this process's {} credential are not "
        "of the same cluster",
        get_role_name(peer_.role), get_role_name(credential_.get_role())));
  }
  if (is_initiator) {
    if (peer_ != expected_peer_) {
      return make_denial(fmt::format("expected {}, but the peer is {}",
                                     expected_peer_->format_name(), peer_.format_name()));
    }
    append_proof(output);
  }
  peer_secret_id_ = *secret_id;
  phase_ = Phase::kComplete;
  return {};
}

std::string Handshake::get_signed_text(bool by_initiator) const {
  return (by_initiator ? "picket initiator\n" : "picket acceptor\n") + transcript_;
}

}  // namespace picket
