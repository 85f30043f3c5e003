#include "store/compaction/compactor.h"

#include <algorithm>
#include <cmath>

#include "base/log.h"
#include "base/numbers.h"
#include "base/test_hooks.h"

namespace picket {
namespace {

// A pass reads, looks up and writes in turn, so it takes several to keep up with a busy disk.
constexpr size_t kMaxRunningPasses = 4;
constexpr uint32_t kMaxDeadTicks = 10;
// A nearly full store that lacks bodies regains space for more of them with each checkpoint.
constexpr uint32_t kMaxRefillTicks = 2;
// Copies have padding too. If that is all the garbage, further passes gain nothing.
constexpr uint32_t kMaxFutilePasses = 16;
constexpr uint32_t kFutilePauseTicks = 1200;
constexpr double kMinRateBytesPerSecond = 1 << 20;
constexpr double kSinglePassRate = 128 << 20;
constexpr double kUnlimitedRate = 1e12;
// Compaction at this multiple of the clients' write rate keeps up with them.
constexpr double kMaxWriteRateFactor = 5;
constexpr double kCatchUpSeconds = 10;
// Of settings.burst_garbage_bytes, for large bodies, whose moves cost little CPU time. See
// journal/large-puts.md.
constexpr double kExtentBurstFactor = 0.375;
// Ratios of the garbage to its allowance.
constexpr double kRampRatio = 1.02;
constexpr double kBehindRatio = 1.1;
constexpr Duration kSearchPause = std::chrono::milliseconds(1);
// Bounds the CPU time of searches that find nothing.
constexpr uint64_t kSearchedSegmentsPerTick = 8192;
// A store whose clients write less than kMinRateBytesPerSecond keeps this much more free space than
// garbage. A busy one keeps as much, because its garbage would cost several times more to regain.
constexpr uint64_t kIdleFreeSpaceFactor = 16;
// Checkpoints within each settings.erase_time, so that a crash loses few creation times.
constexpr int kCheckpointsPerEraseTime = 32;
constexpr Duration kMaxPostponement = std::chrono::minutes(10);

}  // namespace

void Compactor::on_tick() {
  idle_tick_count_ -= idle_tick_count_ == 0 ? 0 : 1;
  const std::chrono::duration<double> interval = context_.settings.probe_interval;
  const auto update_rate = [interval](double& bytes_per_s, uint64_t& tick_bytes, uint64_t bytes) {
    const auto added_bytes = static_cast<double>(bytes - std::exchange(tick_bytes, bytes));
    bytes_per_s = (bytes_per_s + (added_bytes / interval.count())) / 2;
  };
  update_rate(client_bytes_per_s_, tick_entry_bytes_, sequencer_.get_entry_bytes());
  update_rate(logged_bytes_per_s_, tick_logged_bytes_, log_.get_entry_bytes());
  const uint64_t position = log_.get_tail().position();
  if (std::exchange(tick_position_, position) != position ||
      ++tick_count_ % kFutilePauseTicks == 0 ||
      (passes_.empty() && pool_.get_garbage_bytes() > 2 * lowest_garbage_bytes_)) {
    lowest_garbage_bytes_ = pool_.get_garbage_bytes();
    futile_pass_count_ = 0;
  }
  // The index allocates space only when it is written.
  if (!has_index_space() && !pool_.is_file_system_full()) writer_.schedule_batch();
  dead_tick_count_ = pool_.has_dead_segments() ? dead_tick_count_ + 1 : 0;
  shrink_index();
  update();
  if (passes_.empty() && has_index_space() && !writer_.is_checkpoint_running() &&
      log_.get_queued_bytes() == 0 && pool_.retire_dead_head()) {
    close_head();
  }
  continue_erasure();
}

// A segment is closed by a durable frame in the next one. This record changes nothing else.
void Compactor::close_head() {
  log_.append_record(SegmentLog::kCompaction, make_body_record(0, {}), {}, {});
}

// The store reserves a multiple of the index's size, so removed rows can keep it full. RocksDB
// needs free space to compact them. A checkpoint needs little, and shrinks the journal.
void Compactor::shrink_index() {
  const bool is_needed =
      pool_.get_available_bytes() < kMaxBodyBytes && !pool_.is_file_system_full();
  context_.index->set_early_compaction(is_needed &&
                                       files_.get_free_bytes() >= files_.get_index_reserve() / 2);
  full_tick_count_ = is_needed ? full_tick_count_ + 1 : 0;
  const uint32_t max_tick_count = context_.missing_row_count == 0 ? kMaxDeadTicks : kMaxRefillTicks;
  if (full_tick_count_ >= max_tick_count && context_.index->may_shrink_by_flush()) {
    full_tick_count_ = 0;
    writer_.request_checkpoint({});
  }
}

void Compactor::continue_erasure() {
  const TimePoint now = context_.runtime.get_time();
  if (now - checkpoint_time_ >= context_.settings.erase_time / kCheckpointsPerEraseTime) {
    checkpoint_time_ = now;
    writer_.request_checkpoint({});
  }
  if (log_.get_queued_bytes() == 0 && pool_.retire_expired_head()) close_head();
  if (erased_id_ != 0 || (is_urgent() && !passes_.empty())) return;
  if (const std::optional<uint64_t> id = selector_.select_for_erasure(get_limits())) {
    PICKET_COVER("store_erased_segment");
    erased_id_ = *id;
    start_pass(*id);
    announce_needs();
  }
}

void Compactor::update() {
  if (context_.has_failed) return;
  if (pool_.has_dead_segments() && !writer_.is_checkpoint_running() &&
      (dead_tick_count_ >= kMaxDeadTicks || pool_.is_space_short() ||
       pool_.get_dead_bytes() >= pool_.get_release_threshold())) {
    dead_tick_count_ = 0;
    writer_.request_checkpoint({});
  }
  // S34: this shows whether a checkpoint fits, before the log needs one to continue.
  const bool is_log_ending =
      pool_.is_file_system_full() && pool_.get_writable_bytes() < pool_.get_segment_size() / 2;
  if (!std::exchange(is_log_ending_, is_log_ending) && is_log_ending)
    writer_.request_checkpoint({});
  start_space_passes();
  announce_needs();
}

void Compactor::start_space_passes() {
  while (idle_tick_count_ == 0 && !is_search_scheduled_ && needs_another_pass()) {
    // While space is short, only the gain counts.
    if (const std::optional<uint64_t> id = selector_.select_for_space(get_limits(), is_urgent())) {
      start_pass(*id);
    } else if (selector_.is_searching()) {
      is_search_scheduled_ = true;
      context_.runtime.start_timer(kSearchPause, [this] {
        is_search_scheduled_ = false;
        update();
      });
    } else {
      idle_tick_count_ = 1 + (pool_.get_segment_count() / kSearchedSegmentsPerTick);
    }
  }
}

uint64_t Compactor::get_free_space_allowance() const {
  const bool is_idle = client_bytes_per_s_ < kMinRateBytesPerSecond;
  return pool_.get_available_bytes() / (is_idle ? kIdleFreeSpaceFactor : 1);
}

double Compactor::get_garbage_ratio() const {
  const StoreSettings& settings = context_.settings;
  const auto excess_bytes = static_cast<uint64_t>(static_cast<double>(pool_.get_live_bytes()) *
                                                  (settings.max_space_amplification - 1));
  // Spares and dead segments take turns, so their sum is about constant.
  const uint64_t overhead_bytes = context_.index->get_disk_bytes() + (7 * pool_.get_segment_size());
  // A small, busy store may hold more: most of its bodies are replaced before they would be moved.
  const double extent_share =
      (client_bytes_per_s_ - logged_bytes_per_s_) / std::max(client_bytes_per_s_, 1.0);
  const double burst_bytes = static_cast<double>(settings.burst_garbage_bytes) *
                             std::lerp(1.0, kExtentBurstFactor, extent_share);
  const uint64_t busy_bytes =
      std::min(pool_.get_recent_write_bytes() * 2, static_cast<uint64_t>(burst_bytes));
  const uint64_t allowed_bytes = std::max(
      std::min(std::max(excess_bytes - std::min(overhead_bytes, excess_bytes / 2), busy_bytes),
               get_free_space_allowance()),
      pool_.get_segment_size());
  return static_cast<double>(pool_.get_garbage_bytes()) / static_cast<double>(allowed_bytes);
}

// Each move rewrites a row, and the index's last space is for deletes.
bool Compactor::has_index_space() const { return !context_.index->is_space_short(); }

bool Compactor::is_urgent() const {
  return pool_.is_space_short() || !pool_.get_lost_ids().empty();
}

// Space then matters more than latency: several passes run, and in the log their copies go first.
bool Compactor::is_behind() const {
  return is_urgent() || (get_garbage_ratio() > kBehindRatio && get_rate() > kSinglePassRate);
}

// From kRampRatio on, the rate doubles for each 2% more garbage, so it settles at the lowest one
// that keeps up with the writes. It is never far above what the writes and the excess garbage
// need, because a burst at the set rate would saturate a small host. Only a nearly full
// store always uses the set rate.
double Compactor::get_rate() const {
  if (is_urgent()) return kUnlimitedRate;
  const double ratio = get_garbage_ratio();
  const double doubling_count = std::clamp((ratio - kRampRatio) / 0.02, 0.0, 20.0);
  const double rate = std::max(static_cast<double>(rate_bytes_per_s_), kMinRateBytesPerSecond);
  const double write_rate = kMaxWriteRateFactor * client_bytes_per_s_;
  const double excess_bytes =
      static_cast<double>(pool_.get_garbage_bytes()) * (1 - (1 / std::max(ratio, 1.0)));
  const bool is_space_needed = pool_.get_garbage_bytes() > get_free_space_allowance();
  return std::clamp(write_rate + (excess_bytes / kCatchUpSeconds),
                    is_space_needed ? rate : kMinRateBytesPerSecond,
                    std::clamp(write_rate, rate, rate * std::exp2(doubling_count)));
}

uint64_t Compactor::get_reserved_bytes() const {
  uint64_t bytes = replacement_bytes_;
  for (const auto& [id, pass] : passes_) bytes += pass.get_remaining_bytes();
  return bytes;
}

// Deletes wait for a pass rather than push its copies into the last file, which would end it.
void Compactor::announce_needs() {
  uint64_t bytes = get_reserved_bytes();
  if (bytes != 0 && !passes_.empty()) bytes += pool_.get_delete_reserve(passes_.begin()->first);
  log_.set_compaction_needs(bytes, is_behind());
}

void Compactor::abandon_passes() {
  for (auto& [id, pass] : passes_) pass.abandon();
}

bool Compactor::needs_another_pass() const {
  if (futile_pass_count_ >= kMaxFutilePasses || !has_index_space()) return false;
  if (passes_.empty()) return is_urgent() || get_garbage_ratio() > 1;
  // The reserve of a full disk is enough for one pass, and one scan finds every lost segment.
  return passes_.size() < kMaxRunningPasses && !is_urgent() && is_behind();
}

// Erasure runs at its own low rate, unless its pass runs instead of one that space needs.
double Compactor::get_pass_rate(uint64_t id) const {
  const double rate = get_rate() / static_cast<double>(passes_.size());
  if (id != erased_id_) return rate;
  return std::max({files_.get_erasure_bytes_per_s(), kMinRateBytesPerSecond,
                   is_urgent() || get_garbage_ratio() > 1 ? rate : 0});
}

SegmentSelector::Limits Compactor::get_limits() const {
  return {[this](uint64_t id) { return passes_.contains(id) || postponed_ids_.contains(id); },
          subtract_saturating(pool_.get_writable_bytes(), get_reserved_bytes())};
}

// The pass that postponed the segment began with space for all of its bodies. So the rest fits,
// unless a later pass has taken that space, and then the segment of that one can be released.
bool Compactor::can_release_segment(uint64_t id) const {
  const Segment* segment = pool_.find_segment(id);
  return segment != nullptr && postponed_ids_.contains(id) && has_index_space() &&
         get_move_bytes(*segment) + pool_.get_delete_reserve(id) <= get_limits().max_move_bytes;
}

void Compactor::replace_unreadable_body(uint64_t id, GroupId group,
                                        const proto::ObjectRecord& record, Buffer body,
                                        std::function<void()> done) {
  if (!can_release_segment(id)) return context_.runtime.defer(std::move(done));
  const uint64_t size = body.size();
  replacement_bytes_ += size;
  // Unlike a copy segment, the log is replayed, so the body stays present after a crash.
  sequencer_.append_body(SegmentLog::kCompaction, to_number(group), record, std::move(body),
                         [this, size, done = std::move(done)] {
                           replacement_bytes_ -= size;
                           writer_.wait_until_written(done);
                         });
}

void Compactor::start_pass(uint64_t id) {
  CompactionPass::Listener listener{
      [this, id] { return get_pass_rate(id); },
      [this, id] {
        return has_index_space() &&
               get_reserved_bytes() + pool_.get_delete_reserve(id) <= pool_.get_writable_bytes();
      },
      [this, id](bool is_conclusive) { erase_remainder(id, is_conclusive); }};
  const Segment& segment = *pool_.find_segment(id);
  passes_.try_emplace(id, context_, pool_, copies_, writer_, groups_, cache_, std::move(listener))
      .first->second.start(id, pool_.get_lost_ids().contains(id) || segment.compaction_count != 0);
}

// A segment that stays for its unreadable bodies loses its dead ones in place, when those are due.
void Compactor::erase_remainder(uint64_t id, bool is_conclusive) {
  std::erase_if(erased_live_bytes_,
                [this](const auto& item) { return pool_.find_segment(item.first) == nullptr; });
  const BodySizes* bodies = passes_.at(id).find_remaining_bodies();
  const Segment* segment = pool_.find_segment(id);
  if (bodies == nullptr || !files_.needs_erasure(*segment, files_.get_wall_time_ms()) ||
      erased_live_bytes_[id] == segment->get_live_bytes()) {
    return finish_pass(id, is_conclusive);
  }
  erase_dead_blocks(context_, pool_, writer_, id, *bodies,
                    [=, this, live_bytes = segment->get_live_bytes()](bool is_erased) {
                      if (is_erased) erased_live_bytes_[id] = live_bytes;
                      finish_pass(id, is_conclusive);
                    });
}

void Compactor::finish_pass(uint64_t id, bool is_conclusive) {
  if (passes_.at(id).has_unreadable_bodies()) {
    postponed_ids_.insert(id);
    context_.runtime.start_timer(
        std::min(kMaxPostponement, context_.settings.erase_time / kCheckpointsPerEraseTime),
        [this, id] { postponed_ids_.erase(id); });
  }
  passes_.erase(id);
  const uint64_t garbage_bytes = pool_.get_garbage_bytes();
  const bool is_futile = garbage_bytes >= lowest_garbage_bytes_ &&
                         log_.get_tail().position() == tick_position_ &&
                         pool_.get_lost_ids().empty();
  futile_pass_count_ = is_futile && is_conclusive ? futile_pass_count_ + 1 : 0;
  lowest_garbage_bytes_ = std::min(lowest_garbage_bytes_, garbage_bytes);
  idle_tick_count_ = 0;
  const Segment* segment = pool_.find_segment(id);
  if (segment != nullptr && segment->get_live_bytes() != 0) {
    if (!is_conclusive) {
      idle_tick_count_ = 1;
    } else if (pool_.count_compaction(id) == kMaxCompactionAttempts) {
      log(LogLevel::kError, "segment {} stays: the index counts {} live bytes in it, but no body",
          id, segment->get_live_bytes());
    }
  }
  const bool has_erased = id == erased_id_;
  if (has_erased) erased_id_ = 0;
  update();
  if (has_erased && is_conclusive && !context_.has_failed) continue_erasure();
}

}  // namespace picket
