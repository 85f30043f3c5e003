#include "gateway/transfer/block_writer.h"

#include <algorithm>

namespace picket::gateway {
namespace {

using namespace std::chrono_literals;

constexpr size_t kGrowthFactor = 4;
constexpr size_t kSpoolBufferBytes = size_t{32} << 10;
// Other uploads' digests take turns with those of a block that was spooled.
constexpr size_t kMaxDigestStepBytes = size_t{256} << 10;
// An upload is slow if its block arrives at less than 4 MB/s after this time.
constexpr Duration kSlowStartTime = 100ms;
constexpr Duration kSlowTimePerByte = 250ns;

}  // namespace

BlockWriter::BlockWriter(Exchange& exchange, const StoreRequest& request, uint64_t max_size)
    : exchange_(exchange),
      remaining_bytes_(max_size),
      verifier_(runtime_, exchange.services.admission, request.expected),
      spool_(runtime_, shared_.settings.spool_directory) {
  const std::string& bucket = exchange.request.bucket;
  const std::string& key = exchange.request.key;
  if (request.part_number != 0) {
    writer_ =
        exchange.client.open_part_writer({bucket, key, request.upload_id}, request.part_number);
  } else if (max_size > shared_.client_settings.chunk_bytes) {
    writer_ = exchange.client.open_writer(bucket, key);
  }
  // The writer of an object would keep one chunk until more bytes show that the object is chunked.
  start_block(request.part_number == 0 ? 2 : 1);
}

void BlockWriter::start_block(size_t chunk_count) {
  block_limit_ = std::min(remaining_bytes_, chunk_count * shared_.client_settings.chunk_bytes);
  block_start_time_ = runtime_.get_time();
  digested_bytes_ = 0;
  buffer_ = allocate_storage(std::min(block_limit_, kUnreservedBytes), false);
}

bool BlockWriter::is_slow() const {
  return runtime_.get_time() - block_start_time_ >
         kSlowStartTime + static_cast<int64_t>(get_block_size()) * kSlowTimePerByte;
}

bool BlockWriter::should_spool() const {
  return can_spool_ && is_slow() &&
         shared_.transfer_budget.get_reserved_bytes() > shared_.get_spool_threshold_bytes();
}

// Spooled blocks have an account of their own, so that the uploads that hold the bucket's share
// cannot keep them out.
std::shared_ptr<BlockWriter::Storage> BlockWriter::allocate_storage(size_t capacity,
                                                                    bool is_for_spool) const {
  auto storage = std::make_shared<Storage>(
      shared_, exchange_.request.bucket + (is_for_spool ? "/spooled" : ""));
  if (capacity > kUnreservedBytes &&
      ((is_for_spool && !storage->spool_reservation.try_resize(capacity)) ||
       !storage->reservation.try_resize(capacity))) {
    return nullptr;
  }
  storage->bytes = std::make_unique_for_overwrite<char[]>(storage->capacity = capacity);
  return storage;
}

Task<> BlockWriter::add_bytes(std::string_view bytes) {
  while (!bytes.empty()) {
    if (get_block_size() == block_limit_) {
      throw_s3_error(kIncompleteBody, "the body exceeds its stated size");
    }
    if (buffer_->size == buffer_->capacity) co_await extend_buffer();
    const size_t step_bytes =
        bytes.copy(buffer_->bytes.get() + buffer_->size,
                   std::min(buffer_->capacity - buffer_->size, block_limit_ - get_block_size()));
    buffer_->size += step_bytes;
    bytes.remove_prefix(step_bytes);
    if (get_block_size() == block_limit_ && block_limit_ < remaining_bytes_) {
      follows_fast_block_ = !is_slow();
      co_await complete_block();
      co_await write_block();
      remaining_bytes_ -= block_limit_;
      start_block(1);
    } else if (spool_.get_size() == 0 &&
               buffer_->size - digested_bytes_ >= BackgroundVerifier::kMinJobBytes) {
      co_await digest_new_bytes();
    }
  }
  const bool is_reserved = buffer_->capacity > kUnreservedBytes;
  exchange_.set_large_input_buffer((is_reserved || follows_fast_block_) && !is_slow());
  if (is_reserved && get_block_size() < block_limit_ && should_spool()) co_await spool_buffer();
  // An empty write renews the writer's reservation, which could expire before the block is full.
  if (writer_ && is_slow()) co_await write_block(/*is_empty=*/true);
}

Task<> BlockWriter::extend_buffer() {
  const size_t capacity =
      follows_fast_block_ ? block_limit_ : std::min(block_limit_, kGrowthFactor * buffer_->size);
  for (const TimePoint start_time = runtime_.get_time();;) {
    if (spool_.get_size() == 0 && !should_spool()) {
      if (const std::shared_ptr<Storage> storage = allocate_storage(capacity, false)) {
        storage->size = share_buffer().view().copy(storage->bytes.get(), capacity);
        buffer_ = storage;
        co_return;
      }
    }
    if (can_spool_ && (spool_.get_size() > 0 || is_slow())) {
      const bool is_spooled = co_await spool_buffer();
      if (is_spooled) co_return;
    } else {
      co_await exchange_.wait_for_memory(start_time);
    }
  }
}

Task<bool> BlockWriter::spool_buffer() {
  const Buffer bytes = share_buffer();
  const Status status = co_await spool_.append_bytes(bytes.view());
  shared_.count_spool_write(status, bytes.size());
  if (status.ok()) {
    buffer_ = allocate_storage(kSpoolBufferBytes, false);
    co_return true;
  }
  if (spool_.get_size() > 0) {
    throw_s3_error(kSlowDown, "the gateway cannot write to its gateway_spool_directory");
  }
  co_return can_spool_ = false;
}

Task<> BlockWriter::complete_block() {
  if (const size_t spooled_bytes = spool_.get_size(); spooled_bytes > 0) {
    const TimePoint start_time = runtime_.get_time();
    std::shared_ptr<Storage> storage;
    while (!(storage = allocate_storage(get_block_size(), true))) {
      co_await exchange_.wait_for_memory(start_time);
    }
    const Status status = co_await spool_.take_bytes(storage->bytes.get());
    if (!status.ok()) {
      ++shared_.spool_failure_count;
      throw_s3_error(kServiceUnavailable, "the gateway has lost a part of the upload: {}",
                     status.message());
    }
    share_buffer().view().copy(storage->bytes.get() + spooled_bytes, buffer_->size);
    storage->size = storage->capacity;
    buffer_ = storage;
  }
  co_await digest_new_bytes();
}

Task<> BlockWriter::digest_new_bytes() {
  while (digested_bytes_ < buffer_->size) {
    const Buffer bytes = share_buffer().slice(digested_bytes_, kMaxDigestStepBytes);
    digested_bytes_ += bytes.size();
    co_await verifier_.add_bytes(bytes);
  }
}

Task<> BlockWriter::write_block(bool is_empty) {
  Completion<Status> write;
  writer_->write(is_empty ? Buffer() : share_buffer(), write.get_callback());
  const Status status = co_await write;
  check_status(status, kNoSuchUpload);
}

Task<PayloadDigests> BlockWriter::finish_input(const FieldList& trailers) {
  co_await complete_block();
  PayloadDigests digests = co_await verifier_.verify_payload(trailers);
  if (writer_) co_await write_block();
  co_return digests;
}

Task<Result<WriteInfo>> BlockWriter::commit(const WriteOptions& options) {
  Completion<Result<WriteInfo>> write;
  if (writer_) {
    writer_->commit(options, write.get_callback());
  } else {
    exchange_.client.put(exchange_.request.bucket, exchange_.request.key, share_buffer(), options,
                         write.get_callback());
  }
  Result<WriteInfo> version = co_await write;
  co_return version;
}

}  // namespace picket::gateway
