#include "jobs/expiry/group_ages.h"

#include "base/storage_key.h"
#include "base/test_hooks.h"

namespace picket::expiry {
namespace {

// A longer step is a pause of the process, or a jump of its clock.
constexpr Duration kMaxClockStep = std::chrono::seconds(10);

}  // namespace

uint64_t AgeClock::get_time_ms() {
  const TimePoint now = runtime_.get_time();
  const Duration step = now - std::exchange(read_time_, now);
  if (step <= kMaxClockStep || PICKET_WEAKENED("age_counts_clock_jumps")) {
    elapsed_ += std::max(step, Duration());
  }
  return to_milliseconds(
      elapsed_ - (PICKET_WEAKENED("age_ignores_drift") ? Duration() : get_drift_margin(elapsed_)));
}

// The versions of a removed checkpoint then age from the next one.
void merge_checkpoints(proto::AgeRow& row, uint64_t day_ms) {
  auto& checkpoints = *row.mutable_checkpoints();
  for (int index = checkpoints.size() - 2; index > 0; --index) {
    const uint64_t next_time_ms = checkpoints[index + 1].time_ms();
    const uint64_t span_ms = next_time_ms - checkpoints[index - 1].time_ms();
    if (span_ms <= std::max(row.elapsed_ms() - next_time_ms, day_ms) / kCheckpointsPerAge) {
      checkpoints.DeleteSubrange(index, 1);
    }
  }
}

std::string GroupAges::make_row_key(GroupId group) const {
  return make_age_key(context_.get_map().get_layout().get_range(group).first, group);
}

void GroupAges::advance_clock() {
  const uint64_t time_ms = clock_.get_time_ms();
  row_.set_elapsed_ms(row_.elapsed_ms() + time_ms - std::exchange(clock_time_ms_, time_ms));
}

Task<> GroupAges::load_row() {
  std::vector<GroupId> lineage = context_.get_map().get_layout().list_ancestors(group_);
  if (PICKET_WEAKENED("child_without_ages")) lineage.clear();
  lineage.insert(lineage.begin(), group_);
  std::optional<Record> record;
  stored_version_.reset();
  for (const GroupId group : lineage) {
    const ReadSpec spec{.key = make_row_key(group)};
    record = co_await context_.find_record(spec);
    if (!record) continue;
    if (group == group_) stored_version_ = record->version;
    break;
  }
  // Without a row, the ages start again, which only delays the rules.
  if (!record || !row_.ParseFromString(record->attributes)) row_.Clear();
  clock_time_ms_ = clock_.get_time_ms();
  is_loaded_ = true;
  if (stored_version_) add_checkpoint(*stored_version_);
}

void GroupAges::add_checkpoint(Version version) {
  const ClusterMap& map = context_.get_map();
  // After a split, the row is in one child, whose versions say nothing about its sibling's.
  if ((map.epoch < version.epoch || !map.is_live(group_)) &&
      !PICKET_WEAKENED("checkpoint_after_split")) {
    return;
  }
  advance_clock();
  proto::AgeCheckpoint& checkpoint = *row_.add_checkpoints();
  checkpoint.set_time_ms(row_.elapsed_ms());
  set_version(checkpoint, version);
  checkpoint.set_map_epoch(to_number(map.epoch));
  merge_checkpoints(row_, context_.get_day_ms());
}

// The condition keeps a former primary from replacing the row by an older one.
Task<> GroupAges::update_row() {
  while (true) {
    const bool was_loaded = is_loaded_;
    if (!was_loaded) co_await load_row();
    advance_clock();
    Completion<Result<Version>> write;
    write_record(context_.dispatcher,
                 {.key = make_row_key(group_),
                  .attributes = row_.SerializeAsString(),
                  .if_absent = !stored_version_,
                  .if_version = stored_version_},
                 context_.dispatcher.make_deadline(), write.get_callback());
    Result<Version> version = co_await write;
    is_loaded_ = version.status().code() != StatusCode::kConditionFailed;
    if (!is_loaded_ && was_loaded) continue;
    stored_version_ = gateway::take_value(std::move(version));
    add_checkpoint(*stored_version_);
    co_return;
  }
}

Version GroupAges::find_expired_version(Epoch origin_epoch, uint64_t age_ms) {
  advance_clock();
  Version version;
  for (const proto::AgeCheckpoint& checkpoint : row_.checkpoints()) {
    if (checkpoint.time_ms() + age_ms > row_.elapsed_ms()) break;
    if (Epoch{checkpoint.map_epoch()} >= origin_epoch || PICKET_WEAKENED("age_predates_rule")) {
      version = get_version(checkpoint);
    }
  }
  return version;
}

uint64_t GroupAges::measure_progress_age_ms(uint64_t hash) {
  advance_clock();
  // A gateway that has written a record since then has added that time itself.
  if (row_.progress_hash() != hash &&
      (row_.progress_hash() == 0 || !PICKET_WEAKENED("gateway_time_counts_twice"))) {
    row_.set_progress_hash(hash);
    row_.set_progress_time_ms(row_.elapsed_ms());
  }
  return row_.elapsed_ms() - row_.progress_time_ms();
}

}  // namespace picket::expiry
