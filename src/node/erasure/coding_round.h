// One round of erasure coding on a group's primary. It is destroyed if the interval or the set
// changes, so all that it learns is about one log and one list of holders.
//
// 1. It logs a scrub point, scans the index there, and waits for the other members' scans (E4).
// 2. It sends each holder its list, and learns which fragments are missing, kept ones too (E5).
// 3. Unless it is only a listing round, it sends those, and asks again.
// 4. It ends the pending state of the listed rows: they become coded (E2) or replicated (E8).
// 5. If it is a converting round, it encodes bodies or converts them back. The next round lists the
//    former, and this one waits for the members to fetch the latter.
//
// Only rounds change a row's state, and a group has one round at a time. So a listed row is still
// in its listed state, or has been deleted, when this round logs a change of it.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "node/erasure/body_encoder.h"
#include "node/erasure/change_logger.h"
#include "node/erasure/coding_scan.h"
#include "node/erasure/fragment_repair.h"
#include "node/erasure/kept_fragment_repair.h"

namespace picket {

// The steps that a round may take. Each kind includes the earlier ones.
enum class RoundKind : uint8_t { kListing, kRepairing, kConverting };

class CodingRound {
 public:
  // `on_finished` runs once, and must not destroy the round at once.
  CodingRound(CodingContext& context, GroupCoding& state, RoundKind kind,
              std::function<void()> on_finished);

  // The index is at this entry now. Runs within the group's event, and does not call into it.
  void on_scrub_point(uint64_t sequence);
  void on_tick();

  // Frees the rows on another thread, because a large group has many.
  void release_rows();

  [[nodiscard]] RoundKind get_kind() const { return kind_; }
  // The holders have answered its lists, so a poll may ask them about those.
  [[nodiscard]] bool has_listed() const { return phase_ > Phase::kListing; }
  [[nodiscard]] bool is_finished() const { return phase_ == Phase::kFinished; }
  // Whether it has repaired a fragment or changed a state.
  [[nodiscard]] bool has_made_progress() const { return has_repaired_ || changes_.has_logged(); }
  // A member reports only its newest scan, so a scrub's scans can replace those of this round.
  [[nodiscard]] bool is_preempted() const { return has_later_scrub_point_ && !is_agreed_; }

 private:
  enum class Phase : uint8_t {
    kStarting,
    kApplying,
    kScanning,
    kAgreeing,
    kListing,
    kRepairing,
    kEncoding,
    kFetching,
    kFinished,
  };

  void enter_phase(Phase phase);
  void on_scan(Result<CodingScanResult> result);
  void make_lists();
  void send_lists(const std::vector<Buffer>& lists);
  void on_merge(uint32_t index, const Result<HolderAnswer>& answer);
  void list_kept_fragments();
  void repair_fragments();
  void repair_kept_fragments();
  void query_holders();
  void send_former_lists();
  void list_undecodable_bodies();
  void finish_listing();
  void end_pending_states(const CodingLog& log);
  void encode_bodies();
  void convert_rows_back(const CodingLog& log);
  void poll_fetches(const CodingLog& log);
  void finish_round();

  [[nodiscard]] bool has_map_code(const ListedRow& row) const {
    return get_erasure_code(row.record) == map_.erasure_code;
  }
  [[nodiscard]] bool is_decodable(size_t row_index) const;

  CodingContext& context_;
  Runtime& runtime_ = context_.node.runtime;
  const ClusterMap& map_ = context_.node.map;
  GroupCoding& state_;
  const RoundKind kind_;
  std::function<void()> on_finished_;
  const Epoch start_epoch_ = map_.epoch;
  const SourceBoots start_sources_ = list_source_boots(map_, state_.group);
  Phase phase_ = Phase::kStarting;
  TimePoint phase_start_time_ = runtime_.get_time();
  Version base_;  // Of the scrub point.
  CodingScanResult scanned_;
  bool is_agreed_ = false;
  bool has_later_scrub_point_ = false;  // It was applied before the members had agreed.
  size_t pending_request_count_ = 0;
  MissingFragments missing_;
  bool has_every_answer_ = true;  // No holder has failed to list its missing fragments.
  bool has_repaired_ = false;
  std::vector<size_t> fetched_rows_;  // This round has made them pending, from coded.
  ChangeLogger changes_{context_, state_};
  std::optional<CodingScan> scan_;
  std::optional<FragmentRepair> repair_;
  std::optional<KeptFragmentRepair> kept_repair_;
  std::optional<BodyEncoder> encoder_;
  Lifetime lifetime_;
};

}  // namespace picket
