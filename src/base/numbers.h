// Arithmetic on counters, and their encoding in ordered keys.
#pragma once

#include <algorithm>
#include <boost/endian/buffers.hpp>
#include <boost/endian/conversion.hpp>
#include <cstdint>
#include <string>
#include <string_view>

namespace picket {

constexpr uint64_t subtract_saturating(uint64_t minuend, uint64_t subtrahend) {
  return minuend - std::min(minuend, subtrahend);
}

// Big-endian, so that keys sort by the number.
inline void append_number(std::string& key, uint64_t number) {
  const boost::endian::big_uint64_buf_t bytes(number);
  key.append(reinterpret_cast<const char*>(bytes.data()), sizeof(bytes));
}

// `bytes` has at least 8 bytes.
inline uint64_t read_number(std::string_view bytes) {
  return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(bytes.data()));
}

}  // namespace picket
