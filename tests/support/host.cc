#include "support/host.h"

#include "base/check.h"
#include "support/world.h"

namespace picket::sim {
namespace {

using namespace std::chrono_literals;

constexpr int64_t kMillion = 1'000'000;

}  // namespace

Host::Host(World& world, uint32_t index, std::string address)
    : world_(world),
      index_(index),
      address_(std::move(address)),
      disk_(*this),
      clock_base_(world.get_random().draw_duration({1s, 1000h})),
      clock_base_time_(world.get_time()) {}

Host::~Host() = default;

Process& Host::start_process(Endpoint identity) {
  PICKET_CHECK(process_ == nullptr);
  has_power_ = true;
  if (identity.role == Role::kClient) {
    identity.id = world_.allocate_process_id();
  }
  process_ = processes_.emplace_back(std::make_unique<Process>(*this, identity)).get();
  return *process_;
}

void Host::end_process() {
  restart_clock();
  if (process_ != nullptr) {
    process_->terminate();
    process_ = nullptr;
  }
  disk_.interrupt_operations();
  body_disk_.interrupt_operations();
}

void Host::kill_process() {
  if (process_ != nullptr) {
    world_.get_network().close_connections(*process_);
  }
  end_process();
}

void Host::cut_power() {
  end_process();
  has_power_ = false;
  disk_.clear_marker();
  clock_base_ = TimePoint(world_.get_random().draw_duration({1s, 30s}));
  clock_base_time_ = world_.get_time();
}

TimePoint Host::get_time() const {
  const Duration elapsed = clock_stop_time_.value_or(world_.get_time()) - clock_base_time_;
  return clock_base_ + elapsed + elapsed * drift_ppm_ / kMillion;
}

Duration Host::convert_to_true_duration(Duration duration) const {
  if (drift_ppm_ == 0 || duration <= Duration::zero()) {
    return duration;
  }
  const auto scaled = __int128_t{duration.count()} * kMillion / (kMillion + drift_ppm_);
  return Duration(static_cast<int64_t>(scaled) + 3);  // Covers the rounding here and in get_time().
}

void Host::set_clock_drift(int64_t drift_ppm) {
  clock_base_ = get_time();
  clock_base_time_ = clock_stop_time_.value_or(world_.get_time());
  drift_ppm_ = drift_ppm;
}

void Host::stop_clock() { clock_stop_time_ = clock_stop_time_.value_or(world_.get_time()); }

Duration Host::restart_clock() {
  const Duration duration = world_.get_time() - clock_stop_time_.value_or(world_.get_time());
  clock_base_time_ += duration;
  clock_stop_time_.reset();
  return duration;
}

}  // namespace picket::sim
