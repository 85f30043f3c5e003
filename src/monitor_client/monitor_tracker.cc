#include "monitor_client/monitor_tracker.h"

#include <algorithm>
#include <ranges>

#include "base/test_hooks.h"
#include "monitor_client/server_report.h"
#include "proto/envelope.pb.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMapSourcePingInterval = 1s;
constexpr Duration kIdlePingInterval = 5s;
// While no leader is known, the interval doubles from the first of these to the second.
constexpr Duration kMinSearchInterval = 50ms;
constexpr Duration kMaxSearchInterval = 500ms;
constexpr Duration kPingTimeout = 900ms;
constexpr Duration kForwardingHoldTime = 10s;
// A link that loses large packets passes small pings again after each new connection. So while a
// follower forwards, the leader's pings and their answers exceed a jumbo frame.
constexpr size_t kPingPaddingBytes = 10'000;
// Terms restart when the monitors are rebuilt, so a high term must not be believed forever.
constexpr Duration kNoticeLifetime = 7s;

}  // namespace

MonitorTracker::MonitorTracker(Runtime& runtime, const ClusterMap& map,
                               const std::vector<std::string>& addresses,
                               std::function<void()> on_leader_change)
    : runtime_(runtime),
      map_(map),
      on_leader_change_(std::move(on_leader_change)),
      reload_count_(get_reloaded_monitor_addresses().reload_count),
      search_interval_(kMinSearchInterval) {
  add_links(addresses);
  size_t link_count = 0;
  for (const auto& [id, link] : links_) {
    if (runtime_.get_random() % ++link_count == 0) map_source_ = id;
  }
  schedule_pings(0s);
}

void MonitorTracker::add_links(const std::vector<std::string>& addresses) {
  for (uint32_t id = 0; id < addresses.size(); ++id) {
    if (addresses[id].empty()) continue;
    Link& link = links_[id];
    // An address that works may be newer than the configured one.
    if (has_recent_notice(link) && !link.lost_connection) continue;
    runtime_.set_address(make_monitor_endpoint(id), addresses[id]);
    link.address = addresses[id];
  }
}

MonitorTracker::~MonitorTracker() { runtime_.cancel_timer(timer_); }

std::vector<uint32_t> MonitorTracker::get_monitor_ids() const {
  const auto ids = std::views::keys(links_);
  return {ids.begin(), ids.end()};
}

bool MonitorTracker::has_recent_notice(const Link& link) const {
  return link.notice_time && runtime_.get_time() - *link.notice_time < kNoticeLifetime;
}

bool MonitorTracker::is_responsive(const Link& link) const {
  return !link.lost_connection &&
         (!link.unanswered_since || runtime_.get_time() - *link.unanswered_since < kPingTimeout);
}

void MonitorTracker::test_route() {
  const auto found = links_.find(get_route().value_or(map_source_));
  if (found == links_.end()) return;
  Link& link = found->second;
  const TimePoint time = link.ping_time + kMapSourcePingInterval;
  if (time >= link.next_ping_time) return;
  link.next_ping_time = time;
  schedule_pings(0s);
}

// A monitor that has heard a majority of its cluster knows more than one that is cut off.
std::string MonitorTracker::get_problem() const {
  std::string problem;
  for (const auto& [id, link] : links_) {
    if (link.problem.empty() || !has_recent_notice(link)) continue;
    if (!link.withholds_map) return link.problem;
    problem = link.problem;
  }
  return problem;
}

void MonitorTracker::on_boot_request(const proto::BootRequest& request) {
  stored_cluster_id_ = request.cluster_id();
  stored_epoch_ = std::max(request.last_boot_id(), request.last_map_epoch());
  for (const proto::ReplicaPosition& replica : request.replicas()) {
    stored_epoch_ = std::max(stored_epoch_, replica.epoch());
  }
  if (own_address_ == request.address()) return;
  own_address_ = request.address();
  for (auto& [id, link] : links_) link.next_ping_time = {};
  schedule_pings(0s);
}

void MonitorTracker::on_notice(uint32_t monitor, const proto::MonitorNotice& notice) {
  Link& link = links_[monitor];
  const bool was_lost = std::exchange(link.lost_connection, false);
  // Any other notice does not show that the monitor hears this process.
  if (notice.monitors_size() > 0 || !notice.has_leader()) {
    link.unanswered_since.reset();
    link.can_forward = notice.can_forward();
  }
  link.notice_time = runtime_.get_time();
  link.leader = notice.has_leader() ? std::optional(notice.leader()) : std::nullopt;
  link.term = notice.term();
  link.problem = notice.problem();
  link.withholds_map = notice.withholds_map();
  if (notice.has_ping_wall_time_s()) update_clock_offset(monitor, notice);
  learn_leader_address(notice);
  if (links_.contains(map_source_) && links_.at(map_source_).withholds_map &&
      !notice.withholds_map()) {
    replace_map_source();
    schedule_pings(0s);
  }
  update_leader(was_lost && get_route() == monitor);
  if (leader_ == monitor && notice.monitors_size() > 0) update_monitors(notice);
}

int64_t MonitorTracker::get_wall_time_s() const {
  return runtime_.get_wall_time().time_since_epoch() / 1s;
}

// The monitor read its clock between the ping and now, so a delay or a pause adds no offset. A
// majority must answer, and the closest one counts, so a monitor's wrong clock adds none either.
void MonitorTracker::update_clock_offset(uint32_t monitor, const proto::MonitorNotice& notice) {
  constexpr int64_t kMaxTimeS = int64_t{1} << 40;
  const auto subtract_monitor_time = [&](int64_t time_s) {
    return std::clamp(time_s, -kMaxTimeS, kMaxTimeS) -
           std::clamp(notice.wall_time_s(), -kMaxTimeS, kMaxTimeS);
  };
  const std::chrono::seconds lower_bound(subtract_monitor_time(notice.ping_wall_time_s()));
  const std::chrono::seconds upper_bound(subtract_monitor_time(get_wall_time_s()));
  // A ping from before a long pause or a step of the clock measures nothing.
  if (std::chrono::abs(upper_bound - lower_bound) > kNoticeLifetime) return;
  std::vector<uint32_t> live_monitors;
  for (const auto& [id, link] : links_) {
    if (has_recent_notice(link)) live_monitors.push_back(id);
  }
  publish_clock_offset(monitor, std::min(std::max(lower_bound, 0s), upper_bound), live_monitors,
                       links_.size());
}

void MonitorTracker::on_connection_lost(uint32_t monitor) {
  const auto found = links_.find(monitor);
  if (found == links_.end() || std::exchange(found->second.lost_connection, true)) return;
  // The monitor may have restarted and forgotten this process.
  found->second.next_ping_time = runtime_.get_time() + kMinSearchInterval;
  if (monitor == map_source_) replace_map_source();
  schedule_pings(0s);
}

void MonitorTracker::schedule_pings(Duration delay) {
  runtime_.cancel_timer(timer_);
  timer_ = runtime_.start_timer(delay, [this] { send_due_pings(); });
}

void MonitorTracker::send_due_pings() {
  if (links_.empty()) return;
  // The leader's next notice removes the links of former monitors.
  const ReloadedMonitorAddresses reloaded = get_reloaded_monitor_addresses();
  const TimePoint now = runtime_.get_time();
  if (std::exchange(reload_count_, reloaded.reload_count) != reloaded.reload_count) {
    add_links(reloaded.addresses);
    // By then, a monitor that had just failed has no recent notice.
    reload_repeat_time_ = now + kNoticeLifetime;
  } else if (reload_repeat_time_ && now >= *reload_repeat_time_) {
    // A link that is gone was removed by the leader.
    std::vector<std::string> addresses = reloaded.addresses;
    for (uint32_t id = 0; id < addresses.size(); ++id) {
      if (!links_.contains(id)) addresses[id].clear();
    }
    add_links(addresses);
    reload_repeat_time_.reset();
  }
  const std::optional<TimePoint> unanswered_since = links_.at(map_source_).unanswered_since;
  if (unanswered_since && now - *unanswered_since >= kPingTimeout) replace_map_source();
  const bool has_new_route = update_forwarder();

  const bool is_searching = !leader_ || map_.epoch == Epoch{};
  TimePoint next_time = TimePoint::max();
  for (auto& [id, link] : links_) {
    if (link.next_ping_time <= now) {
      proto::Envelope envelope;
      proto::MonitorPing& ping = *envelope.mutable_monitor()->mutable_ping();
      ping.set_known_epoch(to_number(map_.epoch));
      const bool has_map = map_.epoch != Epoch{};
      ping.set_cluster_id(has_map ? map_.cluster_id : stored_cluster_id_);
      ping.set_stored_epoch(stored_epoch_);
      ping.set_monitor_count(links_.size());
      ping.set_subscribe(id == map_source_);
      ping.set_map_source(map_source_);
      ping.set_forwards_report(id == forwarder_);
      ping.set_address(own_address_);
      ping.set_feature_version(kFeatureVersion);
      if (auto report = get_server_report()) {
        *ping.mutable_server() = *std::move(report);
        ping.set_wall_time_s(get_wall_time_s());
      }
      std::vector<Buffer> padding;
      if (forwarder_ && id == leader_ && !PICKET_WEAKENED("small_pings_while_forwarding")) {
        padding.push_back(Buffer::from_string(std::string(kPingPaddingBytes, '\0')));
      }
      runtime_.send(make_monitor_endpoint(id), Lane::kControl, envelope, padding);
      // A revocation can wait for the epoch in a gateway's report.
      const bool is_gateway = ping.server().kind() == proto::ServerReport::KIND_GATEWAY;
      const bool is_urgent = id == map_source_ || id == forwarder_ || is_gateway ||
                             link.unanswered_since || link.lost_connection;
      const Duration interval = is_urgent ? kMapSourcePingInterval : kIdlePingInterval;
      link.next_ping_time = now + (is_searching ? search_interval_ : interval);
      link.ping_time = now;
      link.unanswered_since = link.unanswered_since.value_or(now);
    }
    next_time = std::min(next_time, link.next_ping_time);
  }
  search_interval_ =
      is_searching ? std::min(2 * search_interval_, kMaxSearchInterval) : kMinSearchInterval;
  schedule_pings(next_time - now);
  if (has_new_route) on_leader_change_();
}

void MonitorTracker::update_leader(bool may_have_lost_messages) {
  const Link* newest = nullptr;
  for (const auto& [id, link] : links_) {
    const bool names_leader = link.leader && has_recent_notice(link);
    if (names_leader && (newest == nullptr || link.term > newest->term)) newest = &link;
  }
  const std::optional<uint32_t> leader = newest != nullptr ? newest->leader : std::nullopt;
  const uint64_t term = newest != nullptr ? newest->term : 0;
  const bool is_new_leader = leader != leader_ || term != leader_term_;
  if (is_new_leader) forwarder_.reset();
  leader_ = leader;
  leader_term_ = term;
  const bool has_new_route = update_forwarder();
  if (leader_ && (is_new_leader || has_new_route || may_have_lost_messages)) on_leader_change_();
}

bool MonitorTracker::update_forwarder() {
  const auto can_forward = [this](const Link& link) {
    return link.can_forward && link.leader == leader_ && link.term == leader_term_ &&
           has_recent_notice(link) && is_responsive(link);
  };
  const auto leader = leader_ ? links_.find(*leader_) : links_.end();
  const auto forwarder = forwarder_ ? links_.find(*forwarder_) : links_.end();
  const bool has_forwarder = forwarder != links_.end() && can_forward(forwarder->second);
  const TimePoint now = runtime_.get_time();
  if (leader != links_.end() && is_responsive(leader->second)) {
    if (has_forwarder && now < direct_route_time_) return false;
    return std::exchange(forwarder_, std::nullopt).has_value() && !has_forwarder;
  }
  direct_route_time_ = now + kForwardingHoldTime;
  if (has_forwarder) return false;
  std::vector<uint32_t> candidates;
  for (const auto& [id, link] : links_) {
    if (id != leader_ && can_forward(link)) candidates.push_back(id);
  }
  forwarder_.reset();
  if (candidates.empty()) return false;
  forwarder_ = candidates[runtime_.get_random() % candidates.size()];
  return true;
}

void MonitorTracker::replace_map_source() {
  const TimePoint now = runtime_.get_time();
  std::vector<uint32_t> responsive;
  for (const auto& [id, link] : links_) {
    if (is_responsive(link) && !link.withholds_map) responsive.push_back(id);
  }
  if (!responsive.empty()) {
    map_source_ = responsive[runtime_.get_random() % responsive.size()];
    links_.at(map_source_).next_ping_time = now;
  } else if (!links_.contains(map_source_)) {
    map_source_ = links_.begin()->first;
  }
}

// The leader may have been added while this process heard no monitor, so only others can name it.
void MonitorTracker::learn_leader_address(const proto::MonitorNotice& notice) {
  for (const proto::MonitorStatus& monitor : notice.monitors()) {
    if (notice.has_leader() && monitor.id() == notice.leader()) learn_address(monitor);
  }
}

// A configured address that works is kept, because it may be the only one that this host can reach.
void MonitorTracker::learn_address(const proto::MonitorStatus& monitor) {
  Link& link = links_[monitor.id()];
  const bool is_silent =
      link.unanswered_since && runtime_.get_time() - *link.unanswered_since > kNoticeLifetime;
  if (link.address != monitor.address() && (link.address.empty() || is_silent)) {
    link.address = monitor.address();
    runtime_.set_address(make_monitor_endpoint(monitor.id()), link.address);
  }
}

// Follows the addition, removal and relocation of monitors.
void MonitorTracker::update_monitors(const proto::MonitorNotice& notice) {
  for (const proto::MonitorStatus& monitor : notice.monitors()) learn_address(monitor);
  std::erase_if(links_, [&](const auto& entry) {
    return std::ranges::find(notice.monitors(), entry.first, &proto::MonitorStatus::id) ==
           notice.monitors().end();
  });
  if (!links_.contains(map_source_)) replace_map_source();
}

}  // namespace picket
