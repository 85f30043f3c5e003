// The row count and hash sum by which a scan of a table proves that it is complete (S21).
#pragma once

#include <array>
#include <boost/endian/conversion.hpp>
#include <cstdint>
#include <string_view>

#include "base/checksum.h"

namespace picket {

template <size_t kCount>
uint64_t hash_numbers(std::array<uint64_t, kCount> numbers) {
  for (uint64_t& number : numbers) boost::endian::native_to_little_inplace(number);
  return compute_checksum({reinterpret_cast<const char*>(numbers.data()), sizeof(numbers)});
}

// `row` is an ObjectRow or an ObjectRecord. The hash omits the body's location, so all replicas
// compute the same one. It is part of the disk and wire formats.
template <class Row>
uint64_t hash_row(std::string_view key, const Row& row) {
  uint64_t hash =
      hash_numbers<7>({compute_checksum(key), row.epoch(), row.sequence(), row.size(),
                       row.checksum(), compute_checksum(row.attributes()), row.needs_reclaim()});
  if (row.has_coding()) {
    const auto& coding = row.coding();
    hash = hash_numbers<4>(
        {hash, static_cast<uint64_t>(coding.state()), coding.data_count(), coding.parity_count()});
    for (const uint64_t checksum : coding.fragment_checksums()) {
      hash = hash_numbers<2>({hash, checksum});
    }
  }
  if (!row.has_version_state()) return hash;
  const auto& state = row.version_state();
  if (state.change_time_us() != 0) {
    hash = hash_numbers<2>({hash, static_cast<uint64_t>(state.change_time_us())});
  }
  return hash_numbers<8>({hash, state.is_versioned(), state.is_delete_marker(), state.move_epoch(),
                          state.move_sequence(), state.tag_epoch(), state.tag_sequence(),
                          compute_checksum(state.tags())});
}

struct IndexChecksum {
  uint64_t row_count = 0;
  uint64_t hash_sum = 0;  // Modulo 2^64.

  bool operator==(const IndexChecksum&) const = default;

  template <class Row>
  void add_row(std::string_view key, const Row& row) {
    ++row_count;
    hash_sum += hash_row(key, row);
  }
};

// The result of a complete scan of a table.
struct IndexCheck {
  IndexChecksum scanned;
  // From the same index snapshot. A table that has no sum yet takes the scanned one.
  IndexChecksum stored;

  [[nodiscard]] bool has_passed() const { return scanned == stored; }
};

}  // namespace picket
