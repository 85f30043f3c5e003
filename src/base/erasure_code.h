// The parameters of a Reed-Solomon code, and the name of one of its fragment tables.
#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>

namespace picket {

inline constexpr uint32_t kMaxDataFragmentCount = 16;
inline constexpr uint32_t kMaxParityFragmentCount = 8;

struct ErasureCode {
  uint32_t data_count = 0;    // k
  uint32_t parity_count = 0;  // m

  [[nodiscard]] uint32_t count_fragments() const { return data_count + parity_count; }
  [[nodiscard]] bool is_valid() const {
    return data_count >= 1 && data_count <= kMaxDataFragmentCount && parity_count >= 1 &&
           parity_count <= kMaxParityFragmentCount;
  }
  auto operator<=>(const ErasureCode&) const = default;
};

// A node has one table for each code and fragment index of which it holds fragments.
struct FragmentTableId {
  ErasureCode code;
  uint32_t index = 0;

  [[nodiscard]] bool is_valid() const { return code.is_valid() && index < code.count_fragments(); }
  auto operator<=>(const FragmentTableId&) const = default;
};

// For a proto::FragmentTableName.
template <class Message>
FragmentTableId get_fragment_table(const Message& message) {
  return {{message.data_count(), message.parity_count()}, message.index()};
}

template <class Message>
void set_fragment_table(Message& message, FragmentTableId table) {
  message.set_data_count(table.code.data_count);
  message.set_parity_count(table.code.parity_count);
  message.set_index(table.index);
}

}  // namespace picket
