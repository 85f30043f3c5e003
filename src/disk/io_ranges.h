// The memory of one vectored read or write.
#pragma once

#include <sys/uio.h>

#include <boost/container/small_vector.hpp>

namespace picket {

using IoRanges = boost::container::small_vector<iovec, 3>;

// `ranges` are longer than `byte_count`.
inline void remove_prefix(IoRanges& ranges, size_t byte_count) {
  for (; byte_count >= ranges.front().iov_len; ranges.erase(ranges.begin())) {
    byte_count -= ranges.front().iov_len;
  }
  ranges.front().iov_base = static_cast<char*>(ranges.front().iov_base) + byte_count;
  ranges.front().iov_len -= byte_count;
}

}  // namespace picket
