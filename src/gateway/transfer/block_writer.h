// Collects an upload's bytes in blocks of whole chunks, which are digested and sent without a copy.
//
// Memory follows the bytes: a block's buffer grows fourfold when it is full, and is charged for as
// long as it exists. A slow upload would still hold a chunk for half a minute, so while memory is
// short it collects its block in a spool file, and takes memory only to store it.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "gateway/transfer/background_verifier.h"
#include "gateway/transfer/spool_file.h"
#include "gateway/transfer/storage.h"

namespace picket::gateway {

// The tasks throw S3Error.
class BlockWriter {
 public:
  // Writes the exchange's key, or a part of it.
  BlockWriter(Exchange& exchange, const StoreRequest& request, uint64_t max_size);

  Task<> add_bytes(std::string_view bytes);
  // Verifies the digests, and hands the last block to the library. Call it before commit().
  Task<PayloadDigests> finish_input(const FieldList& trailers);
  // Does not throw.
  Task<Result<WriteInfo>> commit(const WriteOptions& options);

 private:
  // It never reallocates, so another thread may read its bytes while more are appended.
  struct Storage {
    Storage(SharedState& shared, std::string account_name)
        : account(std::move(account_name)),
          reservation(shared.transfer_budget, account),
          spool_reservation(shared.spool_budget, account) {}

    std::string account;
    MemoryReservation reservation;
    MemoryReservation spool_reservation;
    std::unique_ptr<char[]> bytes;
    size_t capacity = 0;
    size_t size = 0;
  };

  [[nodiscard]] Buffer share_buffer() const {
    return {buffer_, {buffer_->bytes.get(), buffer_->size}};
  }
  [[nodiscard]] size_t get_block_size() const { return spool_.get_size() + buffer_->size; }
  [[nodiscard]] bool is_slow() const;
  [[nodiscard]] bool should_spool() const;

  void start_block(size_t chunk_count);
  // Returns null if the budget has no room.
  [[nodiscard]] std::shared_ptr<Storage> allocate_storage(size_t capacity, bool is_for_spool) const;
  // Makes room in the buffer, by growing it or by moving its bytes to the spool file.
  Task<> extend_buffer();
  // Returns false if the upload must stay in memory.
  Task<bool> spool_buffer();
  // Brings the whole block into the buffer, and digests it.
  Task<> complete_block();
  Task<> digest_new_bytes();
  Task<> write_block(bool is_empty = false);

  Exchange& exchange_;
  SharedState& shared_ = exchange_.services.shared;
  Runtime& runtime_ = exchange_.services.runtime;
  std::shared_ptr<ObjectWriter> writer_;  // Null for an object that one put() stores.
  uint64_t remaining_bytes_;              // An upper bound, from the start of the block.
  BackgroundVerifier verifier_;
  SpoolFile spool_;  // The start of the block, which `buffer_` continues.
  bool can_spool_ = true;
  std::shared_ptr<Storage> buffer_;
  size_t block_limit_ = 0;
  TimePoint block_start_time_;
  bool follows_fast_block_ = false;
  size_t digested_bytes_ = 0;  // Of the block.
};

}  // namespace picket::gateway
