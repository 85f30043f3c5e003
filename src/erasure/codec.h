// Reed-Solomon coding of one body, with ISA-L's Cauchy matrix, which is part of the disk format.
//
// E1: every result has been checked against a checksum that the codec did not compute, and stores
// its own (attach_checksum()). A call takes about a millisecond for the largest body, so an event
// loop makes it through run_codec_job(). A Codec is cheap to copy, and any thread may use it.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "base/runtime.h"
#include "erasure/fragment.h"
#include "picket/buffer.h"
#include "picket/result.h"

namespace picket {

class Codec {
 public:
  // The signature of ISA-L's ec_encode_data().
  using Kernel = void (*)(int size, int input_count, int output_count, unsigned char* tables,
                          unsigned char** inputs, unsigned char** outputs);

  // `code` must be valid. Only tests pass a `kernel`.
  explicit Codec(ErasureCode code);
  Codec(ErasureCode code, Kernel kernel) : code_(code), kernel_(kernel) {}

  // Returns all fragments of `body`, which is not empty. Fails with kCorruption unless a decode
  // from all parity fragments reproduces `body_checksum`. Data fragments share the body's memory.
  [[nodiscard]] Result<std::vector<Buffer>> encode_body(const Buffer& body,
                                                        uint64_t body_checksum) const;
  // `fragments` has one element for each index, which is empty if that fragment is absent. Fails
  // with kUnavailable if too few are present, and with kCorruption if the result does not have
  // `body_checksum`.
  [[nodiscard]] Result<Buffer> decode_body(std::span<const Buffer> fragments, uint32_t body_size,
                                           uint64_t body_checksum) const;
  // Returns one fragment of `body`. Fails with kCorruption unless it has `fragment_checksum`.
  [[nodiscard]] Result<Buffer> compute_fragment(const Buffer& body, uint32_t index,
                                                uint64_t fragment_checksum) const;
  // For a body whose row is unknown. Returns all fragments from those in `fragments`, which is as
  // for decode_body(). The caller must compare the result with the checksums that it knows.
  [[nodiscard]] Result<std::vector<Buffer>> restore_fragments(std::span<const Buffer> fragments,
                                                              size_t fragment_size) const;

 private:
  // Returns the concatenation of the data fragments, unverified.
  [[nodiscard]] Result<Buffer> decode_data(std::span<const Buffer> fragments,
                                           size_t fragment_size) const;
  [[nodiscard]] std::vector<Buffer> slice_body(const Buffer& body) const;
  [[nodiscard]] std::vector<Buffer> compute_parity(std::span<const Buffer> data,
                                                   uint32_t first_index, uint32_t count) const;
  // `coefficients` has one row for each output, and one column for each input.
  void multiply_fragments(std::span<unsigned char> coefficients, std::span<const Buffer> inputs,
                          std::span<unsigned char*> outputs) const;

  ErasureCode code_;
  Kernel kernel_;
};

// Runs `work` on another thread, and passes its result to `done` on the loop. `work` must own all
// that it uses.
template <class Work, class Done>
void run_codec_job(Runtime& runtime, Work work, Done done) {
  auto result = std::make_shared<std::optional<decltype(work())>>();
  runtime.run_in_background(
      Runtime::kUnorderedQueue, [result, work = std::move(work)] { result->emplace(work()); },
      [result, done = std::move(done)]() mutable { done(std::move(result->value())); });
}

}  // namespace picket
