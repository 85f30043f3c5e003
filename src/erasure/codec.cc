#include "erasure/codec.h"

#include <fmt/format.h>
#include <isa-l/erasure_code.h>

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "base/checksum.h"
#include "base/test_hooks.h"

namespace picket {
namespace {

constexpr size_t kTableBytesPerCoefficient = 32;

// Uninitialized memory, which may be written until `buffer` is shared.
struct Allocation {
  explicit Allocation(size_t size) {
    auto owner = std::make_shared_for_overwrite<char[]>(size);
    bytes = reinterpret_cast<unsigned char*>(owner.get());
    const std::string_view view(owner.get(), size);
    buffer = {std::move(owner), view};
  }

  unsigned char* bytes = nullptr;
  Buffer buffer;
};

// Row i has the coefficients of fragment i.
std::vector<unsigned char> make_generator_matrix(ErasureCode code) {
  std::vector<unsigned char> matrix(size_t{code.count_fragments()} * code.data_count);
  gf_gen_cauchy1_matrix(matrix.data(), static_cast<int>(code.count_fragments()),
                        static_cast<int>(code.data_count));
  return matrix;
}

std::span<unsigned char> get_rows(std::span<unsigned char> matrix, ErasureCode code, size_t first,
                                  size_t count) {
  return matrix.subspan(first * code.data_count, count * code.data_count);
}

// Row i computes data fragment i from the fragments `input_indexes`.
std::vector<unsigned char> make_decoding_matrix(ErasureCode code,
                                                std::span<const uint32_t> input_indexes) {
  std::vector<unsigned char> generator = make_generator_matrix(code);
  std::vector<unsigned char> input_rows;
  for (const uint32_t index : input_indexes) {
    std::ranges::copy(get_rows(generator, code, index, 1), std::back_inserter(input_rows));
  }
  std::vector<unsigned char> inverse(input_rows.size());
  const int result =
      gf_invert_matrix(input_rows.data(), inverse.data(), static_cast<int>(code.data_count));
  PICKET_CHECK(result == 0);  // Any data_count rows of a Cauchy generator are independent.
  return inverse;
}

Result<Buffer> check_bytes(const Buffer& bytes, uint64_t expected_checksum, std::string_view name) {
  Buffer checked = attach_checksum(bytes);
  if (get_checksum(checked) == expected_checksum || PICKET_WEAKENED("codec_skips_checksum")) {
    return checked;
  }
  return Status(StatusCode::kCorruption,
                fmt::format("the {} has the checksum {:016x}, and {:016x} is expected", name,
                            get_checksum(checked), expected_checksum));
}

}  // namespace

Codec::Codec(ErasureCode code) : Codec(code, ec_encode_data) {}

Result<std::vector<Buffer>> Codec::encode_body(const Buffer& body, uint64_t body_checksum) const {
  std::vector<Buffer> fragments = slice_body(body);
  for (Buffer& parity : compute_parity(fragments, code_.data_count, code_.parity_count)) {
    fragments.push_back(std::move(parity));
  }
  for (Buffer& fragment : fragments) fragment = attach_checksum(fragment);
  // The last data fragments are left out, so that the padding is decoded and compared too. One
  // decode suffices unless there are more parity than data fragments.
  const uint32_t step = std::min(code_.data_count, code_.parity_count);
  for (uint32_t first = code_.data_count; first < code_.count_fragments(); first += step) {
    const uint32_t end = std::min(first + step, code_.count_fragments());
    std::vector<Buffer> inputs(fragments.begin(), fragments.begin() + end);
    std::fill(inputs.begin() + code_.data_count - (end - first), inputs.begin() + first, Buffer());
    const Result<Buffer> decoded = decode_body(inputs, body.size(), body_checksum);
    if (!decoded.ok()) return decoded.status();
    if (decoded->view() != body.view() && !PICKET_WEAKENED("codec_skips_checksum")) {
      return Status(StatusCode::kCorruption, "the decoded body differs from the encoded one");
    }
  }
  return fragments;
}

Result<Buffer> Codec::decode_data(std::span<const Buffer> fragments, size_t fragment_size) const {
  std::vector<uint32_t> input_indexes;
  std::vector<Buffer> inputs;
  for (uint32_t index = 0; index < std::min<size_t>(fragments.size(), code_.count_fragments());
       ++index) {
    if (fragments[index].size() != fragment_size || inputs.size() == code_.data_count) continue;
    input_indexes.push_back(index);
    inputs.push_back(fragments[index]);
  }
  if (inputs.size() < code_.data_count) {
    return Status(StatusCode::kUnavailable, fmt::format("{} fragments are present, and {} needed",
                                                        inputs.size(), code_.data_count));
  }
  const Allocation output(fragment_size * code_.data_count);
  std::vector<unsigned char> decoding_matrix;
  std::vector<unsigned char> coefficients;
  std::vector<unsigned char*> absent_data;
  for (uint32_t index = 0; index < code_.data_count; ++index) {
    unsigned char* const target = output.bytes + index * fragment_size;
    if (fragments[index].size() == fragment_size) {
      std::memcpy(target, fragments[index].data(), fragment_size);
      continue;
    }
    if (decoding_matrix.empty()) decoding_matrix = make_decoding_matrix(code_, input_indexes);
    std::ranges::copy(get_rows(decoding_matrix, code_, index, 1), std::back_inserter(coefficients));
    absent_data.push_back(target);
  }
  if (!absent_data.empty()) multiply_fragments(coefficients, inputs, absent_data);
  return output.buffer;
}

Result<Buffer> Codec::decode_body(std::span<const Buffer> fragments, uint32_t body_size,
                                  uint64_t body_checksum) const {
  const Result<Buffer> data = decode_data(fragments, get_fragment_size(code_, body_size));
  if (!data.ok()) return data.status();
  if (data->view().find_first_not_of('\0', body_size) != std::string_view::npos &&
      !PICKET_WEAKENED("codec_skips_checksum")) {
    return Status(StatusCode::kCorruption, "the padding of the decoded body is not zero");
  }
  return check_bytes(data->slice(0, body_size), body_checksum, "decoded body");
}

// A body has the same fragments with its padding as without it.
Result<std::vector<Buffer>> Codec::restore_fragments(std::span<const Buffer> fragments,
                                                     size_t fragment_size) const {
  const Result<Buffer> data = decode_data(fragments, fragment_size);
  if (!data.ok()) return data.status();
  return encode_body(*data, compute_checksum(data->view()));
}

Result<Buffer> Codec::compute_fragment(const Buffer& body, uint32_t index,
                                       uint64_t fragment_checksum) const {
  const std::vector<Buffer> data = slice_body(body);
  return check_bytes(index < code_.data_count ? data[index] : compute_parity(data, index, 1)[0],
                     fragment_checksum, "computed fragment");
}

std::vector<Buffer> Codec::slice_body(const Buffer& body) const {
  const size_t fragment_size = get_fragment_size(code_, body.size());
  std::vector<Buffer> data;
  for (size_t index = 0; index < code_.data_count; ++index) {
    Buffer& slice = data.emplace_back(body.slice(index * fragment_size, fragment_size));
    if (slice.size() == fragment_size) continue;
    std::string padded;
    padded.reserve(fragment_size);
    padded.append(slice.view()).resize(fragment_size);
    slice = Buffer::from_string(std::move(padded));
  }
  return data;
}

std::vector<Buffer> Codec::compute_parity(std::span<const Buffer> data, uint32_t first_index,
                                          uint32_t count) const {
  std::vector<Buffer> parity;
  std::vector<unsigned char*> outputs;
  while (parity.size() < count) {
    Allocation allocation(data.front().size());
    outputs.push_back(allocation.bytes);
    parity.push_back(std::move(allocation.buffer));
  }
  std::vector<unsigned char> generator = make_generator_matrix(code_);
  multiply_fragments(get_rows(generator, code_, first_index, count), data, outputs);
  return parity;
}

void Codec::multiply_fragments(std::span<unsigned char> coefficients,
                               std::span<const Buffer> inputs,
                               std::span<unsigned char*> outputs) const {
  const auto input_count = static_cast<int>(inputs.size());
  const auto output_count = static_cast<int>(outputs.size());
  std::vector<unsigned char> tables(kTableBytesPerCoefficient * coefficients.size());
  ec_init_tables(input_count, output_count, coefficients.data(), tables.data());
  std::vector<unsigned char*> input_bytes;
  for (const Buffer& input : inputs) {
    // ISA-L only reads its inputs.
    input_bytes.push_back(reinterpret_cast<unsigned char*>(const_cast<char*>(input.data())));
  }
  kernel_(static_cast<int>(inputs.front().size()), input_count, output_count, tables.data(),
          input_bytes.data(), outputs.data());
}

}  // namespace picket
