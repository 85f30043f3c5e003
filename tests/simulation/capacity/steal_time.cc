#include "simulation/capacity/steal_time.h"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace picket::sim {
namespace {

using namespace std::chrono_literals;

// A host with a higher fraction has both more and longer stalls. At 0.5, their mean is 7 ms.
constexpr double kMedianStallMsPerFraction = 7;
constexpr double kStallSigma = 1.2;
constexpr double kMaxStallMs = 400;

Duration convert_milliseconds(double duration_ms) {
  return std::chrono::duration_cast<Duration>(1ms * duration_ms);
}

}  // namespace

void StealTime::set_fraction(Host& host, double fraction) {
  State& state = states_[host.get_index()];
  state.fraction = fraction;
  if (!state.is_scheduled) schedule_stall(host);
}

double StealTime::get_fraction(const Host& host) const {
  const auto found = states_.find(host.get_index());
  return found == states_.end() ? 0 : found->second.fraction;
}

// Returns a value in (0, 1].
double StealTime::draw_fraction() {
  return static_cast<double>((random_.draw_bits() >> 11) + 1) * 0x1p-53;
}

void StealTime::schedule_stall(Host& host) {
  State& state = states_[host.get_index()];
  const double fraction = state.fraction;
  state.is_scheduled = fraction > 0;
  if (!state.is_scheduled) return;
  const double median_ms = kMedianStallMsPerFraction * std::max(fraction, 0.2);
  const double mean_ms = median_ms * std::exp(kStallSigma * kStallSigma / 2);
  const double gap_ms = -std::log(draw_fraction()) * mean_ms * (1 - fraction) / fraction;
  const double radius = std::sqrt(-2 * std::log(draw_fraction()));
  const double normal = radius * std::cos(2 * std::numbers::pi * draw_fraction());
  const Duration duration =
      convert_milliseconds(std::min(median_ms * std::exp(kStallSigma * normal), kMaxStallMs));
  world_.schedule(convert_milliseconds(gap_ms), [this, &host, duration] {
    CapacityModel& model = world_.get_network().get_capacity_model();
    if (model.is_limited(host)) model.stall_core(host, duration);
    Process* process = host.get_process();
    if (process != nullptr && process->is_paused()) process = nullptr;
    if (process != nullptr) process->pause();
    world_.schedule(duration, [this, &host, process] {
      if (process != nullptr) process->resume(ResumeOrder::kByTime);
      schedule_stall(host);
    });
  });
}

}  // namespace picket::sim
