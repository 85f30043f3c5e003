#include "support/process.h"

#include <algorithm>

#include "base/check.h"
#include "support/world.h"

namespace picket::sim {

Process::Process(Host& host, Endpoint identity)
    : host_(host),
      world_(host.get_world()),
      identity_(identity),
      random_(world_.get_random().draw_bits()),
      events_{.name = host.get_address()} {}

TimePoint Process::get_time() { return host_.get_time(); }

// Code takes no time, so only a host with a limited capacity is ever busy.
Duration Process::get_busy_time() {
  return world_.get_network().get_capacity_model().get_busy_time(host_);
}

std::chrono::system_clock::time_point Process::get_wall_time() {
  constexpr std::chrono::sys_days kStartDate = std::chrono::year(2025) / 1 / 1;
  return kStartDate + world_.get_time() + host_.wall_clock_offset;
}

void Process::schedule(Duration delay, std::function<void()> callback) {
  if (is_alive_) {
    world_.schedule(delay, std::move(callback), &events_);
  }
}

TimerId Process::start_timer(Duration delay, std::function<void()> callback) {
  if (!is_alive_) {
    return {};
  }
  return TimerId{to_number(world_.schedule(host_.convert_to_true_duration(delay),
                                           std::move(callback), &events_, /*is_timer=*/true))};
}

void Process::cancel_timer(TimerId timer) { world_.cancel(EventId{to_number(timer)}); }

void Process::defer(std::function<void()> callback) { schedule({}, std::move(callback)); }

void Process::run_in_background(uint32_t queue, std::function<void()> work,
                                std::function<void()> done) {
  PICKET_CHECK(queue < kWorkQueueCount);
  const Duration now = world_.get_time();
  Duration delay = world_.get_random().draw_duration(background_latency);
  if (queue != kUnorderedQueue) {
    delay = std::max(delay, work_end_times_[queue] - now);
    work_end_times_[queue] = now + delay;
  }
  schedule(delay, std::move(work));
  if (done) {
    schedule(delay + background_latency.minimum, std::move(done));
  }
}

Process::Link& Process::get_link(const Endpoint& peer) {
  std::unique_ptr<Link>& link = links_[peer];
  if (link == nullptr) {
    link = std::make_unique<Link>();
  }
  return *link;
}

void Process::set_address(const Endpoint& server, const std::string& address) {
  Link& link = get_link(server);
  if (link.address != address) {
    link.address = address;
    link.host = world_.find_host(address);
    if (link.connected != nullptr && &link.connected->get_host() != link.host) {
      link.connected = nullptr;
    }
  }
}

BulkProgress Process::get_bulk_progress(const Endpoint& peer) {
  const auto found = links_.find(peer);
  if (found == links_.end()) {
    return {};
  }
  const Link& link = *found->second;
  const std::unique_ptr<Stream>& stream = link.streams[to_number(Lane::kBulk)];
  return {stream ? stream->queued_bytes : 0, link.sent_bulk_bytes, link.received_bulk_bytes};
}

void Process::send(const Endpoint& receiver, Lane lane, const proto::Envelope& envelope,
                   std::span<const Buffer> bodies) {
  if (is_alive_) {
    world_.get_network().send(*this, receiver, lane, envelope, bodies);
  }
}

void Process::stop(const std::string& error) {
  if (!is_alive_) {
    return;
  }
  is_alive_ = false;
  events_.is_paused = true;
  world_.schedule({}, [this, error] {
    if (host_.get_process() == this) {
      host_.kill_process();
      if (host_.on_exit) {
        host_.on_exit(error);
      }
    }
  });
}

void Process::freeze() {
  pause();
  host_.stop_clock();
}

void Process::resume() {
  resume(world_.get_random().draw_choice(
      {ResumeOrder::kByTime, ResumeOrder::kTimersFirst, ResumeOrder::kTimersLast}));
}

void Process::resume(ResumeOrder order) {
  if (is_alive_) {
    const Duration duration = host_.restart_clock();
    events_.frozen_duration += duration;
    if (host_.freezes_wall_clock) host_.wall_clock_offset -= duration;
    world_.resume(events_, order);
  }
}

void Process::terminate() {
  PICKET_CHECK(world_.get_current_owner() != &events_);
  is_alive_ = false;
  handler_ = nullptr;
  world_.cancel_all(&events_);
  while (!objects_.empty()) {
    objects_.pop_back();
  }
  events_.overdue_events = {};
}

}  // namespace picket::sim
