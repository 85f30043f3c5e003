// The payload of a request, with aws-chunked framing removed and its signatures verified.
#pragma once

#include <optional>
#include <string>

#include "gateway/protocol/checksums.h"
#include "gateway/protocol/xml.h"
#include "gateway/server/exchange.h"

namespace picket::gateway {

// The bytes of an object that is to be stored.
class ByteSource {
 public:
  virtual ~ByteSource() = default;
  // Returns the next bytes, which are valid until the next call, or nothing at the end. The bytes
  // are not known to be authentic before the end has been reported; otherwise it throws S3Error.
  virtual Task<std::string_view> read_bytes() = 0;
  // An upper bound, or UINT64_MAX.
  [[nodiscard]] virtual uint64_t get_max_size() const = 0;
  // Valid at the end.
  [[nodiscard]] virtual FieldList get_trailers() const { return {}; }
};

class Payload final : public ByteSource {
 public:
  explicit Payload(Exchange& exchange);

  Task<std::string_view> read_bytes() override;
  [[nodiscard]] uint64_t get_max_size() const override { return size_.value_or(UINT64_MAX); }
  [[nodiscard]] FieldList get_trailers() const override;

 private:
  void verify_chunk(std::string_view extension);
  void verify_end();

  Exchange& exchange_;
  std::optional<uint64_t> size_;
  uint64_t read_byte_count_ = 0;
  std::optional<ChunkDecoder> decoder_;
  std::string_view undecoded_;
  bool has_signed_chunks_ = false;
  bool has_signed_trailers_ = false;
  std::optional<Digest> sha256_;  // Of the current chunk, or of the whole body.
  std::optional<std::string> expected_sha256_;
};

// Reads and verifies a whole payload of at most `max_bytes`.
Task<std::string> read_document(Exchange& exchange, const ExpectedDigests& expected,
                                size_t max_bytes);

}  // namespace picket::gateway
