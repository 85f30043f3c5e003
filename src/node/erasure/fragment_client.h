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

#include "base/runtime.h"
#include "erasure/fragment.h"
#include "map/cluster_map.h"
#include "proto/envelope.pb.h"

namespace picket {

// Of a request that stores or reads a fragment.
inline constexpr Duration kFragmentTimeout = std::chrono::seconds(10);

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
  // Such a read does not time out while the holder reports that it waits for a disk that works.
  bool is_background = false;
  std::function<void()> on_queued;  // Runs at each such report. May be empty.
};

class FragmentClient {
 public:
  template <class T>
  using Done = std::function<void(Result<T>)>;

  // A holder has lost a fragment of the group. The notice is not repeated.
  std::function<void(GroupId)> on_fragment_lost;

  FragmentClient(Runtime& runtime, const ClusterMap& map) : runtime_(runtime), map_(map) {}

  // Only a kept fragment has a `mark` (E5).
  void store_fragment(FragmentAddress holder, const FragmentId& fragment, Buffer bytes,
                      std::function<void(Status)> done, std::optional<Version> mark = {});
  // E1: the result is verified.
  void read_fragment(FragmentAddress holder, const FragmentRead& read, Done<Buffer> done);
  void merge_list(FragmentAddress holder, const FragmentList& list, Done<HolderAnswer> done);
  void query_state(FragmentAddress holder, GroupId group, Done<HolderAnswer> done);
  void list_kept(FragmentAddress holder, GroupId group, Done<KeptList> done);
  // Asks the primary. `missing_fragments` has one for each body that it cannot decode.
  void list_undecodable(GroupId group, Done<HolderAnswer> done);
  // Likewise, for the replicated bodies that no replica has.
  void list_lost_bodies(GroupId group, Done<HolderAnswer> done);

  void on_reply(NodeId sender, const proto::FragmentReply& reply, std::span<const Buffer> bodies);
  void on_connection_lost(NodeId node);
  void on_map();

 private:
  using OnReply = std::function<void(const Status&, const proto::FragmentReply&, const Buffer&)>;

  struct Call {
    NodeId node{};
    BootId boot_id{};  // With `was_up`, as the map was when the request was sent.
    bool was_up = false;
    TimerId timer{};
    OnReply on_reply;
    std::function<void()> on_queued;
  };

  void send_request(FragmentAddress holder, proto::Envelope& envelope, const Buffer& body,
                    Lane lane, Duration timeout, OnReply on_reply,
                    std::function<void()> on_queued = nullptr);
  TimerId start_timeout(uint64_t request_id, Duration timeout, std::string_view cause);
  void fail_calls(const std::function<bool(const Call&)>& is_affected, std::string_view cause);
  void fail_call(uint64_t request_id, std::string_view cause);

  Runtime& runtime_;
  const ClusterMap& map_;
  std::map<uint64_t, Call> calls_;
  // A reply to this node's previous process must match no call.
  uint64_t last_request_id_ = 0;
};

}  // namespace picket
