#include "gateway/transfer/download_buffer.h"

#include <vector>

#include "base/checksum.h"
#include "client/objects/chunk_reader.h"
#include "gateway/transfer/storage.h"

namespace picket::gateway {

bool DownloadBuffer::try_reserve(uint64_t byte_count) {
  if (byte_count <= kUnreservedBytes) return spool_reservation_.try_resize(0);
  // The slow downloads of several buckets must leave room for the bytes that are being spooled.
  const uint64_t limit_bytes = shared_.settings.buffer_bytes / 8 * 7;
  const bool is_in_memory =
      shared_.transfer_budget.get_reserved_bytes() + byte_count <= limit_bytes &&
      reservation_.try_resize(byte_count);
  is_refused_ = !spool_reservation_.try_resize(is_in_memory ? 0 : byte_count);
  return !is_refused_;
}

Task<> DownloadBuffer::wait_for_memory() {
  if (std::exchange(is_refused_, false)) co_await reserve_spool_memory(kMaxBodyBytes);
}

Task<> DownloadBuffer::reserve_spool_memory(uint64_t byte_count) {
  const TimePoint start_time = exchange_.services.runtime.get_time();
  while (!spool_reservation_.try_resize(byte_count)) co_await exchange_.wait_for_memory(start_time);
}

Task<uint64_t> DownloadBuffer::relay_chunk(ObjectReader& reader, uint64_t byte_count,
                                           bool is_first) {
  spool_reservation_.try_resize(0);
  // New downloads must not keep out those that would be truncated.
  if (!is_first) spool_account_ = "/spooled-chunks";
  co_await reserve_spool_memory(byte_count);
  // A read that waits for its disk takes no memory. Otherwise an overload's downloads would wait
  // here, in no order, and nothing would refuse the new ones.
  spool_reservation_.try_resize(0);
  Buffer chunk = co_await read_piece(reader);
  if (!spool_reservation_.try_resize(chunk.size())) {
    // Other chunks have taken the memory meanwhile, so the second read keeps its reservation.
    chunk = {};
    unread_piece(reader);
    co_await reserve_spool_memory(byte_count);
    chunk = co_await read_piece(reader);
  }
  const uint64_t chunk_bytes = chunk.size();
  co_await send_bytes(reader.get_range().length, chunk, /*uses_spool=*/true);
  co_return chunk_bytes;
}

Task<> DownloadBuffer::send_response(Buffer& body) {
  return send_bytes(body.size(), body, spool_reservation_.get_byte_count() > 0);
}

Task<> DownloadBuffer::send_bytes(uint64_t content_length, Buffer& body, bool uses_spool) {
  if (uses_spool) {
    const bool is_sent = co_await send_from_spool_file(content_length, body);
    if (is_sent) co_return;
  }
  for (size_t offset = 0; offset < body.size(); offset += kSendStepBytes) {
    if (offset > 0) co_await yield_to_loop(exchange_.services.runtime);
    const std::string_view bytes = body.view().substr(offset, kSendStepBytes);
    co_await exchange_.send_body_bytes(content_length, bytes);
  }
  spool_reservation_.try_resize(0);
}

Task<bool> DownloadBuffer::send_from_spool_file(uint64_t content_length, Buffer& body) {
  constexpr size_t kBlockBytes = kUnreservedBytes;
  SpoolFile spool(exchange_.services.runtime, shared_.settings.spool_directory);
  const std::string_view bytes = body.view();
  Status status = co_await spool.append_bytes(bytes);
  shared_.count_spool_write(status, bytes.size());
  if (!status.ok()) co_return false;
  const size_t length = bytes.size();
  std::vector<uint64_t> checksums;
  for (size_t offset = 0; offset < length; offset += kBlockBytes) {
    checksums.push_back(compute_checksum(bytes.substr(offset, kBlockBytes)));
  }
  body = {};
  spool_reservation_.try_resize(0);
  std::string block;
  for (size_t offset = 0; offset < length; offset += kBlockBytes) {
    block.resize(std::min(kBlockBytes, length - offset));
    status = co_await spool.read_block(offset, checksums[offset / kBlockBytes], block);
    if (!status.ok()) {
      ++shared_.spool_failure_count;
      throw_s3_error(kServiceUnavailable, "the gateway has lost a part of the download: {}",
                     status.message());
    }
    co_await exchange_.send_body_bytes(content_length, block);
  }
  co_return true;
}

}  // namespace picket::gateway
