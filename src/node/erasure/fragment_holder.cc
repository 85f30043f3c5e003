#include "node/erasure/fragment_holder.h"

#include <fmt/format.h>

#include "base/checksum.h"
#include "base/log.h"
#include "base/numbers.h"
#include "base/test_hooks.h"
#include "erasure/codec.h"
#include "map/fragment_sets.h"
#include "map/losses.h"
#include "map/members.h"

namespace picket {
namespace {

// By then the other holders have discarded their marks too, so no repair brings a fragment back.
constexpr Duration kDiscardDuration = std::chrono::seconds(10);

// E5: whether a copy that the group went on without may have had a row that was listed at `base`.
bool is_protected(const GroupRecord& record, Version base) {
  if (base == Version{} || PICKET_WEAKENED("holder_ignores_loss")) return false;
  return exceeds_loss(record, base) || (may_have_unrecorded_loss(record, base) &&
                                        !PICKET_WEAKENED("holder_ignores_unrecorded_loss"));
}

FragmentMerge make_merge(const ClusterMap& map, GroupId group, const FragmentBase& base) {
  return {.range = map.get_layout().get_range(group),
          .previous_base = base.version,
          .is_kept = std::bind_front(is_protected, map.get_group(group))};
}

FragmentBase add_counts(FragmentBase base, const FragmentMergeResult& result) {
  base.stored_bytes = result.stored_bytes;
  base.kept_count = result.kept_count;
  base.kept_base = result.kept_base;
  if (result.kept_count != 0) PICKET_COVER("holder_keeps_fragment_of_lost_history");
  return base;
}

Result<std::vector<FragmentId>> parse_list(const Buffer& bytes, uint64_t checksum) {
  std::optional<std::vector<FragmentId>> list = decode_fragment_list(bytes.view());
  const auto has_invalid_size = [](const FragmentId& fragment) {
    return fragment.size == 0 || fragment.size > kMaxBodyBytes;
  };
  if (!list || std::ranges::any_of(*list, has_invalid_size) ||
      (get_checksum(bytes) != checksum && !PICKET_WEAKENED("holder_merges_incomplete_list"))) {
    return Status(StatusCode::kInvalidArgument, "the list is incomplete or malformed");
  }
  // A wrong index may have two rows for one body.
  const auto get_key = [](const FragmentId& fragment) {
    return std::tie(fragment.placement_hash, fragment.version, fragment.checksum);
  };
  list->erase(std::ranges::unique(*list, {}, get_key).begin(), list->end());
  return std::move(*list);
}

FragmentHolder::Answer encode_kept_list(KeptList list) {
  FragmentHolder::Answer answer;
  std::string bytes;
  for (auto& [version, fragments] : list) {
    proto::FragmentMark& mark = answer.marks.emplace_back();
    set_version(mark, version);
    mark.set_fragment_count(fragments.size());
    bytes.append(encode_fragment_list(std::move(fragments)).view());
  }
  answer.missing_list = Buffer::from_string(std::move(bytes));
  return answer;
}

Status make_stale_status(std::string message) {
  return {StatusCode::kConditionFailed, std::move(message)};
}

Status make_unknown_loss_status() {
  return {StatusCode::kUnavailable, "the holder still determines which fragments it has lost"};
}

}  // namespace

void mark_tables_rolled_back(FragmentStore& store, const ClusterMap& map, Member self,
                             bool includes_stored) {
  std::set<FragmentTableId> tables;
  for (const SetRecord& set : map.sets) {
    for (uint32_t index = 0; index < set.holders.size(); ++index) {
      if (set.holders[index] == self) tables.insert({map.erasure_code, index});
    }
  }
  for (const auto& [id, table] : store.get_tables()) {
    includes_stored ? void(tables.insert(id)) : void(tables.erase(id));
  }
  if (PICKET_WEAKENED("boot_trusts_fragment_tables")) return;
  for (const FragmentTableId id : tables) store.set_rolled_back(id, true);
}

bool FragmentHolder::is_holder(FragmentTableId table, GroupId group) const {
  const SetRecord* set = find_set(context_.map, group);
  return set != nullptr && find_holder(context_.map, *set, table) == context_.self;
}

std::optional<std::pair<GroupId, FragmentBase>> FragmentHolder::find_base(FragmentTableId table,
                                                                          GroupId group) const {
  const auto stored = store_.get_tables().find(table);
  if (stored == store_.get_tables().end()) return std::nullopt;
  const GroupLayout layout = context_.map.get_layout();
  for (std::optional<GroupId> id = group; id; id = layout.find_parent(*id)) {
    const auto base = stored->second.bases.find(*id);
    if (base != stored->second.bases.end()) return *base;
    if (PICKET_WEAKENED("child_forgets_base")) break;
  }
  return std::nullopt;
}

FragmentBase FragmentHolder::open_base(FragmentTableId table, GroupId group) {
  const auto found = find_base(table, group);
  if (!found) {
    store_.write_base(table, group, FragmentBase{});
    return {};
  }
  auto [owner, base] = *found;
  if (owner == group) return base;
  PICKET_COVER("holder_splits_base");
  const std::vector<GroupId> descendants = context_.map.get_layout().list_live_descendants(owner);
  // Until their own merges, these are estimates.
  base.stored_bytes /= descendants.size();
  base.kept_count = (base.kept_count + descendants.size() - 1) / descendants.size();
  for (const GroupId id : descendants) store_.write_base(table, id, base);
  store_.write_base(table, owner, std::nullopt);
  states_[table].answered_ranges.erase(owner);
  return base;
}

void FragmentHolder::add_job(FragmentTableId table, std::function<void()> job) {
  std::deque<std::function<void()>>& jobs = states_[table].jobs;
  jobs.push_back(std::move(job));
  if (jobs.size() == 1) context_.runtime.defer(jobs.front());
}

void FragmentHolder::finish_job(FragmentTableId table) {
  std::deque<std::function<void()>>& jobs = states_[table].jobs;
  jobs.pop_front();
  if (!jobs.empty()) context_.runtime.defer(jobs.front());
}

void FragmentHolder::store_fragment(FragmentTableId table, const FragmentId& fragment,
                                    const Buffer& bytes, std::optional<Version> mark,
                                    std::function<void(Status)> done) {
  if (bytes.empty() || bytes.size() != fragment.size || bytes.size() > kMaxBodyBytes ||
      (get_checksum(bytes) != fragment.checksum && !PICKET_WEAKENED("holder_stores_any_bytes"))) {
    return done({StatusCode::kInvalidArgument, "the fragment does not match its checksum"});
  }
  const GroupId group = context_.map.find_group(fragment.placement_hash);
  if (!is_holder(table, group)) return done(make_stale_status("this node is not the holder"));
  if (mark && (!is_protected(context_.map.get_group(group), *mark) ||
               (context_.runtime.get_time() < discard_time_ + kDiscardDuration &&
                !PICKET_WEAKENED("repair_undoes_discard")))) {
    return done(make_stale_status("kept fragments are being discarded"));
  }
  // A release would remove the base, and leave a fragment that no report names.
  if (std::ranges::any_of(states_[table].releasing_groups, [&](GroupId releasing) {
        return context_.map.get_layout().overlaps(releasing, group);
      })) {
    return done({StatusCode::kUnavailable, "the holder is erasing this range"});
  }
  if (context_.store.get_available_bytes() < bytes.size()) {
    PICKET_COVER("holder_lacks_space");
    return done({StatusCode::kNoSpace, "the holder's disk is full"});
  }
  auto [owner, base] = find_base(table, group).value_or(std::pair(group, FragmentBase{}));
  if (base == FragmentBase{} || (base.is_released && std::exchange(base.kept_count, 0) != 0)) {
    store_.write_base(table, owner, base);
  }
  if (PICKET_WEAKENED("holder_stores_without_mark")) mark.reset();
  store_.write_fragment(table, fragment, bytes, mark, [done = std::move(done)] { done({}); });
}

void FragmentHolder::merge_list(FragmentTableId table, const proto::FragmentRequest::Merge& request,
                                const Buffer& list, Done done) {
  add_job(table, [=, this, done = std::move(done)] {
    run_codec_job(
        context_.runtime,
        [list, checksum = request.list_checksum()] { return parse_list(list, checksum); },
        [=, this](Result<std::vector<FragmentId>> fragments) {
          start_merge(table, request, std::move(fragments), done);
        });
  });
}

// E3
Status FragmentHolder::check_merge(FragmentTableId table, GroupId group, Version base) const {
  const ClusterMap& map = context_.map;
  if (!map.is_live(group) &&
      !(map.get_layout().has_split(group) && PICKET_WEAKENED("holder_merges_parent_list"))) {
    return make_stale_status(fmt::format("group {} is not live", to_number(group)));
  }
  const auto stored = find_base(table, group);
  if (!is_holder(table, group) && (!stored || stored->second.is_released)) {
    return make_stale_status("this node is not the holder");
  }
  if (stored && base < stored->second.version && !PICKET_WEAKENED("holder_merges_older_list")) {
    PICKET_COVER("holder_refuses_older_list");
    return make_stale_status("the holder has merged a later list");
  }
  // Such a list may lack rows whose deletion has been lost.
  const auto& losses = map.get_group(group).losses;
  if (std::ranges::any_of(losses, [&](const GroupLoss& loss) { return base.epoch < loss.epoch; }) &&
      !PICKET_WEAKENED("holder_merges_lost_list")) {
    return make_stale_status("the list predates a loss of its group");
  }
  return store_.are_missing_fragments_known() ? Status() : make_unknown_loss_status();
}

void FragmentHolder::start_merge(FragmentTableId table,
                                 const proto::FragmentRequest::Merge& request,
                                 Result<std::vector<FragmentId>> list, const Done& done) {
  const GroupId group{request.group()};
  Status status = list.ok() ? check_merge(table, group, get_version(request)) : list.status();
  if (status.ok() && !list->empty()) {
    const HashRange range = context_.map.get_layout().get_range(group);
    if (!range.contains(list->front().placement_hash) ||
        !range.contains(list->back().placement_hash)) {
      status = {StatusCode::kInvalidArgument, "the list exceeds the range of its group"};
    }
  }
  if (!status.ok()) {
    finish_job(table);
    return done(status);
  }
  FragmentMerge merge = make_merge(context_.map, group, open_base(table, group));
  merge.list = std::move(*list);
  merge.adds_rows = is_holder(table, group);
  merge.may_erase = request.is_agreed() || PICKET_WEAKENED("holder_erases_without_agreement");
  // Without the rows of its missing fragments, a former holder would look complete.
  const bool reflects_list = merge.adds_rows || PICKET_WEAKENED("former_holder_reflects_list");
  const FragmentBase base{get_version(request), reflects_list ? request.list_checksum() : 0};
  store_.merge_list(table, std::move(merge), [=, this](FragmentMergeResult result) {
    store_.write_base(table, group, add_counts(base, result));
    finish_job(table);
    answer_merge(table, group, base, std::move(result), done);
  });
}

// E2: without the checkpoint, a power loss could remove the rows, or let an older list erase them.
void FragmentHolder::answer_merge(FragmentTableId table, GroupId group, const FragmentBase& base,
                                  FragmentMergeResult result, const Done& done) {
  const auto encode_answer =
      [=, this, marked_count = result.damaged_marked_count,
       list = std::make_shared<std::vector<FragmentId>>(std::move(result.missing_fragments))] {
        --states_[table].unsynced_merge_count;
        const auto encode_list = [list, marked_count] {
          FragmentCounts counts{.count = list->size(), .marked_count = marked_count};
          for (const FragmentId& fragment : *list) counts.bytes += fragment.size;
          return std::pair(counts, encode_fragment_list(std::move(*list)));
        };
        run_codec_job(context_.runtime, encode_list, [=, this](auto missing) {
          states_[table].answered_ranges[group].is_merged = true;
          // A former holder's list includes the fragments that were coded after its time. It
          // reports the count of its own rows, which shows whether it can supply its successor.
          if (base.list_checksum == 0) {
            return query_state(table, group, [done, missing](Result<Answer> answer) {
              if (answer.ok()) answer->missing_list = missing.second;
              done(std::move(answer));
            });
          }
          done(Answer{record_answer(table, group, base, missing.first), std::move(missing.second)});
        });
      };
  ++states_[table].unsynced_merge_count;
  if (PICKET_WEAKENED("holder_answers_before_checkpoint")) return encode_answer();
  store_.sync_changes(encode_answer);
}

// A listed row is in a checkpoint before its base is, and the log has its fragment.
void FragmentHolder::query_state(FragmentTableId table, GroupId group, Done done) {
  if (!context_.map.is_live(group)) {
    return done(make_stale_status(fmt::format("group {} is not live", to_number(group))));
  }
  if (!store_.are_missing_fragments_known()) return done(make_unknown_loss_status());
  const auto stored = find_base(table, group);
  const auto count_missing = [=, this, base = stored ? stored->second : FragmentBase{}] {
    store_.count_missing_fragments(table, context_.map.get_layout().get_range(group),
                                   [=, this](Result<FragmentCounts> counts) {
                                     if (!counts.ok()) return done(counts.status());
                                     done(Answer{record_answer(table, group, base, *counts)});
                                   });
  };
  if (states_[table].unsynced_merge_count == 0) return count_missing();
  store_.sync_changes(count_missing);
}

// Only a merge marks rows, and it counts the kept ones.
void FragmentHolder::list_kept(FragmentTableId table, GroupId group, Done done) {
  if (!context_.map.is_live(group)) {
    return done(make_stale_status(fmt::format("group {} is not live", to_number(group))));
  }
  if (!store_.are_missing_fragments_known()) return done(make_unknown_loss_status());
  const auto stored = find_base(table, group);
  if (!stored || stored->second.kept_count == 0) return done(Answer{});
  auto on_listed = [this, record = context_.map.get_group(group),
                    done = std::move(done)](Result<KeptList> list) {
    if (!list.ok()) return done(list.status());
    std::erase_if(*list, [&](const auto& item) { return !is_protected(record, item.first); });
    run_codec_job(
        context_.runtime,
        [kept = std::make_shared<KeptList>(*std::move(list))] {
          return encode_kept_list(std::move(*kept));
        },
        done);
  };
  store_.list_marked_fragments(table, context_.map.get_layout().get_range(group),
                               std::move(on_listed));
}

proto::FragmentRangeState FragmentHolder::record_answer(FragmentTableId table, GroupId group,
                                                        const FragmentBase& base,
                                                        FragmentCounts missing) {
  AnsweredRange& answered = states_[table].answered_ranges[group];
  answered.missing_count = missing.count;
  const auto stored = store_.get_tables().find(table);
  const bool is_rolled_back = stored != store_.get_tables().end() && stored->second.is_rolled_back;
  proto::FragmentRangeState state;
  set_version(state, base.version);
  state.set_list_checksum(base.list_checksum);
  state.set_missing_count(missing.count);
  state.set_missing_bytes(missing.bytes);
  if (context_.map.is_live(group) && !context_.map.get_group(group).losses.empty()) {
    state.set_damaged_marked_count(missing.marked_count);
  }
  state.set_needs_list(base.is_released || base.list_checksum == 0 ||
                       (is_rolled_back && !answered.is_merged));
  state.set_available_bytes(context_.store.get_available_bytes());
  if (!does_coding_free_space()) {
    state.set_reserved_bytes(
        subtract_saturating(state.available_bytes(), context_.store.get_headroom_bytes()));
  }
  state.set_capacity_bytes(context_.store.get_disk_report().capacity_bytes());
  if (missing.count == 0) clear_rollbacks();
  return state;
}

// Keys are hashed, so each group has the part of the data that its range has of the hashes.
bool FragmentHolder::does_coding_free_space() {
  const ClusterMap& map = context_.map;
  if (std::exchange(coding_effect_epoch_, map.epoch) == map.epoch) return coding_frees_space_;
  const GroupLayout layout = map.get_layout();
  double replica_share = 0;
  double held_share = 0;
  for (uint32_t id = layout.split_count; id < layout.get_end_id(); ++id) {
    const GroupId group{id};
    const double share = 1.0 / static_cast<double>(layout.count_groups_at(layout.get_depth(group)));
    const SetRecord* set = find_set(map, group);
    if (contains_member(map.get_group(group).members, context_.self)) replica_share += share;
    if (set != nullptr && std::ranges::count(set->holders, context_.self) != 0) held_share += share;
  }
  return coding_frees_space_ = held_share < replica_share * map.erasure_code.data_count;
}

bool FragmentHolder::is_complete(FragmentTableId table) const {
  const ClusterMap& map = context_.map;
  if (map.sets.empty()) return true;
  const auto state = states_.find(table);
  const auto is_group_complete = [&](GroupId group) {
    if (state == states_.end()) return false;
    const auto answered = state->second.answered_ranges.find(group);
    return answered != state->second.answered_ranges.end() && answered->second.is_merged &&
           answered->second.missing_count == 0;
  };
  return std::ranges::all_of(map.get_set_ids(), [&](SetId set) {
    return find_holder(map, map.get_set(set), table) != context_.self ||
           std::ranges::all_of(list_set_groups(map, set), is_group_complete);
  });
}

void FragmentHolder::clear_rollbacks() {
  for (const auto& [id, table] : store_.get_tables()) {
    if (!table.is_rolled_back || !is_complete(id) || PICKET_WEAKENED("holder_stays_rolled_back")) {
      continue;
    }
    PICKET_COVER("holder_clears_rollback");
    log(LogLevel::kInfo, "the table of fragment {} is complete again", id.index);
    store_.set_rolled_back(id, false);
  }
}

// E6
bool FragmentHolder::may_release(const proto::FragmentRelease::Range& range) const {
  const ClusterMap& map = context_.map;
  const SetId id{range.set()};
  if (map.sets.empty() || !map.is_live(id)) return false;
  const SetRecord& set = map.get_set(id);
  return find_holder(map, set, get_fragment_table(range.table())) != context_.self &&
         (set.epoch == Epoch{range.set_epoch()} || PICKET_WEAKENED("release_ignores_set_epoch"));
}

void FragmentHolder::on_release(const proto::FragmentRelease& release) {
  if (BootId{release.boot_id()} != context_.boot_id && !PICKET_WEAKENED("release_ignores_boot")) {
    return;
  }
  // A group has one such job at a time. The monitors repeat both until the report changes.
  for (const proto::ReplicaPosition& discarded : release.discarded_bases()) {
    const GroupId group{discarded.group()};
    if (!context_.map.is_live(group)) continue;
    discard_time_ = context_.runtime.get_time();
    for (const FragmentTableId table : store_.get_tables() | std::views::keys) {
      if (!states_[table].releasing_groups.insert(group).second) continue;
      add_job(table, [=, this] { discard_marks(table, group, get_version(discarded)); });
    }
  }
  for (const proto::FragmentRelease::Range& range : release.ranges()) {
    const FragmentTableId table = get_fragment_table(range.table());
    if (!store_.get_tables().contains(table) || !may_release(range)) continue;
    for (const GroupId group : list_set_groups(context_.map, SetId{range.set()})) {
      if (!states_[table].releasing_groups.insert(group).second) continue;
      add_job(table, [=, this] { release_group(range, group); });
    }
  }
}

void FragmentHolder::finish_release(FragmentTableId table, GroupId group) {
  states_[table].releasing_groups.erase(group);
  finish_job(table);
}

// The fragments are then erased like any that a list omits, so E4 still holds for them.
void FragmentHolder::discard_marks(FragmentTableId table, GroupId group, Version highest_mark) {
  const auto stored = context_.map.is_live(group) ? find_base(table, group) : std::nullopt;
  if (!stored || stored->second.kept_count == 0) return finish_release(table, group);
  PICKET_COVER("holder_discards_kept_fragments");
  const FragmentBase base = open_base(table, group);
  FragmentMerge merge = make_merge(context_.map, group, base);
  merge.discarded_mark = highest_mark;
  store_.merge_list(table, std::move(merge), [=, this](const FragmentMergeResult& result) {
    store_.write_base(table, group, add_counts(base, result));
    store_.sync_changes({});
    finish_release(table, group);
  });
}

void FragmentHolder::release_group(const proto::FragmentRelease::Range& range, GroupId group) {
  const FragmentTableId table = get_fragment_table(range.table());
  const auto stored = find_base(table, group);
  if (!may_release(range) || !context_.map.is_live(group) || !stored ||
      is_kept(group, stored->second)) {
    return finish_release(table, group);
  }
  PICKET_COVER("holder_releases_range");
  // A crash may end the release, and this node may then become the holder again.
  FragmentBase base = open_base(table, group);
  base.is_released = !PICKET_WEAKENED("release_keeps_base_valid");
  base.kept_count = 0;
  store_.write_base(table, group, base);
  states_[table].answered_ranges.erase(group);
  FragmentMerge merge = make_merge(context_.map, group, base);
  merge.may_erase = true;
  store_.merge_list(table, std::move(merge), [=, this](const FragmentMergeResult& result) {
    store_.write_base(
        table, group,
        result.kept_count == 0 ? std::nullopt : std::optional(add_counts(base, result)));
    // The segments are recycled only after a checkpoint.
    store_.sync_changes({});
    finish_release(table, group);
  });
}

bool FragmentHolder::is_kept(GroupId group, const FragmentBase& base) const {
  return base.is_released && base.kept_count != 0 &&
         is_protected(context_.map.get_group(group), base.kept_base);
}

void FragmentHolder::fill_report(proto::NodeReport& report) const {
  const ClusterMap& map = context_.map;
  if (map.groups.empty()) return;
  std::map<GroupId, Version> kept_bases;
  for (const auto& [id, table] : store_.get_tables()) {
    const auto state = states_.find(id);
    std::map<SetId, proto::FragmentRange*> ranges;
    for (const auto& [owner, base] : table.bases) {
      proto::FragmentReport& fragments = *report.mutable_fragments();
      fragments.set_fragment_bytes(fragments.fragment_bytes() + base.stored_bytes);
      const std::vector<GroupId> groups = map.get_layout().list_live_descendants(owner);
      for (const GroupId group : groups) {
        if (base.kept_count != 0) kept_bases[group] = std::max(kept_bases[group], base.kept_base);
        const SetId set = find_set_id(map, group);
        proto::FragmentRange*& range = ranges[set];
        if (range == nullptr) {
          range = fragments.add_ranges();
          set_fragment_table(*range->mutable_table(), id);
          range->set_set(to_number(set));
          range->set_is_kept(true);
        }
        range->set_stored_bytes(range->stored_bytes() + base.stored_bytes / groups.size());
        if (!is_kept(group, base)) range->set_is_kept(false);
        if (state == states_.end() || !state->second.answered_ranges.contains(group)) continue;
        range->set_missing_count(range->missing_count() +
                                 state->second.answered_ranges.at(group).missing_count);
      }
    }
  }
  for (const auto& [group, base] : kept_bases) {
    proto::ReplicaPosition& position = *report.mutable_fragments()->add_kept_bases();
    position.set_group(to_number(group));
    set_version(position, base);
  }
}

}  // namespace picket
