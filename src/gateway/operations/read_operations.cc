// The calls that read an object. The headers, the conditions and every byte of a response come from
// one reader, and so from one version.
#include <algorithm>

#include "gateway/lifecycle/expiration_header.h"
#include "gateway/operations/native_metadata.h"
#include "gateway/operations/object_lookup.h"
#include "gateway/operations/operations.h"
#include "gateway/operations/replica_requests.h"
#include "gateway/transfer/download_buffer.h"
#include "gateway/transfer/read_window.h"
#include "gateway/transfer/storage.h"

namespace picket::gateway {
namespace {

constexpr int kMaxReadAttemptCount = 100;

bool is_partial(const ReadOptions& options) {
  return options.range || options.suffix_length || options.part_number;
}

ReadOptions make_read_options(const Request& request) {
  ReadOptions options = parse_range(request.headers.get_value("range"));
  options.part_number = find_part_number(request.query);
  return options;
}

// Adds the object's headers. Returns false if the response is 304 Not Modified.
bool describe_object(Exchange& exchange, const ObjectInfo& info, bool is_whole) {
  const FieldList& headers = exchange.request.headers;
  const Precondition precondition =
      evaluate_preconditions(headers, "", info, make_date_context(exchange));
  if (precondition == Precondition::kFailed) {
    throw_s3_error(kPreconditionFailed, "If-Match or If-Unmodified-Since does not hold");
  }
  exchange.add_header("ETag", get_etag(info));
  exchange.add_header("Last-Modified", format_http_time(info.modified_time));
  exchange.add_header("Accept-Ranges", "bytes");
  report_read_version(exchange, info.version_id);
  // A policy does not allow reading rules or tags.
  if (info.is_latest && !exchange.public_bucket_id && has_spare_header(info)) {
    add_expiration_header(exchange, info.modified_time, info.tags, info.size);
  }
  if (!info.tags.empty() && !exchange.public_bucket_id) {
    exchange.add_header("x-amz-tagging-count", fmt::to_string(info.tags.size()));
  }
  if (is_native_metadata_requested(exchange)) {
    add_native_metadata_headers(exchange, info);
    if (!exchange.public_bucket_id) add_possible_expiry_header(exchange);
  } else {
    add_metadata_headers(exchange, info);
  }
  if (precondition == Precondition::kNotModified) {
    exchange.status = 304;
    return false;
  }
  if (is_whole && headers.get_value("x-amz-checksum-mode") == "ENABLED") {
    add_checksum_headers(exchange, load_object_checksum(info));
  }
  return true;
}

// Times have a resolution of one second, so only an ETag proves that the object is the same.
// If-Range never applies to partNumber, which may be all that a presigned URL allows.
bool is_range_outdated(const Request& request, const ObjectInfo& info) {
  const std::optional<std::string_view> validator = request.headers.find_value("if-range");
  return validator && request.headers.contains("range") && !request.query.contains("partNumber") &&
         *validator != get_etag(info);
}

bool is_range_satisfiable(const ReadOptions& options, const ObjectInfo& info) {
  if (options.part_number) return *options.part_number <= std::max(info.part_count, 1U);
  if (options.range) return options.range->offset < info.size;
  return !options.suffix_length || std::min(*options.suffix_length, info.size) > 0;
}

[[noreturn]] void refuse_range(Exchange& exchange, const ReadOptions& options,
                               const ObjectInfo& info) {
  exchange.add_common_header("Content-Range", fmt::format("bytes */{}", info.size));
  if (options.part_number) {
    throw_s3_error(kInvalidPartNumber, "part {} is beyond the object's {} parts",
                   *options.part_number, std::max(info.part_count, 1U));
  }
  const std::string_view range = exchange.request.headers.get_value("range");
  exchange.error_elements.add_field("RangeRequested", std::string(range));
  exchange.error_elements.add_field("ActualObjectSize", fmt::to_string(info.size));
  throw_s3_error(kInvalidRange, "the range {:?} selects none of the object's {} bytes", range,
                 info.size);
}

// Reads the range of an object that is not chunked. A part of a body is copied, because a slice
// would keep the whole body in memory.
Task<Buffer> read_range(ObjectReader& reader) {
  Buffer piece = co_await read_piece(reader);
  if (piece.size() == reader.get_info().size) co_return piece;
  std::string bytes;
  bytes.reserve(reader.get_range().length);
  while (bytes.append(piece.view()).size() < reader.get_range().length) {
    piece = co_await read_piece(reader);
  }
  co_return Buffer::from_string(std::move(bytes));
}

// The header waits for the first bytes, so that a failure to read them gets an error response.
Task<> send_pieces(Exchange& exchange, ObjectReader& reader, DownloadBuffer& buffer) {
  ReadWindow window(reader, exchange.services.shared.read_ahead_budget, exchange.request.bucket);
  const uint64_t length = reader.get_range().length;
  exchange.take_blocked_time();
  for (uint64_t sent_bytes = 0; sent_bytes < length;) {
    if (!window.prepare_read()) {
      const uint64_t chunk_bytes =
          co_await buffer.relay_chunk(reader, window.get_byte_count(), sent_bytes == 0);
      sent_bytes += chunk_bytes;
      window.record_progress(chunk_bytes, exchange.take_blocked_time());
      continue;
    }
    // A slow client's next piece then goes straight to the kernel.
    if (sent_bytes > 0 && window.get_byte_count() == ReadWindow::kMinBytes) {
      co_await exchange.wait_for_output_space();
    }
    const Buffer piece = co_await read_piece(reader);
    for (size_t offset = 0; offset < piece.size(); offset += kSendStepBytes) {
      if (offset > 0) co_await yield_to_loop(exchange.services.runtime);
      const std::string_view bytes = piece.view().substr(offset, kSendStepBytes);
      co_await exchange.send_body_bytes(length, bytes);
      sent_bytes += bytes.size();
      window.record_progress(bytes.size(), exchange.take_blocked_time());
    }
  }
}

// Returns false, and leaves the response unchanged, if `buffer` has no memory for the body.
Task<bool> send_object(Exchange& exchange, ObjectReader& reader, const ReadOptions& options,
                       DownloadBuffer& buffer) {
  const Request& request = exchange.request;
  const ObjectInfo& info = reader.get_info();
  const ByteRange range = reader.get_range();
  const bool needs_buffer = request.method != "HEAD" && !is_chunked(info);
  if (!buffer.try_reserve(needs_buffer ? range.length : 0) &&
      evaluate_preconditions(request.headers, "", info, make_date_context(exchange)) ==
          Precondition::kHolds) {
    co_return false;
  }
  if (!describe_object(exchange, info, !is_partial(options))) co_return true;
  if (options.part_number && info.part_count > 0) {
    exchange.add_header("x-amz-mp-parts-count", fmt::to_string(info.part_count));
  }
  if (is_partial(options) && range.length > 0) {
    exchange.status = 206;
    exchange.add_header("Content-Range", fmt::format("bytes {}-{}/{}", range.offset,
                                                     range.offset + range.length - 1, info.size));
  }
  if (request.method == "HEAD" || range.length == 0) {
    if (request.headers.contains(kDigestHeader)) co_await add_digest_header(exchange, reader);
    co_await exchange.start_response(range.length, {});
  } else if (needs_buffer) {
    Buffer body = co_await read_range(reader);
    co_await buffer.send_response(body);
  } else {
    co_await send_pieces(exchange, reader, buffer);
  }
  co_return true;
}

// Returns false as send_object() does, and also if a second read finds a version for which the
// first read's decision does not hold.
Task<bool> try_send_object(Exchange& exchange, const ObjectTarget& target,
                           const ReadOptions& options, DownloadBuffer& buffer) {
  const Request& request = exchange.request;
  ReaderResult reader = co_await open_target(exchange, target, options);
  if (!reader.ok()) {
    // The range is invalid, but the conditions take precedence over it.
    const ObjectInfo info = co_await stat_target(exchange, target);
    if (!is_range_outdated(request, info)) {
      if (is_range_satisfiable(options, info)) co_return false;
      if (describe_object(exchange, info, false)) refuse_range(exchange, options, info);
      co_return true;
    }
  } else if (!is_range_outdated(request, (*reader)->get_info())) {
    co_return co_await send_object(exchange, **reader, options, buffer);
  }
  const ReadOptions whole_object;
  reader = co_await open_target(exchange, target, whole_object);
  if (!is_range_outdated(request, (*reader)->get_info())) co_return false;
  co_return co_await send_object(exchange, **reader, whole_object, buffer);
}

}  // namespace

Task<> get_object(Exchange& exchange) {
  const Request& request = exchange.request;
  const ObjectTarget target = ObjectTarget::from_request(request);
  const ReadOptions options = make_read_options(request);
  if (request.method == "HEAD" && !is_partial(options)) {
    const ObjectInfo info = co_await stat_target(exchange, target);
    if (describe_object(exchange, info, true)) co_await exchange.start_response(info.size, {});
    co_return;
  }
  DownloadBuffer buffer(exchange);
  for (int attempt = 0; attempt < kMaxReadAttemptCount; ++attempt) {
    const bool is_answered = co_await try_send_object(exchange, target, options, buffer);
    if (is_answered) co_return;
    co_await buffer.wait_for_memory();
  }
  throw_s3_error(kSlowDown, "the object was replaced during each of {} attempts to read the range",
                 kMaxReadAttemptCount);
}

Task<ObjectInfo> require_object(Exchange& exchange) {
  const ObjectTarget target = ObjectTarget::from_request(exchange.request);
  ObjectInfo info = co_await stat_target(exchange, target);
  co_return info;
}

}  // namespace picket::gateway
