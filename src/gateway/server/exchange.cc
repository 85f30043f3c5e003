#include "gateway/server/exchange.h"

#include <fmt/compile.h>

#include "base/check.h"
#include "base/log.h"
#include "gateway/protocol/xml.h"

namespace picket::gateway {
namespace {

constexpr size_t kTypicalHeaderBytes = 400;
constexpr Duration kMinMemoryPollInterval = std::chrono::milliseconds(5);
constexpr Duration kMaxMemoryPollInterval = std::chrono::milliseconds(200);

void append_header(std::string& headers, std::string_view name, std::string_view value) {
  if (!is_header_value(value)) return;
  headers.reserve(kTypicalHeaderBytes);
  headers.append(name).append(": ").append(value).append("\r\n");
}

bool expects_continue(const Request& request) {
  return to_lower_case(request.headers.get_value("expect")) == "100-continue";
}

}  // namespace

void SharedState::count_spool_write(const Status& status, uint64_t byte_count) {
  if (status.ok()) {
    spooled_bytes += byte_count;
  } else if (spool_failure_count++ == 0) {
    log(LogLevel::kWarning, "gateway_spool_directory is unusable: {}", status.message());
  }
}

Exchange::Exchange(const Services& thread_services, Connection& connection,
                   std::string_view remote_address)
    : services(thread_services),
      client(thread_services.client),
      connection_(connection),
      remote_address_(remote_address),
      request_id_(fmt::format(FMT_COMPILE("{:015X}"), thread_services.runtime.get_random() >> 4)),
      reservation_(thread_services.shared.transfer_budget, request.bucket) {}

void Exchange::reserve_memory(uint64_t byte_count) {
  if (byte_count <= std::max(reservation_.get_byte_count(), kUnreservedBytes)) return;
  if (!reservation_.try_resize(byte_count)) refuse_for_memory();
}

void Exchange::refuse_for_memory() const {
  throw_s3_error(kSlowDown, "the bucket's transfers use its share of gateway_buffer_bytes ({})",
                 services.shared.settings.buffer_bytes);
}

Task<> Exchange::wait_for_memory(TimePoint start_time) const {
  const Duration wait_time = services.runtime.get_time() - start_time;
  if (wait_time > services.shared.settings.transfer_timeout) refuse_for_memory();
  const Duration interval =
      std::clamp(wait_time / 4, kMinMemoryPollInterval, kMaxMemoryPollInterval);
  co_await sleep_for(services.runtime, interval);
}

uint64_t Exchange::get_unread_bytes() const {
  if (request.is_chunked) return chunk_decoder_ && chunk_decoder_->is_complete() ? 0 : UINT64_MAX;
  return request.content_length.value_or(0) - received_body_bytes;
}

std::string_view Exchange::take_body_bytes() {
  std::string_view input = connection_.get_input();
  std::string_view bytes;
  if (chunk_decoder_) {
    bytes = chunk_decoder_->decode_bytes(input);
  } else {
    bytes = input.substr(0, get_unread_bytes());
    input.remove_prefix(bytes.size());
  }
  connection_.consume_input(connection_.get_input().size() - input.size());
  received_body_bytes += bytes.size();
  return bytes;
}

Task<std::string_view> Exchange::read_body_bytes() {
  if (!std::exchange(has_started_body_, true)) {
    if (request.is_chunked) chunk_decoder_.emplace();
    if (expects_continue(request)) {
      const std::string_view interim_response = "HTTP/1.1 100 Continue\r\n\r\n";
      co_await connection_.send_bytes(interim_response, {});
    }
  }
  while (get_unread_bytes() > 0) {
    const std::string_view bytes = take_body_bytes();
    if (!bytes.empty()) co_return bytes;
    if (get_unread_bytes() == 0) break;
    const uint64_t expected_bytes = has_large_input_buffer_ ? get_unread_bytes() : 0;
    const Connection::Reception reception = co_await connection_.receive_bytes(expected_bytes);
    if (reception == Connection::Reception::kTimeout) {
      throw_s3_error(kRequestTimeout, "the body arrived at less than 64 KiB in {} ms",
                     services.shared.settings.transfer_timeout / std::chrono::milliseconds(1));
    }
    if (reception == Connection::Reception::kEnd) {
      throw_s3_error(kIncompleteBody, "the body is cut off after {} bytes", received_body_bytes);
    }
  }
  co_await wait_for_pipelined_requests();
  co_return std::string_view();
}

Task<> Exchange::wait_for_pipelined_requests() {
  // It exceeds TCP's minimum retransmission timeout.
  constexpr Duration kIdleTime = std::chrono::milliseconds(250);
  if (std::exchange(has_read_pipelined_requests_, true)) co_return;
  const TimePoint deadline =
      services.runtime.get_time() + services.shared.settings.transfer_timeout;
  Connection::InputState state = connection_.read_ahead();
  if (connection_.count_unconsumed_bytes() == 0) {
    connection_.idle_input_offset = connection_.count_received_bytes();
  }
  while (state == Connection::InputState::kOpen &&
         connection_.idle_input_offset != connection_.count_received_bytes()) {
    if (services.runtime.get_time() > deadline) {
      throw_s3_error(kRequestTimeout, "requests kept arriving behind this write for {} ms",
                     services.shared.settings.transfer_timeout / std::chrono::milliseconds(1));
    }
    const uint64_t offset = connection_.count_received_bytes();
    co_await sleep_for(services.runtime, kIdleTime);
    state = connection_.read_ahead();
    if (connection_.count_received_bytes() == offset) connection_.idle_input_offset = offset;
  }
  if (state != Connection::InputState::kOverflow) co_return;
  throw_s3_error(kInvalidRequest,
                 "more than {} bytes are pipelined behind this write; wait for its response first",
                 Connection::kMaxReadAheadBytes);
}

bool Exchange::may_client_have_closed() const {
  // Less than this cannot have filled the receive window while the gateway was stalled.
  constexpr uint64_t kMaxNewInputBytes = uint64_t{16} << 10;
  const Connection::InputState state = connection_.read_ahead();
  if (!has_read_pipelined_requests_) return state == Connection::InputState::kClosed;
  return state != Connection::InputState::kOpen ||
         connection_.count_received_bytes() - connection_.idle_input_offset > kMaxNewInputBytes;
}

WriteOptions Exchange::make_write_options() const {
  const auto is_cancelled = [this] {
    return get_wall_time() > last_commit_time || is_key_withdrawn() || may_client_have_closed();
  };
  if (!access_key) return {.is_cancelled = is_cancelled};
  return {.is_cancelled = services.cache.make_authorization_check(*access_key, is_cancelled)};
}

bool Exchange::is_key_withdrawn() const {
  return access_key &&
         (!services.cache.has_key(*access_key) || access_key->is_expired(get_wall_time()));
}

void Exchange::require_valid_key() const {
  if (!is_key_withdrawn()) return;
  services.cache.refuse_suspended_key(access_key->get_id());
  throw_s3_error(kAccessDenied, "access key {} was revoked or expired during the request",
                 access_key->get_id());
}

void Exchange::require_connected_client() const {
  require_valid_key();
  if (!may_client_have_closed()) return;
  throw_s3_error(kRequestTimeout, "the client closed its output before the write was committed");
}

Task<> Exchange::finish_deferred_check() {
  const std::optional<DeferredCheck> check = std::exchange(deferred_check, std::nullopt);
  if (!check || check->has_succeeded()) co_return;
  const bool has_succeeded = co_await check->finish();
  if (has_succeeded) co_return;
  access_key.reset();
  public_bucket_id.reset();
  error_elements = {};
  status = 200;
  for (std::string* text : {&headers_, &common_headers_, &body_, &version_id}) text->clear();
  throw DeferredCheckFailure();
}

void Exchange::add_header(std::string_view name, std::string_view value) {
  append_header(headers_, name, value);
}

void Exchange::add_common_header(std::string_view name, std::string_view value) {
  append_header(common_headers_, name, value);
}

void Exchange::set_body(std::string_view content_type, std::string body) {
  // A write has taken effect by now, and must not be refused.
  if (request.method == "GET") reserve_memory(body.size());
  add_header("Content-Type", content_type);
  body_ = std::move(body);
}

void Exchange::set_error(const S3Error& error) {
  constexpr size_t kMaxMessageBytes = 4096;
  const std::string_view message = error.what();
  status = error.get_kind().status;
  error_code_ = error.get_kind().code;
  headers_.clear();
  add_header("Content-Type", "application/xml");
  XmlWriter document("Error");
  document.add_element("Code", error.get_kind().code)
      .add_element("Message", message.size() <= kMaxMessageBytes ? message : error.get_kind().code)
      .add_element("RequestId", request_id_);
  for (const auto& [name, value] : error_elements) document.add_element(name, value);
  // minio-go, which mc uses, decodes any body of a copy's status 200 as its result, and `mc mv`
  // then deletes the source. A LastModified that is not a timestamp makes that decoding fail.
  if (state_ == State::kKeepingAlive) document.add_element("LastModified", error_code_);
  body_ = document.finish_document();
}

AccessRecord Exchange::make_access_record() const {
  std::string_view copy_source = request.headers.get_value("x-amz-copy-source");
  return {.time = services.runtime.get_wall_time(),
          .request_id = request_id_,
          .remote_address = remote_address_,
          .forwarded_for = request.headers.get_value("x-forwarded-for"),
          .user_agent = request.headers.get_value("user-agent"),
          .access_key = access_key ? access_key->get_id() : std::string_view(),
          .method = request.method,
          .bucket = request.bucket,
          .key = request.key,
          .version_id = version_id.empty() ? request.query.get_value("versionId") : version_id,
          .added_marker_id = added_marker_id,
          .prefix = request.query.get_value("prefix"),
          .copy_source = take_until(copy_source, '?'),
          .error = error_code_,
          .status = status,
          .received_bytes = received_body_bytes,
          .sent_bytes = sent_body_bytes};
}

Task<> Exchange::finish_response() {
  if (state_ == State::kNotStarted) {
    co_await start_response(body_.size(), body_);
  } else if (state_ == State::kKeepingAlive) {
    const std::string_view root_element = std::string_view(body_).substr(kXmlDeclaration.size());
    const std::string_view no_bytes;
    co_await send_chunk(root_element);
    co_await send_chunk(no_bytes);
  }
}

void Exchange::start_keep_alive(int first_interval_count) {
  keep_alive_task_.emplace(send_keep_alive_bytes(first_interval_count));
}

Task<> Exchange::stop_keep_alive() {
  is_keep_alive_stopped_ = true;
  if (keep_alive_wait_ != nullptr) keep_alive_wait_->complete(false);
  if (!keep_alive_task_) co_return;
  Task<>& task = *keep_alive_task_;
  co_await task;
}

Task<> Exchange::send_keep_alive_bytes(int first_interval_count) {
  const std::string_view space = " ";
  for (int interval_count = first_interval_count; !is_keep_alive_stopped_; interval_count = 1) {
    Completion<bool> wait;
    const TimerId timer =
        services.runtime.start_timer(interval_count * services.shared.settings.keep_alive_interval,
                                     [&wait] { wait.complete(true); });
    keep_alive_wait_ = &wait;
    const bool is_due = co_await wait;
    keep_alive_wait_ = nullptr;
    if (!is_due) co_return services.runtime.cancel_timer(timer);
    if (std::exchange(state_, State::kKeepingAlive) == State::kNotStarted) {
      add_header("Content-Type", "application/xml");
      const std::string header = format_header(std::nullopt);
      co_await connection_.send_bytes(header, {});
      co_await send_chunk(kXmlDeclaration);
    } else {
      co_await send_chunk(space);
    }
  }
}

Task<> Exchange::send_chunk(std::string_view bytes) {
  sent_body_bytes += bytes.size();
  // HTTP/1.0 has no chunks, and its body ends with the connection.
  const std::string chunk =
      request.is_http_1_0 ? std::string(bytes) : fmt::format("{:x}\r\n{}\r\n", bytes.size(), bytes);
  connection_.set_timeout(services.shared.settings.transfer_timeout);
  co_await connection_.send_bytes(chunk, {});
}

std::string Exchange::format_header(std::optional<uint64_t> content_length) {
  PICKET_CHECK(!deferred_check);
  // The next request can be found only behind a body that has arrived in full.
  if (get_unread_bytes() <= connection_.get_input().size()) {
    connection_.consume_input(get_unread_bytes());
  } else {
    request.keep_alive = false;
  }
  // Otherwise botocore 1.29 reports this status for the connection's next put.
  if (!has_started_body_ && expects_continue(request)) request.keep_alive = false;
  if (services.shared.is_draining) request.keep_alive = false;
  if (!request.keep_alive) add_header("Connection", "close");
  if (content_length && status != 204 && status != 304) {
    add_header("Content-Length", fmt::format_int(*content_length).c_str());
  }
  if (!content_length && !request.is_http_1_0) add_header("Transfer-Encoding", "chunked");
  return fmt::format(
      FMT_COMPILE(
          "HTTP/1.1 {} {}\r\nServer: Picket\r\nDate: {}\r\nx-amz-request-id: {}\r\n{}{}\r\n"),
      status, get_reason_phrase(status), format_http_time(services.runtime.get_wall_time()),
      request_id_, common_headers_, headers_);
}

Task<> Exchange::start_response(uint64_t content_length, std::string_view first_bytes) {
  if (deferred_check) co_await finish_deferred_check();
  state_ = State::kSendingBody;
  const std::string header = format_header(content_length);
  if (request.method == "HEAD") first_bytes = {};
  sent_body_bytes += first_bytes.size();
  connection_.set_timeout(services.shared.settings.transfer_timeout);
  co_await connection_.send_bytes(header, first_bytes);
}

Task<> Exchange::send_body_bytes(uint64_t content_length, std::string_view bytes) {
  if (state_ == State::kNotStarted) return start_response(content_length, bytes);
  sent_body_bytes += bytes.size();
  return connection_.send_bytes(bytes, {});
}

}  // namespace picket::gateway
