// One HTTP request and its response: what a handler works with.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "client/client_core.h"
#include "gateway/auth/signature.h"
#include "gateway/configuration/bucket_configuration.h"
#include "gateway/configuration/deferred_check.h"
#include "gateway/gateway_settings.h"
#include "gateway/protocol/chunk_decoder.h"
#include "gateway/protocol/s3_error.h"
#include "gateway/server/access_log.h"
#include "gateway/server/admission_gate.h"
#include "gateway/server/connection.h"
#include "gateway/transfer/memory_budget.h"

namespace picket::gateway {

// Smaller bodies are bounded by gateway_max_connections.
inline constexpr uint64_t kUnreservedBytes = uint64_t{64} << 10;
// Within a large body, other requests run after each step of this size.
inline constexpr size_t kSendStepBytes = size_t{256} << 10;

// What the threads of one gateway share.
struct SharedState {
  // Above this use of the transfer budget, slow uploads are spooled.
  [[nodiscard]] uint64_t get_spool_threshold_bytes() const { return settings.buffer_bytes / 4; }
  // Updates the metrics, and logs the first failure.
  void count_spool_write(const Status& status, uint64_t byte_count);

  GatewaySettings settings;
  ClientSettings client_settings;
  std::vector<std::string> domains;
  TrustedProxies trusted_proxies;
  std::atomic<HttpsContext> https;
  MemoryBudget transfer_budget{settings.buffer_bytes};
  // The part of the transfer budget that spooled blocks may take while they are stored.
  MemoryBudget spool_budget{settings.buffer_bytes / 4};
  MemoryBudget read_ahead_budget{settings.read_ahead_bytes};
  AccessLog access_log{settings.access_log_file};
  std::atomic<uint64_t> spooled_bytes = 0;
  std::atomic<uint64_t> spool_failure_count = 0;
  std::atomic<bool> is_draining = false;
};

// The parts of one thread.
struct Services {
  SharedState& shared;
  Runtime& runtime;
  ClientCore& client;
  ConfigurationCache& cache;
  BucketConfiguration& configuration;
  AdmissionGate& admission;
};

// The outcome of a request is void, because its DeferredCheck has failed.
struct DeferredCheckFailure {};

class Exchange {
 public:
  Exchange(const Services& thread_services, Connection& connection,
           std::string_view remote_address);
  Exchange(const Exchange&) = delete;
  Exchange& operator=(const Exchange&) = delete;

  // Raises this request's share of gateway_buffer_bytes to `byte_count`, or throws SlowDown.
  void reserve_memory(uint64_t byte_count);
  [[noreturn]] void refuse_for_memory() const;
  // Waits before the next attempt at a reservation. Throws SlowDown once `start_time` is
  // gateway_transfer_timeout_ms ago.
  Task<> wait_for_memory(TimePoint start_time) const;
  // For a body that arrives fast, and for which the request has reserved memory.
  void set_large_input_buffer(bool is_large) { has_large_input_buffer_ = is_large; }

  // Returns the next bytes of the HTTP body, which are valid until the next call, or nothing at the
  // end. Throws S3Error for a truncated body.
  Task<std::string_view> read_body_bytes();

  [[nodiscard]] bool has_unread_body() const { return get_unread_bytes() > 0; }

  // TCP delivers a close only after the bytes before it. So before a write commits, this reads the
  // requests that the client has pipelined behind it, until no more arrive. Throws S3Error if they
  // are too large. read_body_bytes() calls it at the end of the body.
  Task<> wait_for_pipelined_requests();
  // Every write must use these options, which cancel its commit once the client has disconnected,
  // `last_commit_time` has passed, or the access key has been revoked or has expired.
  [[nodiscard]] WriteOptions make_write_options() const;
  // For the calls that take no options. Throws S3Error if the client has disconnected, and as
  // require_valid_key() does.
  void require_connected_client() const;
  // Throws S3Error if the access key has been revoked or has expired since the request's arrival.
  void require_valid_key() const;

  // Ends `deferred_check`, if there is one. Throws DeferredCheckFailure after it has reset all that
  // a handler may have set.
  Task<> finish_deferred_check();

  // Drops a value that is not valid in a header, so that none can split the response.
  void add_header(std::string_view name, std::string_view value);
  // The header is sent with an error too.
  void add_common_header(std::string_view name, std::string_view value);
  void set_body(std::string_view content_type, std::string body);
  void set_xml_body(std::string document) { set_body("application/xml", std::move(document)); }
  void set_error(const S3Error& error);

  // For a slow operation whose result is XML, once the request's body has been read. After
  // `first_interval_count` times gateway_keep_alive_interval_ms it sends status 200, and then
  // spaces until finish_response() sends the result or the error as the body.
  void start_keep_alive(int first_interval_count = 1);
  // Must have finished before the exchange is destroyed.
  Task<> stop_keep_alive();

  // Sends `status`, the headers and `body`, unless the handler has sent a response.
  Task<> finish_response();
  // Sends the headers and the first of `content_length` bytes.
  Task<> start_response(uint64_t content_length, std::string_view first_bytes);
  // Sends the next of `content_length` bytes. The first call starts the response.
  Task<> send_body_bytes(uint64_t content_length, std::string_view bytes);
  Task<> wait_for_output_space() { return connection_.wait_for_output_space(); }
  // Returns the time for which the client has blocked the output since the last call.
  Duration take_blocked_time() { return connection_.take_blocked_time(); }

  // Without the operation and the duration. It points into the exchange.
  [[nodiscard]] AccessRecord make_access_record() const;

  [[nodiscard]] WallSeconds get_wall_time() const {
    return std::chrono::floor<std::chrono::seconds>(services.runtime.get_wall_time());
  }
  [[nodiscard]] std::string_view get_remote_address() const { return remote_address_; }
  [[nodiscard]] bool is_encrypted() const { return connection_.is_encrypted(); }
  [[nodiscard]] bool can_report_error() const { return state_ != State::kSendingBody; }
  [[nodiscard]] bool keeps_connection() const { return request.keep_alive; }

  const Services& services;
  ClientCore& client;
  Request request;
  std::shared_ptr<AccessKey> access_key;        // Null until a signature has been verified.
  std::optional<BucketId> public_bucket_id;     // Set if that bucket's policy allowed the request.
  std::optional<ChunkVerifier> chunk_verifier;  // For a body with signed chunks.
  std::optional<DeferredCheck> deferred_check;  // While it is set, no response is sent.
  WallSeconds last_commit_time = WallSeconds::max();  // No later attempt is sent.
  FieldList error_elements;                           // Further elements of an Error document.
  std::string version_id;                             // With the next, as in AccessRecord.
  std::string added_marker_id;
  unsigned status = 200;
  uint64_t received_body_bytes = 0;
  uint64_t sent_body_bytes = 0;

 private:
  enum class State : uint8_t { kNotStarted, kKeepingAlive, kSendingBody };

  [[nodiscard]] uint64_t get_unread_bytes() const;
  std::string_view take_body_bytes();
  [[nodiscard]] bool may_client_have_closed() const;
  [[nodiscard]] bool is_key_withdrawn() const;
  // Without a `content_length`, the body is sent through send_chunk().
  std::string format_header(std::optional<uint64_t> content_length);
  // Empty `bytes` end the body.
  Task<> send_chunk(std::string_view bytes);
  Task<> send_keep_alive_bytes(int first_interval_count);

  Connection& connection_;
  std::string_view remote_address_;
  std::string request_id_;
  std::string_view error_code_;
  MemoryReservation reservation_;
  bool has_large_input_buffer_ = false;
  std::optional<ChunkDecoder> chunk_decoder_;
  bool has_started_body_ = false;
  bool has_read_pipelined_requests_ = false;
  State state_ = State::kNotStarted;
  std::optional<Task<>> keep_alive_task_;
  Completion<bool>* keep_alive_wait_ = nullptr;
  bool is_keep_alive_stopped_ = false;
  std::string headers_;
  std::string common_headers_;
  std::string body_;
};

}  // namespace picket::gateway
