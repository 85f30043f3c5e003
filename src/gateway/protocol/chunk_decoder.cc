#include "gateway/protocol/chunk_decoder.h"

#include <charconv>

#include "gateway/protocol/s3_error.h"
#include "gateway/protocol/text.h"

namespace picket::gateway {

std::string_view ChunkDecoder::decode_bytes(std::string_view& input) {
  while (!input.empty() && state_ != State::kComplete) {
    if (state_ == State::kData) {
      const std::string_view data = input.substr(0, remaining_bytes_);
      input.remove_prefix(data.size());
      remaining_bytes_ -= data.size();
      if (remaining_bytes_ == 0) state_ = State::kDataEnd;
      return data;
    }
    const size_t line_end = input.find('\n');
    const std::string_view text = take_until(input, '\n');
    if (line_.size() + text.size() > kMaxLineBytes) {
      throw_s3_error(kInvalidRequest, "a line of the chunked body exceeds {} bytes", kMaxLineBytes);
    }
    line_ += text;
    if (line_end == std::string_view::npos) break;
    parse_line(line_);
    line_.clear();
  }
  return {};
}

void ChunkDecoder::parse_line(std::string_view line) {
  const bool has_carriage_return = line.ends_with('\r');
  if (has_carriage_return) line.remove_suffix(1);
  // minio-go ends a trailer with a bare line feed.
  if (!is_header_value(line) || (!has_carriage_return && state_ != State::kTrailer)) {
    throw_s3_error(kInvalidRequest, "the line {:?} of the chunked body is malformed", line);
  }
  if (state_ == State::kSize) return parse_size(line);
  if (state_ == State::kTrailer) return parse_trailer(line);
  if (!line.empty()) throw_s3_error(kInvalidRequest, "a chunk is longer than its stated size");
  state_ = State::kSize;
  if (on_chunk_end_) on_chunk_end_(extension_);
}

void ChunkDecoder::parse_size(std::string_view line) {
  const std::string_view digits = take_until(line, ';');
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), remaining_bytes_, 16);
  if (error != std::errc() || end != digits.end()) {
    throw_s3_error(kInvalidRequest, "the chunk size {:?} is not a hexadecimal number", digits);
  }
  extension_ = line;
  state_ = remaining_bytes_ == 0 ? State::kTrailer : State::kData;
  if (remaining_bytes_ == 0 && on_chunk_end_) on_chunk_end_(extension_);
}

void ChunkDecoder::parse_trailer(std::string_view line) {
  if (++trailer_line_count_ > kMaxTrailerLineCount) {
    throw_s3_error(kInvalidRequest, "the body has more than {} trailers", kMaxTrailerLineCount);
  }
  if (line.empty()) {
    state_ = State::kComplete;
    return;
  }
  const bool has_colon = line.find(':') != std::string_view::npos;
  const std::string_view name = take_until(line, ':');
  if (!has_colon || !is_header_name(name)) {
    throw_s3_error(kInvalidRequest, "the trailer {:?} is malformed", name);
  }
  trailers_.add_field(to_lower_case(name), std::string(trim_whitespace(line)));
}

}  // namespace picket::gateway
