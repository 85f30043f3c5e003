// Sends requests to the holders of fragments, this node included, and matches their replies.
//
// Each `done` runs exactly once, and never within the call. A request is not repeated. It fails
// with kUnavailable after its timeout, when the connection breaks, or if the holder is down or
// busy; with kNotFound for FRAGMENT_MISSING, kNoSpace for FRAGMENT_NO_SPACE, kConditionFailed for
// FRAGMENT_STALE and kInvalidArgument for FRAGMENT_INVALID. Callers bound the bytes in flight.
#pragma once

#include <functional>
#include <map>
#include <span>
#include <vector>

#include "erasure/fragment.h"
#include "node/node_context.h"
#include "proto/fragment.pb.h"

namespace picket {

struct FragmentAddress {
  NodeId node{};
  FragmentTableId table;
};

struct FragmentList {
  GroupId group{};
  Version base;
  bool is_agreed = false;  // E4
  Buffer bytes;            // From encode_fragment_list().
};

struct HolderAnswer {
  BootId boot_id{};
  proto::FragmentRangeState state;
  std::vector<FragmentId> missing_fragments;  // Only after a merge. Sorted.
};

struct FragmentRead {
  FragmentId fragment;
  uint32_t offset = 0;
  uint32_t length = UINT32_MAX;
  bool is_background = false;
};

class FragmentClient {
 public:
  template <class T>
  using Done = std::function<void(Result<T>)>;

  // A holder has lost a fragment of the group. It repeats that until it gets a merge or a query.
  std::function<void(GroupId)> on_fragment_lost;

  explicit FragmentClient(NodeContext& context) : context_(context) {}

  void store_fragment(FragmentAddress holder, const FragmentId& fragment, Buffer bytes,
                      std::function<void(Status)> done);
  // E1: the result is verified.
  void read_fragment(FragmentAddress holder, const FragmentRead& read, Done<Buffer> done);
  void merge_list(FragmentAddress holder, const FragmentList& list, Done<HolderAnswer> done);
  void query_state(FragmentAddress holder, GroupId group, Done<HolderAnswer> done);

 private:
  NodeContext& context_;
};

}  // namespace picket
