#include "gateway/server/connection.h"

#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include <cstring>

#include "base/check.h"
#include "gateway/protocol/request.h"
#include "net/openssl.h"
#include "net/tls.h"

namespace picket::gateway {
namespace {

constexpr size_t kSmallBufferBytes = kMaxHeaderBytes + 4096;
constexpr size_t kLargeBufferBytes = size_t{256} << 10;
constexpr size_t kProgressBytes = size_t{64} << 10;
constexpr size_t kTlsReadBytes = size_t{66} << 10;
// While a large body is sent, TLS records are collected, so that one system call sends eight.
constexpr long kTlsBatchBytes = (128 << 10) + 1024;
// OpenSSL does not resize its buffer to 4096 bytes or less.
constexpr long kIdleTlsBufferBytes = 5120;
// Without this bound, a slow reader would have to empty megabytes before its progress shows.
constexpr int kMaxUnsentBytes = 128 << 10;

}  // namespace

Result<HttpsContext> load_https_context(const std::string& certificate_file,
                                        const std::string& key_file) {
  const HttpsContext context(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  PICKET_CHECK(context != nullptr);
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  SSL_CTX_set_cipher_list(context.get(), "ECDHE+AESGCM+AES128:ECDHE+AESGCM:ECDHE+CHACHA20");
  SSL_CTX_set_ciphersuites(
      context.get(), "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256");
  // AES-128 is the fastest here. A client that lists ChaCha20 first has no AES instructions.
  SSL_CTX_set_options(context.get(), SSL_OP_NO_RENEGOTIATION | SSL_OP_CIPHER_SERVER_PREFERENCE |
                                         SSL_OP_PRIORITIZE_CHACHA);
  // One system call receives several records. The buffer exists only while it holds some.
  SSL_CTX_set_read_ahead(context.get(), 1);
  SSL_CTX_set_default_read_buffer_len(context.get(), kTlsReadBytes);
  SSL_CTX_set_mode(context.get(), SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_RELEASE_BUFFERS);
  if (SSL_CTX_use_certificate_chain_file(context.get(), certificate_file.c_str()) != 1 ||
      SSL_CTX_use_PrivateKey_file(context.get(), key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context.get()) != 1) {
    return take_load_error(
        fmt::format("the HTTPS certificate {:?} with the key {:?}", certificate_file, key_file));
  }
  return context;
}

Status check_validity_period(const HttpsContext& context) {
  const X509* certificate = SSL_CTX_get0_certificate(context.get());
  const int order = X509_cmp_timeframe(nullptr, X509_get0_notBefore(certificate),
                                       X509_get0_notAfter(certificate));
  if (order == 0) return {};
  return {StatusCode::kInvalidArgument,
          fmt::format("the HTTPS certificate {}", order > 0 ? "has expired" : "is not yet valid")};
}

Connection::Connection(Reactor& reactor, Descriptor socket, HttpsContext https)
    : socket_(std::move(socket)), https_(std::move(https)) {
  const int enabled = 1;
  setsockopt(socket_.get(), IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
  setsockopt(socket_.get(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kMaxUnsentBytes, sizeof(int));
  watch_.emplace(reactor, socket_.get(), watched_events_, Lane::kData,
                 [this](uint32_t events) { on_events(events); });
}

Connection::~Connection() {
  close_tls();
  SSL_free(tls_);
}

// A client may delay its FIN until its close_notify is answered, so TLS records are decrypted.
Connection::InputState Connection::read_ahead() {
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> bytes;  // NOLINT(*-member-init)
  while (read_ahead_input_.size() <= kMaxReadAheadBytes) {
    const Transfer transfer = tls_ != nullptr ? read_tls_record(bytes.data(), bytes.size())
                                              : read_tcp(bytes.data(), bytes.size());
    if (transfer.awaited_events != 0) return InputState::kOpen;
    if (transfer.byte_count == 0) return InputState::kClosed;
    read_ahead_input_.append(bytes.data(), transfer.byte_count);
  }
  return InputState::kOverflow;
}

size_t Connection::count_unconsumed_bytes() const {
  const bool has_partial_record = tls_ != nullptr && SSL_has_pending(tls_) == 1;
  return get_input().size() + read_ahead_input_.size() + (has_partial_record ? 1 : 0);
}

uint64_t Connection::count_received_bytes() const {
  return tls_ != nullptr ? BIO_number_read(SSL_get_rbio(tls_)) : received_tcp_bytes_;
}

void Connection::set_timeout(Duration timeout) {
  timeout_ = remaining_time_ = timeout;
  progress_bytes_ = 0;
}

void Connection::count_progress(size_t byte_count) {
  progress_bytes_ += byte_count;
  if (progress_bytes_ >= kProgressBytes) set_timeout(timeout_);
}

void Connection::count_tls_output() {
  // The read BIO is the socket's, which the write BIO buffers.
  const uint64_t total_bytes = BIO_number_written(SSL_get_rbio(tls_));
  count_progress(total_bytes - std::exchange(counted_tls_output_bytes_, total_bytes));
}

void Connection::check_timeout(TimePoint now) {
  if (waiter_ != nullptr && now >= deadline_) std::exchange(waiter_, nullptr)->complete(false);
}

// The watch stays armed between waits, which saves two system calls for each request.
void Connection::on_events(uint32_t events) {
  if (waiter_ != nullptr) return std::exchange(waiter_, nullptr)->complete(true);
  if ((events & (EPOLLERR | EPOLLHUP)) != 0) return watch_.reset();
  watch_->set_events(watched_events_ = 0);
}

Task<bool> Connection::wait_for_events(uint32_t events) {
  // I/O on a failed socket does not block.
  if (!watch_) co_return true;
  if (watched_events_ != events) watch_->set_events(watched_events_ = events);
  Completion<bool> readiness;
  waiter_ = &readiness;
  deadline_ = Reactor::get_time() + remaining_time_;
  const bool is_ready = co_await readiness;
  remaining_time_ = deadline_ - Reactor::get_time();
  co_return is_ready;
}

void Connection::prepare_buffer(uint64_t expected_bytes) {
  const std::string_view input = get_input();
  const size_t capacity = expected_bytes > kProgressBytes ? kLargeBufferBytes : kSmallBufferBytes;
  if (capacity > input_capacity_ ||
      (capacity < input_capacity_ && expected_bytes == 0 && input.size() <= kMaxHeaderBytes)) {
    auto buffer = std::make_unique_for_overwrite<char[]>(capacity);
    input.copy(buffer.get(), input.size());
    input_ = std::move(buffer);
    input_capacity_ = capacity;
  } else {
    std::memmove(input_.get(), input.data(), input.size());
  }
  input_start_ = 0;
  input_end_ = input.size();
}

void Connection::detect_tls() {
  char first_byte = 0;
  if (recv(socket_.get(), &first_byte, 1, MSG_PEEK) != 1) return;
  const HttpsContext https = std::move(https_);
  if (first_byte != kFirstTlsByte) return;
  tls_ = SSL_new(https.get());
  PICKET_CHECK(tls_ != nullptr);
  SSL_set_fd(tls_, socket_.get());
  BIO* socket_bio = SSL_get_wbio(tls_);
  BIO* buffer_bio = BIO_new(BIO_f_buffer());
  PICKET_CHECK(buffer_bio != nullptr && BIO_up_ref(socket_bio) == 1);
  SSL_set0_wbio(tls_, BIO_push(buffer_bio, socket_bio));
  SSL_set_accept_state(tls_);
}

Task<bool> Connection::wait_for_tls_handshake() {
  if (!https_) co_return false;
  const bool is_ready = co_await wait_for_events(EPOLLIN);
  if (is_ready) detect_tls();
  co_return is_encrypted();
}

Connection::Transfer Connection::finish_tls_call(int result, size_t byte_count) {
  if (result == 1) return {byte_count};
  const int error = SSL_get_error(tls_, result);
  ERR_clear_error();
  if (error == SSL_ERROR_WANT_READ) return {0, EPOLLIN};
  if (error == SSL_ERROR_WANT_WRITE) return {0, EPOLLOUT};
  has_tls_failed_ = error != SSL_ERROR_ZERO_RETURN;
  return {};
}

// Sends close_notify, without which a client cannot tell the end from a truncation.
void Connection::close_tls() {
  if (tls_ == nullptr || has_tls_failed_ || SSL_is_init_finished(tls_) != 1 ||
      (SSL_get_shutdown(tls_) & SSL_SENT_SHUTDOWN) != 0) {
    return;
  }
  ERR_clear_error();
  const int result = SSL_shutdown(tls_);
  if (result < 0) finish_tls_call(result, 0);
}

Connection::Transfer Connection::read_tcp(char* output, size_t size) {
  const ssize_t count = recv(socket_.get(), output, size, 0);
  if (count < 0) return {0, errno == EAGAIN ? uint32_t{EPOLLIN} : 0};
  received_tcp_bytes_ += count;
  return {static_cast<size_t>(count)};
}

Connection::Transfer Connection::read_tls_record(char* output, size_t size) {
  if (has_tls_failed_) return {};
  size_t count = 0;
  ERR_clear_error();
  const int result = SSL_read_ex(tls_, output, size, &count);
  return finish_tls_call(result, count);
}

Connection::Transfer Connection::read_socket() {
  if (has_tls_failed_) return {};
  if (https_) detect_tls();
  if (https_) return {0, errno == EAGAIN ? uint32_t{EPOLLIN} : 0};
  char* space = input_.get() + input_end_;
  const size_t size = input_capacity_ - input_end_;
  if (!read_ahead_input_.empty()) {
    const size_t count = read_ahead_input_.copy(space, size);
    read_ahead_input_.erase(0, count).shrink_to_fit();
    return {count};
  }
  if (tls_ == nullptr) return read_tcp(space, size);
  // Only a full record suggests that another has arrived.
  size_t total_bytes = 0;
  while (true) {
    const Transfer transfer = read_tls_record(space + total_bytes, size - total_bytes);
    if (transfer.byte_count == 0) return total_bytes == 0 ? transfer : Transfer{total_bytes};
    total_bytes += transfer.byte_count;
    if (transfer.byte_count < SSL3_RT_MAX_PLAIN_LENGTH || total_bytes == size) return {total_bytes};
  }
}

Connection::Transfer Connection::write_socket(std::string_view first, std::string_view second) {
  if (has_tls_failed_) return {};
  if (tls_ != nullptr) {
    const std::string_view bytes = first.empty() ? second : first;
    size_t count = 0;
    ERR_clear_error();
    const int result = SSL_write_ex(tls_, bytes.data(), bytes.size(), &count);
    return finish_tls_call(result, count);
  }
  std::array<iovec, 2> ranges{{{const_cast<char*>(first.data()), first.size()},
                               {const_cast<char*>(second.data()), second.size()}}};
  const msghdr message{.msg_iov = ranges.data(), .msg_iovlen = ranges.size()};
  const ssize_t count = sendmsg(socket_.get(), &message, MSG_NOSIGNAL);
  if (count >= 0) return {static_cast<size_t>(count)};
  return {0, errno == EAGAIN ? uint32_t{EPOLLOUT} : 0};
}

// Waiting before each read saves a read that would block, and lets other connections take turns.
Task<Connection::Reception> Connection::receive_bytes(uint64_t expected_bytes) {
  prepare_buffer(expected_bytes);
  const bool is_ready_now =
      !read_ahead_input_.empty() ||
      (tls_ != nullptr && (has_tls_failed_ || SSL_has_pending(tls_) == 1 ||
                           (SSL_get_shutdown(tls_) & SSL_RECEIVED_SHUTDOWN) != 0));
  Transfer transfer{0, is_ready_now ? 0 : uint32_t{EPOLLIN}};
  do {
    if (transfer.awaited_events != 0) {
      const bool is_ready = co_await wait_for_events(transfer.awaited_events);
      if (!is_ready) co_return Reception::kTimeout;
    }
    errno = 0;
    transfer = read_socket();
    if (transfer.awaited_events != 0 && remaining_time_ <= Duration::zero()) {
      co_return Reception::kTimeout;
    }
  } while (transfer.awaited_events != 0 && watch_);
  input_end_ += transfer.byte_count;
  count_progress(transfer.byte_count);
  co_return transfer.byte_count > 0 ? Reception::kData : Reception::kEnd;
}

Task<> Connection::send_bytes(std::string_view first, std::string_view second) {
  std::string record;
  if (tls_ != nullptr && first.size() + second.size() <= SSL3_RT_MAX_PLAIN_LENGTH) {
    first = record.append(first).append(std::exchange(second, {}));
  }
  const bool is_batched =
      tls_ != nullptr && first.size() + second.size() > SSL3_RT_MAX_PLAIN_LENGTH;
  if (is_batched) resize_tls_buffer(kTlsBatchBytes);
  while (!first.empty() || !second.empty()) {
    const Transfer transfer = write_socket(first, second);
    const size_t first_bytes = std::min(first.size(), transfer.byte_count);
    first.remove_prefix(first_bytes);
    second.remove_prefix(transfer.byte_count - first_bytes);
    tls_ != nullptr ? count_tls_output() : count_progress(transfer.byte_count);
    if (transfer.byte_count > 0) continue;
    co_await wait_for_output(transfer.awaited_events);
  }
  while (tls_ != nullptr && BIO_flush(SSL_get_wbio(tls_)) != 1) {
    const uint32_t events = BIO_should_retry(SSL_get_wbio(tls_)) ? uint32_t{EPOLLOUT} : 0;
    count_tls_output();
    co_await wait_for_output(events);
  }
  if (tls_ != nullptr) count_tls_output();
  if (is_batched) resize_tls_buffer(kIdleTlsBufferBytes);
}

// Resizing discards the content.
void Connection::resize_tls_buffer(long byte_count) {
  BIO* buffer = SSL_get_wbio(tls_);
  if (BIO_wpending(buffer) == 0) BIO_set_write_buffer_size(buffer, byte_count);
}

Task<> Connection::wait_for_output(uint32_t events) {
  if (events == 0 || !watch_) throw ConnectionLost("the client disconnected");
  const Duration initial_time = remaining_time_;
  const bool is_ready = co_await wait_for_events(events);
  if (!is_ready) throw ConnectionLost("the client did not read the response in time");
  blocked_time_ += initial_time - remaining_time_;
}

// The socket is writable once less than half of kMaxUnsentBytes is unsent.
Task<> Connection::wait_for_output_space() { return wait_for_output(EPOLLOUT); }

Task<> Connection::drain_input(Duration timeout) {
  close_tls();
  shutdown(socket_.get(), SHUT_WR);
  set_timeout(timeout);
  while (watch_ && remaining_time_ > Duration::zero()) {
    const bool is_ready = co_await wait_for_events(EPOLLIN);
    if (!is_ready) break;
    // With MSG_TRUNC, TCP discards the bytes.
    const ssize_t count = recv(socket_.get(), nullptr, INT_MAX, MSG_TRUNC);
    if (count == 0 || (count < 0 && errno != EAGAIN)) break;
  }
}

}  // namespace picket::gateway
