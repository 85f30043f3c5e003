#include "store/compactor.h"

#include <algorithm>
#include <cmath>

#include "base/log.h"

namespace picket {
namespace {

// Of passes that leave live bytes in a segment. Only the first reads frames.
constexpr uint32_t kMaxAttemptCount = 4;
// A pass reads, looks up and writes in turn, so it takes several to keep up with a busy disk.
constexpr size_t kMaxRunningPasses = 4;
constexpr uint32_t kMaxDeadTicks = 10;
// Copies have padding too. If that is all the garbage, further passes gain nothing.
constexpr uint32_t kMaxFutilePasses = 16;
constexpr uint32_t kFutilePauseTicks = 1200;
constexpr double kMinRateBytesPerSecond = 1 << 20;
constexpr double kSinglePassRate = 128 << 20;
constexpr double kUnlimitedRate = 1e12;
// Compaction at this multiple of the clients' write rate keeps up with them.
constexpr double kMaxWriteRateFactor = 5;
constexpr double kCatchUpSeconds = 10;
// Ratios of the garbage to its allowance.
constexpr double kRampRatio = 1.02;
constexpr double kBehindRatio = 1.1;

// What moving the segment's bodies writes at most.
uint64_t get_move_bytes(const Segment& segment) {
  if (segment.file_name.empty()) return 0;
  return segment.get_live_bytes() + (segment.get_live_bytes() / 8) + (2 * kDiskBlockBytes);
}

}  // namespace

void Compactor::on_tick() {
  is_idle_until_tick_ = false;
  const uint64_t bytes = log_.get_entry_bytes();
  const std::chrono::duration<double> interval = context_.settings.probe_interval;
  const double bytes_per_s =
      static_cast<double>(bytes - std::exchange(tick_entry_bytes_, bytes)) / interval.count();
  client_bytes_per_s_ = (client_bytes_per_s_ + bytes_per_s) / 2;
  const uint64_t position = log_.get_tail().position();
  if (std::exchange(tick_position_, position) != position ||
      ++tick_count_ % kFutilePauseTicks == 0 ||
      (passes_.empty() && pool_.get_garbage_bytes() > 2 * lowest_garbage_bytes_)) {
    lowest_garbage_bytes_ = pool_.get_garbage_bytes();
    futile_pass_count_ = 0;
  }
  dead_tick_count_ = pool_.has_dead_segments() ? dead_tick_count_ + 1 : 0;
  update();
}

void Compactor::update() {
  if (context_.has_failed) return;
  if (pool_.has_dead_segments() && !writer_.is_checkpoint_running() &&
      (dead_tick_count_ >= kMaxDeadTicks || pool_.is_space_short() ||
       pool_.get_dead_bytes() >= context_.settings.checkpoint_bytes)) {
    dead_tick_count_ = 0;
    writer_.request_checkpoint({});
  }
  while (!is_idle_until_tick_ && needs_another_pass()) {
    const std::optional<uint64_t> id = select_segment();
    if (id) {
      start_pass(*id);
    } else {
      is_idle_until_tick_ = true;
    }
  }
  log_.set_compaction_needs(get_reserved_bytes(), is_behind());
}

double Compactor::get_garbage_ratio() const {
  const StoreSettings& settings = context_.settings;
  const auto excess_bytes = static_cast<uint64_t>(static_cast<double>(pool_.get_live_bytes()) *
                                                  (settings.max_space_amplification - 1));
  // Spares and dead segments take turns, so their sum is about constant.
  const uint64_t overhead_bytes = context_.index->get_disk_bytes() + (7 * pool_.get_segment_size());
  // A small, busy store may hold more: most of its bodies are replaced before they would be moved.
  const uint64_t allowed_bytes =
      std::max({excess_bytes - std::min(overhead_bytes, excess_bytes / 2),
                std::min(pool_.get_recent_write_bytes() * 2, settings.burst_garbage_bytes),
                pool_.get_segment_size()});
  return static_cast<double>(pool_.get_garbage_bytes()) / static_cast<double>(allowed_bytes);
}

bool Compactor::is_urgent() const {
  return pool_.is_space_short() || !pool_.get_lost_ids().empty();
}

// Space then matters more than latency: several passes run, and in the log their copies go first.
bool Compactor::is_behind() const {
  return is_urgent() || (get_garbage_ratio() > kBehindRatio && get_rate() > kSinglePassRate);
}

// From kRampRatio on, the rate doubles for each 2% more garbage, so it settles at the lowest one
// that keeps up with the writes. It is never far above what the writes and the excess garbage
// need, because a burst at the set rate would saturate a small host.
double Compactor::get_rate() const {
  if (is_urgent()) return kUnlimitedRate;
  const double ratio = get_garbage_ratio();
  const double doubling_count = std::clamp((ratio - kRampRatio) / 0.02, 0.0, 20.0);
  const double rate = std::max(static_cast<double>(rate_bytes_per_s_), kMinRateBytesPerSecond);
  const double write_rate = kMaxWriteRateFactor * client_bytes_per_s_;
  const double excess_bytes =
      static_cast<double>(pool_.get_garbage_bytes()) * (1 - (1 / std::max(ratio, 1.0)));
  return std::clamp(write_rate + (excess_bytes / kCatchUpSeconds), kMinRateBytesPerSecond,
                    std::clamp(write_rate, rate, rate * std::exp2(doubling_count)));
}

uint64_t Compactor::get_reserved_bytes() const {
  uint64_t bytes = 0;
  for (const auto& [id, pass] : passes_) {
    const auto found = pool_.get_segments().find(id);
    if (found != pool_.get_segments().end()) bytes += get_move_bytes(found->second);
  }
  return bytes;
}

bool Compactor::needs_another_pass() const {
  if (futile_pass_count_ >= kMaxFutilePasses) return false;
  if (passes_.empty()) return is_urgent() || get_garbage_ratio() > 1;
  // The reserve of a full disk is enough for one pass, and one scan finds every lost segment.
  return passes_.size() < kMaxRunningPasses && !is_urgent() && is_behind();
}

// It weighs the bytes freed for each byte moved by the segment's age, because a young segment's
// bodies are likely to die soon without being moved. While space is short, only the gain counts.
std::optional<uint64_t> Compactor::select_segment() const {
  const uint64_t writable_bytes = pool_.get_writable_bytes();
  const uint64_t reserved_bytes = get_reserved_bytes();
  std::optional<uint64_t> best_id;
  double best_score = 0;
  const double min_gain = pool_.get_available_bytes() == 0 ? 1.0 / 64 : 1.0 / 16;
  const bool ignores_age = is_urgent();
  for (const auto& [id, segment] : pool_.get_segments()) {
    if (segment.get_live_bytes() == 0 || segment.compaction_count >= kMaxAttemptCount ||
        passes_.contains(id)) {
      continue;
    }
    if (segment.file_name.empty()) return id;
    const uint64_t kept_bytes = round_up_to_block(segment.get_live_bytes()) + segment.unused_bytes;
    if (!pool_.is_closed(id) || kept_bytes >= segment.size ||
        reserved_bytes + get_move_bytes(segment) > writable_bytes) {
      continue;
    }
    const double gain = 1 - (static_cast<double>(kept_bytes) / static_cast<double>(segment.size));
    const uint64_t age = ignores_age ? 1 : log_.get_tail().segment() - id;
    const double score = gain / (1 - gain) * std::sqrt(static_cast<double>(age));
    if (gain > min_gain && score > best_score) {
      best_score = score;
      best_id = id;
    }
  }
  return best_id;
}

void Compactor::start_pass(uint64_t id) {
  CompactionPass::Listener listener{
      [this] { return get_rate() / static_cast<double>(passes_.size()); },
      [this, id](bool is_conclusive) { finish_pass(id, is_conclusive); }};
  const Segment& segment = pool_.get_segments().at(id);
  passes_.try_emplace(id, context_, pool_, copies_, writer_, groups_, cache_, std::move(listener))
      .first->second.start(id, segment.file_name.empty() || segment.compaction_count != 0);
}

void Compactor::finish_pass(uint64_t id, bool is_conclusive) {
  passes_.erase(id);
  const uint64_t garbage_bytes = pool_.get_garbage_bytes();
  const bool is_futile = garbage_bytes >= lowest_garbage_bytes_ &&
                         log_.get_tail().position() == tick_position_ &&
                         pool_.get_lost_ids().empty();
  futile_pass_count_ = is_futile && is_conclusive ? futile_pass_count_ + 1 : 0;
  lowest_garbage_bytes_ = std::min(lowest_garbage_bytes_, garbage_bytes);
  is_idle_until_tick_ = false;
  const auto found = pool_.get_segments().find(id);
  if (found != pool_.get_segments().end() && found->second.get_live_bytes() != 0) {
    if (!is_conclusive) {
      is_idle_until_tick_ = true;
    } else if (pool_.count_compaction(id) == kMaxAttemptCount) {
      log(LogLevel::kError, "segment {} stays: the index counts {} live bytes in it, but no body",
          id, found->second.get_live_bytes());
    }
  }
  update();
}

}  // namespace picket
