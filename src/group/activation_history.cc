#include "group/activation_history.h"

#include <algorithm>

#include "base/test_hooks.h"

namespace picket {
namespace {

// Together, these span two default leases.
constexpr Duration kMinActivationGap = std::chrono::seconds(4);
constexpr size_t kMaxActivationCount = 16;

}  // namespace

void ActivationHistory::add_entry(const proto::LogEntry& entry, Epoch previous_epoch,
                                  TimePoint now) {
  if (entry.feed().starts_inherited_leases() && !PICKET_WEAKENED("feed_ignores_announced_leases")) {
    return clear();
  }
  const Epoch epoch{entry.object().epoch()};
  if (epoch == previous_epoch) return;
  if (!entry.feed().announces_inherited_leases()) return clear();
  if (!activations_.empty() && now - activations_.back().time < kMinActivationGap) return;
  if (activations_.size() == kMaxActivationCount) activations_.erase(activations_.begin());
  activations_.push_back({epoch, now});
}

ActivationHistory ActivationHistory::select_intervals(Epoch after, Epoch before) const {
  ActivationHistory history = *this;
  std::erase_if(history.activations_, [&](const Activation& activation) {
    return activation.epoch <= after || activation.epoch >= before;
  });
  return history;
}

std::optional<TimePoint> ActivationHistory::find_fence_time(Epoch row_epoch) const {
  const auto found = std::ranges::find_if(activations_, [&](const Activation& activation) {
    return activation.epoch > row_epoch || PICKET_WEAKENED("feed_fences_rows_of_later_intervals");
  });
  return found == activations_.end() ? std::nullopt : std::optional(found->time);
}

}  // namespace picket
