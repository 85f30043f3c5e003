#include "gateway/exchange.h"

#include <fmt/compile.h>

#include "gateway/xml.h"

namespace picket::gateway {
namespace {

// Smaller bodies are bounded by gateway_max_connections.
constexpr uint64_t kUnreservedBytes = uint64_t{64} << 10;
constexpr size_t kTypicalHeaderBytes = 400;

void append_header(std::string& headers, std::string_view name, std::string_view value) {
  if (!is_header_value(value)) return;
  headers.reserve(kTypicalHeaderBytes);
  headers.append(name).append(": ").append(value).append("\r\n");
}

}  // namespace

Exchange::Exchange(const Services& thread_services, Connection& connection)
    : services(thread_services),
      client(thread_services.client),
      connection_(connection),
      request_id_(fmt::format(FMT_COMPILE("{:015X}"), thread_services.runtime.get_random() >> 4)) {}

Exchange::~Exchange() {
  if (reserved_bytes_ > 0) services.shared.reserved_bytes -= reserved_bytes_;
}

void Exchange::reserve_memory(uint64_t byte_count) {
  if (byte_count <= std::max(reserved_bytes_, kUnreservedBytes)) return;
  SharedState& shared = services.shared;
  const uint64_t added_bytes = byte_count - reserved_bytes_;
  const uint64_t previous_total = shared.reserved_bytes.fetch_add(added_bytes);
  // A request that is alone is admitted whatever its size.
  if (previous_total > reserved_bytes_ &&
      previous_total + added_bytes > shared.settings.buffer_bytes) {
    shared.reserved_bytes -= added_bytes;
    throw_s3_error(kSlowDown, "the transfers in progress use all of gateway_buffer_bytes ({})",
                   shared.settings.buffer_bytes);
  }
  reserved_bytes_ = byte_count;
}

uint64_t Exchange::get_transfer_bytes(uint64_t size) const {
  const ClientSettings& settings = services.shared.client_settings;
  return std::min(size, (settings.chunk_parallelism + 2) * settings.chunk_bytes);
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
    if (to_lower_case(request.headers.get_value("expect")) == "100-continue") {
      const std::string_view interim_response = "HTTP/1.1 100 Continue\r\n\r\n";
      co_await connection_.send_bytes(interim_response, {});
    }
  }
  while (get_unread_bytes() > 0) {
    const std::string_view bytes = take_body_bytes();
    if (!bytes.empty() || get_unread_bytes() == 0) co_return bytes;
    const uint64_t expected_bytes = reserved_bytes_ > 0 ? get_unread_bytes() : 1;
    const Connection::Reception reception = co_await connection_.receive_bytes(expected_bytes);
    if (reception == Connection::Reception::kTimeout) {
      throw_s3_error(kRequestTimeout, "the body arrived at less than 64 KiB in {} ms",
                     services.shared.settings.transfer_timeout / std::chrono::milliseconds(1));
    }
    if (reception == Connection::Reception::kEnd) {
      throw_s3_error(kIncompleteBody, "the body is cut off after {} bytes", received_body_bytes);
    }
  }
  co_return std::string_view();
}

void Exchange::add_header(std::string_view name, std::string_view value) {
  append_header(headers_, name, value);
}

void Exchange::add_common_header(std::string_view name, std::string_view value) {
  append_header(common_headers_, name, value);
}

void Exchange::set_xml_body(std::string document) {
  // A write has taken effect by now, and must not be refused.
  if (request.method == "GET") reserve_memory(document.size());
  add_header("Content-Type", "application/xml");
  body_ = std::move(document);
}

void Exchange::set_error(const S3Error& error) {
  constexpr size_t kMaxMessageBytes = 4096;
  const std::string_view message = error.what();
  status = error.get_kind().status;
  headers_.clear();
  add_header("Content-Type", "application/xml");
  XmlWriter document("Error");
  document.add_element("Code", error.get_kind().code)
      .add_element("Message", message.size() <= kMaxMessageBytes ? message : error.get_kind().code)
      .add_element("RequestId", request_id_);
  body_ = document.finish_document();
}

Task<> Exchange::finish_response() {
  if (!has_started_response_) co_await start_response(body_.size(), body_);
}

Task<> Exchange::start_response(uint64_t content_length, std::string_view first_bytes) {
  has_started_response_ = true;
  // The next request can be found only behind a body that has arrived in full.
  if (get_unread_bytes() <= connection_.get_input().size()) {
    connection_.consume_input(get_unread_bytes());
  } else {
    request.keep_alive = false;
  }
  if (services.shared.is_draining) request.keep_alive = false;
  if (!request.keep_alive) add_header("Connection", "close");
  if (status != 204 && status != 304) {
    add_header("Content-Length", fmt::format_int(content_length).c_str());
  }
  const std::string header = fmt::format(
      FMT_COMPILE(
          "HTTP/1.1 {} {}\r\nServer: Picket\r\nDate: {}\r\nx-amz-request-id: {}\r\n{}{}\r\n"),
      status, get_reason_phrase(status), format_http_time(services.runtime.get_wall_time()),
      request_id_, common_headers_, headers_);
  if (request.method == "HEAD") first_bytes = {};
  sent_body_bytes += first_bytes.size();
  connection_.set_timeout(services.shared.settings.transfer_timeout);
  co_await connection_.send_bytes(header, first_bytes);
}

Task<> Exchange::send_bytes(std::string_view bytes) {
  sent_body_bytes += bytes.size();
  return connection_.send_bytes(bytes, {});
}

}  // namespace picket::gateway
