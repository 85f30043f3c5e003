// One client's TCP or TLS connection, for the coroutine that serves it.
//
// Nothing is queued in either direction: the socket is read only when the coroutine asks for more,
// and a send finishes only when the kernel has taken every byte. That is the backpressure.
#pragma once

#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>

#include "gateway/server/task.h"
#include "io/reactor.h"

struct ssl_ctx_st;
struct ssl_st;

namespace picket::gateway {

using HttpsContext = std::shared_ptr<ssl_ctx_st>;

Result<HttpsContext> load_https_context(const std::string& certificate_file,
                                        const std::string& key_file);
// Fails if the certificate of `context` has expired or is not yet valid.
Status check_validity_period(const HttpsContext& context);

// No response can be sent any more.
struct ConnectionLost : std::runtime_error {
  using std::runtime_error::runtime_error;
};

class Connection {
 public:
  static constexpr size_t kMaxReadAheadBytes = size_t{256} << 10;

  // With an `https` context, the first byte decides between HTTP and HTTPS.
  Connection(Reactor& reactor, Descriptor socket, HttpsContext https);
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection();

  // Limits the total time spent waiting for the client. The time starts again after each 64 KiB.
  void set_timeout(Duration timeout);
  // Ends a wait that is past its deadline. The owner calls this periodically.
  void check_timeout(TimePoint now);

  // Valid until the next receive_bytes(), also after consume_input().
  [[nodiscard]] std::string_view get_input() const {
    return {input_.get() + input_start_, input_end_ - input_start_};
  }
  void consume_input(size_t byte_count) { input_start_ += byte_count; }

  // Waits for the first byte. Returns true if it starts a TLS handshake, which has not run yet.
  Task<bool> wait_for_tls_handshake();

  enum class Reception : uint8_t { kData, kEnd, kTimeout };
  // Adds to the input, which must be at most kMaxHeaderBytes long. `expected_bytes` sizes the
  // buffer.
  Task<Reception> receive_bytes(uint64_t expected_bytes);
  // Throws ConnectionLost, also for a timeout.
  Task<> send_bytes(std::string_view first, std::string_view second);
  // Waits until the kernel has room for at least 64 KiB. Throws as send_bytes() does.
  Task<> wait_for_output_space();
  // Returns the time spent waiting for room in the output since the last call.
  Duration take_blocked_time() { return std::exchange(blocked_time_, {}); }
  // Ends the output, and discards input until the client closes or the timeout passes. Closing with
  // unread input would reset the connection, and the client could lose the response.
  Task<> drain_input(Duration timeout);

  enum class InputState : uint8_t { kOpen, kClosed, kOverflow };
  // Reads what has arrived, up to kMaxReadAheadBytes, and keeps it for receive_bytes(). kClosed: it
  // ends with the client's FIN or TLS close_notify, or the connection has failed. It keeps
  // get_input() valid.
  InputState read_ahead();
  // Of get_input() and of what read_ahead() has kept. A partial TLS record counts as one byte.
  [[nodiscard]] size_t count_unconsumed_bytes() const;
  // Of all that was read from the socket.
  [[nodiscard]] uint64_t count_received_bytes() const;
  [[nodiscard]] bool is_encrypted() const { return tls_ != nullptr; }

  // count_received_bytes() when the client was last found to send nothing more.
  uint64_t idle_input_offset = 0;

 private:
  // The result of one attempt at I/O: progress, events to wait for, or neither at the end.
  struct Transfer {
    size_t byte_count = 0;
    uint32_t awaited_events = 0;
  };

  void on_events(uint32_t events);
  // Returns false after a timeout.
  Task<bool> wait_for_events(uint32_t events);
  Task<> wait_for_output(uint32_t events);
  void prepare_buffer(uint64_t expected_bytes);
  void detect_tls();
  Transfer read_socket();
  Transfer read_tcp(char* output, size_t size);
  Transfer read_tls_record(char* output, size_t size);
  Transfer write_socket(std::string_view first, std::string_view second);
  Transfer finish_tls_call(int result, size_t byte_count);
  void resize_tls_buffer(long byte_count);
  void close_tls();
  void count_progress(size_t byte_count);
  // Counts the bytes that the socket has taken from the TLS buffer since the last call.
  void count_tls_output();

  Descriptor socket_;
  std::optional<Watch> watch_;  // Empty once the socket has failed.
  uint32_t watched_events_ = EPOLLIN;
  Completion<bool>* waiter_ = nullptr;
  HttpsContext https_;  // Empty once the protocol is known.
  ssl_st* tls_ = nullptr;
  bool has_tls_failed_ = false;      // OpenSSL then allows neither I/O nor SSL_shutdown().
  std::string read_ahead_input_;     // It follows `input_`.
  uint64_t received_tcp_bytes_ = 0;  // Without TLS.
  uint64_t counted_tls_output_bytes_ = 0;

  std::unique_ptr<char[]> input_;
  size_t input_capacity_ = 0;
  size_t input_start_ = 0;
  size_t input_end_ = 0;

  Duration timeout_{};
  Duration remaining_time_{};
  Duration blocked_time_{};
  size_t progress_bytes_ = 0;
  TimePoint deadline_;
};

}  // namespace picket::gateway
