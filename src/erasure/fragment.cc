#include "erasure/fragment.h"

#include <algorithm>
#include <boost/endian/buffers.hpp>
#include <cstring>
#include <string>
#include <utility>

#include "base/checksum.h"
#include "base/storage_key.h"
#include "proto/object.pb.h"

namespace picket {
namespace {

struct EncodedFragmentId {
  boost::endian::big_uint64_buf_t placement_hash;
  boost::endian::big_uint64_buf_t epoch;
  boost::endian::big_uint64_buf_t sequence;
  boost::endian::big_uint64_buf_t checksum;
  boost::endian::big_uint32_buf_t size;
};
static_assert(sizeof(EncodedFragmentId) == kEncodedFragmentIdBytes);

}  // namespace

ErasureCode get_erasure_code(const proto::ObjectRecord& record) {
  const proto::Coding& coding = record.coding();
  const ErasureCode code{coding.data_count(), coding.parity_count()};
  return std::cmp_equal(coding.fragment_checksums_size(), code.count_fragments()) ? code
                                                                                  : ErasureCode{};
}

FragmentId get_fragment_id(const proto::ObjectRecord& record, uint32_t index) {
  return {get_placement_hash(record.key()), get_version(record),
          record.coding().fragment_checksums(static_cast<int>(index)),
          get_fragment_size(get_erasure_code(record), record.size())};
}

Buffer encode_fragment_list(std::vector<FragmentId> fragments) {
  std::ranges::sort(fragments);
  std::string list;
  list.reserve(fragments.size() * kEncodedFragmentIdBytes);
  for (const FragmentId& fragment : fragments) {
    EncodedFragmentId encoded;
    encoded.placement_hash = fragment.placement_hash;
    encoded.epoch = to_number(fragment.version.epoch);
    encoded.sequence = fragment.version.sequence;
    encoded.checksum = fragment.checksum;
    encoded.size = fragment.size;
    list.append(reinterpret_cast<const char*>(&encoded), sizeof(encoded));
  }
  return attach_checksum(Buffer::from_string(std::move(list)));
}

std::optional<std::vector<FragmentId>> decode_fragment_list(std::string_view list) {
  if (list.size() % kEncodedFragmentIdBytes != 0) return std::nullopt;
  std::vector<FragmentId> fragments;
  fragments.reserve(list.size() / kEncodedFragmentIdBytes);
  for (; !list.empty(); list.remove_prefix(kEncodedFragmentIdBytes)) {
    EncodedFragmentId encoded;
    std::memcpy(&encoded, list.data(), sizeof(encoded));
    fragments.push_back({encoded.placement_hash.value(),
                         {Epoch{encoded.epoch.value()}, encoded.sequence.value()},
                         encoded.checksum.value(),
                         encoded.size.value()});
  }
  if (!std::ranges::is_sorted(fragments)) return std::nullopt;
  return fragments;
}

}  // namespace picket
