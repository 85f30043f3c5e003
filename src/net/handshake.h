// Mutual authentication at the start of a connection (docs/formats/wire.md). It does no I/O.
//
//   initiator -> acceptor   greeting
//   acceptor -> initiator   greeting, introduction, signature
//   initiator -> acceptor   introduction, signature
//
// Each side signs the greetings and introductions so far, its own side and the channel binding,
// with the key of the role that it claims. The nonces rule out replay, the side rules out
// reflection, and the channel binding rules out relaying between two TLS sessions.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>

#include "base/runtime.h"
#include "net/credential.h"

namespace picket {

struct Identity {
  // The id of a process that does not listen. It acts as a client, whatever its credential.
  static constexpr uint32_t kNoServerId = UINT32_MAX;

  CredentialRole role = CredentialRole::kClient;
  uint32_t id = kNoServerId;

  [[nodiscard]] bool is_server() const {
    return (role == CredentialRole::kMonitor || role == CredentialRole::kNode) && id != kNoServerId;
  }
  [[nodiscard]] bool is_monitor() const { return is_server() && role == CredentialRole::kMonitor; }
  [[nodiscard]] std::string format_name() const;
  auto operator<=>(const Identity&) const = default;
};

Identity get_identity(const Endpoint& server);
Endpoint get_endpoint(Identity server);

inline constexpr uint8_t kWireVersion = 2;

// Random, and the same on all connections of one transport.
using SessionId = std::array<char, 16>;

struct Introduction {
  uint64_t cluster_id = 0;  // 0 if it is not known yet.
  SessionId session_id{};
};

class Handshake {
 public:
  // The initiator names the server that it expects; the acceptor passes no `expected_peer`, and
  // learns `lane` from the initiator.
  Handshake(Credential credential, uint32_t own_id, std::optional<Identity> expected_peer,
            Lane lane, Introduction introduction = {});

  // Call once, before any input. Both append what must be sent to `output`.
  void start_exchange(std::string channel_binding, std::string& output);
  // Consumes `input` up to the end of the handshake. An error is final, and `output` may then
  // hold a greeting that tells the peer its cause.
  Status consume_input(std::string_view& input, std::string& output);

  [[nodiscard]] bool is_started() const { return phase_ != Phase::kNotStarted; }
  [[nodiscard]] bool is_complete() const { return phase_ == Phase::kComplete; }
  // These are authenticated once the handshake is complete.
  [[nodiscard]] Identity get_peer() const { return peer_; }
  [[nodiscard]] Lane get_lane() const { return lane_; }
  [[nodiscard]] SecretId get_peer_secret_id() const { return peer_secret_id_; }
  [[nodiscard]] const Introduction& get_peer_introduction() const { return peer_introduction_; }

 private:
  enum class Phase : uint8_t {
    kNotStarted,
    kAwaitingGreeting,
    kAwaitingIntroduction,
    kAwaitingSignature,
    kComplete
  };

  [[nodiscard]] size_t get_expected_size() const;
  void append_greeting(std::string& output);
  void append_proof(std::string& output);
  void on_introduction();
  Status on_greeting(std::string& output);
  Status on_signature(std::string& output);
  [[nodiscard]] std::string get_signed_text(bool by_initiator) const;

  Credential credential_;
  uint32_t own_id_;
  std::optional<Identity> expected_peer_;
  Lane lane_;
  Introduction introduction_;
  Introduction peer_introduction_;
  Phase phase_ = Phase::kNotStarted;
  Identity peer_;
  SecretId peer_secret_id_{};
  std::string transcript_;
  std::string received_;
};

}  // namespace picket
