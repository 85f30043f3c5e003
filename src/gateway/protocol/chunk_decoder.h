// Decodes HTTP's chunked transfer coding, and `aws-chunked`, which has the same grammar and may be
// nested inside it.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "gateway/protocol/request.h"

namespace picket::gateway {

class ChunkDecoder {
 public:
  static constexpr size_t kMaxLineBytes = 512;
  static constexpr size_t kMaxTrailerLineCount = 8;

  // Runs after all data of a chunk has been returned, and for the last, empty chunk. `extension` is
  // the text after the size and its semicolon.
  using ChunkCallback = std::function<void(std::string_view extension)>;

  explicit ChunkDecoder(ChunkCallback on_chunk_end = {}) : on_chunk_end_(std::move(on_chunk_end)) {}

  // Consumes a prefix of `input`, and returns the data in it. The result is empty only if all input
  // is consumed or the body is complete. Throws S3Error.
  std::string_view decode_bytes(std::string_view& input);

  // The last chunk has been read; trailers may follow.
  [[nodiscard]] bool has_all_data() const { return state_ >= State::kTrailer; }
  [[nodiscard]] bool is_complete() const { return state_ == State::kComplete; }
  [[nodiscard]] bool has_partial_line() const { return !line_.empty(); }
  [[nodiscard]] const FieldList& get_trailers() const { return trailers_; }

  // Reads on after the empty line, which some clients also send between trailers.
  void resume_trailers() { state_ = State::kTrailer; }

 private:
  enum class State : uint8_t { kSize, kData, kDataEnd, kTrailer, kComplete };

  void parse_line(std::string_view line);
  void parse_size(std::string_view line);
  void parse_trailer(std::string_view line);

  ChunkCallback on_chunk_end_;
  State state_ = State::kSize;
  uint64_t remaining_bytes_ = 0;
  size_t trailer_line_count_ = 0;
  std::string line_;
  std::string extension_;
  FieldList trailers_;
};

}  // namespace picket::gateway
