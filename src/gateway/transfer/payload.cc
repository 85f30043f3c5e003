#include "gateway/transfer/payload.h"

namespace picket::gateway {

Payload::Payload(Exchange& exchange) : exchange_(exchange) {
  const Request& request = exchange.request;
  const std::string_view mode =
      request.headers.find_value("x-amz-content-sha256").value_or(kUnsignedPayload);
  has_signed_trailers_ = mode == "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER";
  has_signed_chunks_ = has_signed_trailers_ || mode == "STREAMING-AWS4-HMAC-SHA256-PAYLOAD";
  if (has_signed_chunks_ && !exchange.chunk_verifier) {
    throw_s3_error(kInvalidRequest, "signed chunks need a signature of version 4");
  }
  if (has_signed_chunks_ || mode == "STREAMING-UNSIGNED-PAYLOAD-TRAILER") {
    decoder_.emplace([this](std::string_view extension) { verify_chunk(extension); });
    size_ = request.headers.find_number("x-amz-decoded-content-length");
  } else {
    // Tools repeat a stored `aws-chunked` in Content-Encoding with a plain body. These headers show
    // that the body is framed, and the framing must not be stored as content.
    const auto decoded_size = request.headers.find_number("x-amz-decoded-content-length");
    if (request.headers.get_value("content-encoding").find("aws-chunked") != std::string::npos &&
        (request.headers.contains("x-amz-trailer") ||
         (decoded_size && decoded_size != request.content_length))) {
      throw_s3_error(kInvalidRequest, "aws-chunked needs a STREAMING- x-amz-content-sha256");
    }
    if (!request.is_chunked) size_ = request.content_length.value_or(0);
    if (mode == kUnsignedPayload) return;
    expected_sha256_ = decode_hex(mode);
    if (!expected_sha256_ || expected_sha256_->size() != get_digest_size(Algorithm::kSha256)) {
      throw_s3_error(kInvalidArgument, "x-amz-content-sha256 {:?} is not supported", mode);
    }
  }
  if (has_signed_chunks_ || expected_sha256_) sha256_.emplace(Algorithm::kSha256);
}

Task<std::string_view> Payload::read_bytes() {
  std::string_view bytes;
  while (bytes.empty()) {
    if (undecoded_.empty()) undecoded_ = co_await exchange_.read_body_bytes();
    if (undecoded_.empty()) {
      verify_end();
      co_return bytes;
    }
    if (decoder_ && decoder_->is_complete()) decoder_->resume_trailers();
    bytes = decoder_ ? decoder_->decode_bytes(undecoded_) : std::exchange(undecoded_, {});
  }
  read_byte_count_ += bytes.size();
  if (read_byte_count_ > get_max_size()) {
    throw_s3_error(kIncompleteBody, "the body exceeds x-amz-decoded-content-length ({})", *size_);
  }
  if (sha256_) sha256_->add_bytes(bytes);
  co_return bytes;
}

FieldList Payload::get_trailers() const {
  return decoder_ ? decoder_->get_trailers() : FieldList();
}

void Payload::verify_chunk(std::string_view extension) {
  if (!has_signed_chunks_) return;
  take_until(extension, '=');  // "chunk-signature"
  exchange_.chunk_verifier->verify_chunk(sha256_->finish_digest(), extension);
}

void Payload::verify_end() {
  if ((decoder_ && (!decoder_->has_all_data() || decoder_->has_partial_line())) ||
      size_.value_or(read_byte_count_) != read_byte_count_) {
    throw_s3_error(kIncompleteBody, "the aws-chunked body is cut off after {} bytes",
                   read_byte_count_);
  }
  if (has_signed_trailers_) exchange_.chunk_verifier->verify_trailers(decoder_->get_trailers());
  if (expected_sha256_ && expected_sha256_ != sha256_->finish_digest()) {
    throw_s3_error(kPayloadHashMismatch, "the SHA-256 of the body is not x-amz-content-sha256");
  }
}

Task<std::string> read_document(Exchange& exchange, const ExpectedDigests& expected,
                                size_t max_bytes) {
  constexpr uint64_t kMemoryPerByte = 8;  // For the parsed tree and the response.
  Payload payload(exchange);
  PayloadVerifier verifier(expected);
  const auto check_size = [max_bytes](uint64_t size) {
    if (size > max_bytes) throw_s3_error(kMessageTooLong, "the body exceeds {} bytes", max_bytes);
  };
  if (payload.get_max_size() != UINT64_MAX) check_size(payload.get_max_size());
  std::string document;
  while (true) {
    const std::string_view bytes = co_await payload.read_bytes();
    if (bytes.empty()) break;
    check_size(document.size() + bytes.size());
    exchange.reserve_memory(kMemoryPerByte * (document.size() + bytes.size()));
    verifier.add_bytes(bytes);
    document += bytes;
  }
  verifier.verify_payload(payload.get_trailers());
  co_return document;
}

}  // namespace picket::gateway
