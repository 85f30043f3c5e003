// What the rounds of one node share, and what a primary knows about the coding of one group.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <set>
#include <tuple>
#include <vector>

#include "node/body_recovery.h"
#include "node/erasure/body_assembler.h"
#include "node/erasure/fragment_client.h"
#include "node/hosted_groups.h"
#include "node/node_settings.h"

namespace picket {

struct CodingCounters {
  uint64_t round_count = 0;
  uint64_t encoded_bytes = 0;   // Of whole bodies.
  uint64_t decoded_bytes = 0;   // Of the bodies that repairs have read from fragments.
  uint64_t repaired_bytes = 0;  // Of fragments, moved ones included.
};

struct CodingContext {
  NodeContext& node;
  const NodeSettings& settings;
  HostedGroups& groups;
  BodyRecovery& recovery;
  FragmentClient& client;
  BodyAssembler& assembler;
  CodingCounters counters;
};

// The holder of one fragment index.
struct HolderState {
  FragmentAddress address;
  Member member;
  uint64_t list_checksum = 0;  // Of its part of the group's last list.
  // Its last answer. `boot_id` is 0 if there is none, or if a request has failed since.
  BootId boot_id{};
  bool has_list = false;  // It had merged the last list.
  uint64_t missing_count = 0;
  uint64_t missing_bytes = 0;
  // E5: the kept fragments that it lacks, of the bodies that have enough others for a repair.
  uint64_t missing_kept_count = 0;
  bool needs_kept_list = false;  // That count may be too low.
  uint64_t damaged_marked_count = 0;
  uint64_t available_bytes = 0;  // For the fragments of bodies that are not coded yet.
  bool is_full = false;
  TimePoint poll_time;  // Of the next query.

  // `base` is that of the last list.
  void record_answer(const Result<HolderAnswer>& answer, Version base);
  [[nodiscard]] bool has_current_answer(const ClusterMap& map) const {
    return is_member_up(map, member) && boot_id == map.get_node(member.node).boot_id;
  }
  // E7: its running process has the last list, every fragment of it, and the kept ones.
  [[nodiscard]] bool is_complete(const ClusterMap& map) const {
    return has_current_answer(map) && has_list && missing_count == 0 && missing_kept_count == 0 &&
           !needs_kept_list;
  }
  [[nodiscard]] bool needs_repair(const ClusterMap& map) const {
    return has_current_answer(map) && !is_complete(map);
  }
};

// The running processes that may have a group's fragments of some table, or its full copies.
using SourceBoots = std::set<std::tuple<NodeId, BootId, std::optional<FragmentTableId>>>;
SourceBoots list_source_boots(const ClusterMap& map, GroupId group);

// It lasts for one interval.
struct GroupCoding {
  GroupId group{};
  Epoch interval_epoch{};
  Epoch set_epoch{};
  std::vector<HolderState> holders;  // By fragment index.
  Version base;                      // Of the last list. 0 before the first.
  proto::CodingReport totals;        // Without the fields that describe holders.
  bool has_report = false;           // The holders have been asked in this interval.

  // One fragment of each body that over m holders have said they lack, and that no other source
  // has by its own answer. It is exact while get_answers() is the same, and no source is new.
  Buffer undecodable_list;
  std::vector<std::pair<BootId, uint64_t>> undecodable_answers;
  SourceBoots undecodable_sources;

  // The results of the last scan.
  uint64_t row_count = 0;
  uint64_t scanned_sequence = 0;  // The log ends here unless it has a write that the scan lacks.
  bool has_young_bodies = false;  // Some are large enough for coding, and not yet old enough.
  bool is_listed = false;         // The holders of the current set have been sent a list.
  bool is_agreed = false;         // E4: the last list was, and no row has become replicated since.
  bool converts_back = false;     // E8: some rows are to become replicated.

  // E5: the results of the last listing of kept fragments.
  bool may_have_kept_fragments = false;
  bool needs_kept_list = false;  // A source has not answered, or has come up since.

  // A set that has not been placed has no holders.
  [[nodiscard]] bool are_holders_complete(const ClusterMap& map) const {
    if (holders.empty()) return totals.coded_count() + totals.pending_count() == 0;
    // A lost holder may have no replacement, and a group without rows needs none.
    const bool has_rows = totals.coded_count() + totals.pending_count() != 0;
    return std::ranges::all_of(holders, [&](const HolderState& holder) {
      return holder.is_complete(map) || (!has_rows && map.erasure_mode != ErasureMode::kCoding &&
                                         map.is_retired(holder.member));
    });
  }
  [[nodiscard]] bool needs_repair(const ClusterMap& map) const {
    return needs_kept_list || std::ranges::any_of(holders, [&](const HolderState& holder) {
             return holder.needs_repair(map);
           });
  }
  // E2: the holders are complete, and satisfy E10.
  [[nodiscard]] bool can_code(const ClusterMap& map) const;
  // Takes the holders of `set`, and keeps what is known about those that have stayed.
  void update_set(const SetRecord& set, ErasureCode code);
  [[nodiscard]] proto::CodingReport make_report(const ClusterMap& map) const;
  // Each holder's boot id and missing count.
  [[nodiscard]] std::vector<std::pair<BootId, uint64_t>> get_answers() const;
  // Fails unless the list is exact, because an operator deletes the objects that it names.
  [[nodiscard]] Result<Buffer> get_undecodable_list(const ClusterMap& map) const;
};

}  // namespace picket
