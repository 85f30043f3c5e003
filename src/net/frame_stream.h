// The I/O of one TCP connection: optional TLS, raw bytes for the handshake, then frames.
//
// It reads at most once for each readiness event, into a buffer that all streams of a thread share,
// and writes when its context is flushed. An idle stream therefore holds almost no memory. An
// established stream can move to another thread.
#pragma once

#include <array>
#include <memory>
#include <optional>

#include "io/reactor.h"
#include "net/frame.h"
#include "net/tls.h"

namespace picket {

class FrameStream;

// A callback may close the stream, but must not destroy it.
class StreamObserver {
 public:
  virtual ~StreamObserver() = default;
  // For a stream that this process accepted. It may call start_tls().
  virtual Status on_first_byte(char /*byte*/) { return {}; }
  // Consumes bytes until it calls start_frames(). `plaintext` may be empty.
  virtual Status on_handshake_bytes(std::string_view& /*plaintext*/) { return {}; }
  virtual void on_frame(FrameKind kind, std::string_view envelope,
                        std::span<const Buffer> bodies) = 0;
  // `sent_bytes` have left the queue, and `received_bytes` were read from the socket.
  virtual void on_transfer(uint64_t sent_bytes, uint64_t received_bytes) = 0;
  // The stream has closed itself.
  virtual void on_failure(const Status& reason) = 0;
};

struct StreamCounters {
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
  uint64_t write_count = 0;
  uint64_t read_count = 0;

  StreamCounters& operator+=(const StreamCounters& other) {
    sent_bytes += other.sent_bytes;
    received_bytes += other.received_bytes;
    write_count += other.write_count;
    read_count += other.read_count;
    return *this;
  }
};

// What the streams of one thread share.
struct StreamContext {
  static constexpr size_t kReadBufferBytes = size_t{128} << 10;
  static constexpr size_t kPlaintextBufferBytes = size_t{16} << 10;

  // Writes to the streams that have scheduled it, in order of their priority.
  void flush_streams();

  Reactor& reactor;
  Duration frame_timeout;

  std::array<IntrusiveList<FrameStream>, kLaneCount> unflushed;
  size_t queued_bytes = 0;
  SendQueue ciphertext{queued_bytes, SIZE_MAX};  // Empty between flushes.
  StreamCounters counters;
  std::unique_ptr<char[]> read_buffer = std::make_unique_for_overwrite<char[]>(kReadBufferBytes);
  std::unique_ptr<char[]> plaintext_buffer =
      std::make_unique_for_overwrite<char[]>(kPlaintextBufferBytes);
};

class FrameStream : public ListHook {
 public:
  FrameStream(StreamContext& context, StreamObserver& observer, Descriptor socket, Lane priority);

  void start_tls(const TlsContext& tls, bool is_initiator);
  // For the initiator: sends the first bytes.
  void start_handshake();
  // Ends the handshake. `limits` must outlive the stream.
  void start_frames(const FrameLimits& limits, Lane priority);

  // Call schedule_flush() after appending.
  SendQueue& get_queue() { return queue_; }
  void schedule_flush();
  void flush_queue();
  // Calls no observer.
  void close_socket();

  // Between these two calls, which no callback of the stream may make, it belongs to no thread.
  void detach_context();
  void attach_context(StreamContext& context, StreamObserver& observer);

  [[nodiscard]] bool is_open() const { return socket_.is_open(); }
  [[nodiscard]] const Descriptor& get_socket() const { return socket_; }
  // Empty without TLS.
  [[nodiscard]] bool has_started() const { return has_started_; }
  [[nodiscard]] std::string get_channel_binding() const;

 private:
  void fail(const Status& reason);
  void on_ready(uint32_t events);
  Status receive_bytes();
  Status process_ciphertext(std::string_view ciphertext);
  Status process_plaintext(std::string_view plaintext);
  Status send_encrypted();
  Status send_bytes(SendQueue& output);
  void update_frame_timer();

  StreamContext* context_ = nullptr;
  StreamObserver* observer_ = nullptr;
  Descriptor socket_;
  std::optional<Watch> watch_;
  Lane priority_;
  bool has_started_ = false;
  bool is_write_blocked_ = false;
  size_t detached_bytes_ = 0;
  SendQueue queue_{detached_bytes_};
  std::unique_ptr<TlsSession> tls_;
  std::optional<FrameDecoder> decoder_;
  std::optional<ScopedTimer> frame_timer_;
};

}  // namespace picket
