// Holds the bytes of an object that is not chunked until its download ends, because the nodes keep
// no replaced version. They stay in memory if the transfer budget has room. Otherwise they go to a
// spool file, and take memory only until it is written.
//
// A chunk from a hard disk that finds no read-ahead memory is spooled in the same way.
#pragma once

#include <string>

#include "gateway/server/exchange.h"
#include "gateway/transfer/spool_file.h"
#include "picket/client.h"

namespace picket::gateway {

// The tasks throw S3Error.
class DownloadBuffer {
 public:
  explicit DownloadBuffer(Exchange& exchange) : exchange_(exchange) {}

  // After a failure, the caller must release the bytes, wait, and read them again.
  bool try_reserve(uint64_t byte_count);
  // If the last try_reserve() failed, waits until the next one is sure to succeed.
  Task<> wait_for_memory();
  // Sends the response, whose `body` must have been reserved. May release `body`.
  Task<> send_response(Buffer& body);

  // Reads the next `byte_count` bytes of `reader`, which are one piece, and sends them through a
  // spool file. Returns how many it has sent.
  Task<uint64_t> relay_chunk(ObjectReader& reader, uint64_t byte_count, bool is_first);

 private:
  Task<> reserve_spool_memory(uint64_t byte_count);
  // Sends the next bytes of a response with `content_length`. May release `body`.
  Task<> send_bytes(uint64_t content_length, Buffer& body, bool uses_spool);
  // Returns false, and keeps `body`, if the spool file cannot be written.
  Task<bool> send_from_spool_file(uint64_t content_length, Buffer& body);

  Exchange& exchange_;
  SharedState& shared_ = exchange_.services.shared;
  // Downloads have shares of their own, so that they cannot keep out the bucket's uploads.
  const std::string account_ = exchange_.request.bucket + "/downloads";
  std::string spool_account_ = "/spooled";
  MemoryReservation reservation_{shared_.transfer_budget, account_};
  MemoryReservation spool_reservation_{shared_.transfer_budget, spool_account_};
  bool is_refused_ = false;
};

}  // namespace picket::gateway
