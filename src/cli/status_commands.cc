// The commands that show a cluster's condition.
#include <algorithm>
#include <map>

#include "base/feed_backlog.h"
#include "cli/arguments.h"
#include "cli/chunk_check.h"
#include "cli/commands.h"
#include "cli/erasure_status.h"
#include "cli/output.h"

namespace picket {
namespace {

struct StatusArguments {
  bool show_nodes = false;
  std::optional<std::string> awaited_state;
  double timeout_s = 0;
  uint32_t group = 0;
  uint32_t limit = 50;
  bool wait = false;
  std::vector<std::string> targets;
};

std::string describe_monitors(const proto::ClusterStatus& status) {
  return fmt::format("{} of {} reachable, {}",
                     std::ranges::count_if(status.monitors(), &proto::MonitorStatus::is_reachable),
                     status.monitors_size(),
                     status.has_monitor_leader()
                         ? fmt::format("monitor {} leads", status.monitor_leader())
                         : "no leader");
}

std::string describe_data(const proto::ClusterStatus& status) {
  double live_bytes = 0;
  uint64_t object_count = 0;
  for (const proto::NodeStatus& node : status.nodes()) {
    if (!node.up()) continue;
    live_bytes += node.disk().live_bytes();
    object_count += node.disk().object_count();
  }
  return fmt::format("{} buckets; {} object copies in {}; {} of {} free", status.bucket_count(),
                     object_count, format_bytes(live_bytes),
                     format_bytes(status.space().free_bytes()),
                     format_bytes(status.space().capacity_bytes()));
}

std::string describe_version(const std::string& version) {
  return version.empty() ? "unknown" : escape_text(version);
}

std::string describe_versions(const proto::ClusterStatus& status) {
  std::map<std::string, size_t> counts;
  for (const auto& monitor : status.monitors()) ++counts[describe_version(monitor.version())];
  for (const auto& node : status.nodes()) ++counts[describe_version(node.version())];
  for (const auto& gateway : status.gateways()) ++counts[describe_version(gateway.version())];
  std::vector<std::string> parts;
  for (const auto& [version, count] : counts) {
    parts.push_back(fmt::format("{} on {} servers", version, count));
  }
  return fmt::to_string(fmt::join(parts, ", "));
}

std::string describe_recovery(const proto::RecoveryStatus& recovery) {
  if (recovery.missing_body_count() + recovery.running_move_count() +
          recovery.waiting_move_count() ==
      0) {
    return recovery.paused() ? "paused, with nothing to copy" : "nothing to copy";
  }
  const std::string work =
      fmt::format("{:.0f}% done, {} objects to copy, {} groups moving, {} waiting to move",
                  100 * recovery.done_fraction(), recovery.missing_body_count(),
                  recovery.running_move_count(), recovery.waiting_move_count());
  if (recovery.paused()) return "paused; " + work;
  return fmt::format("{}; {}/s; {}", work, format_bytes(recovery.bytes_per_s()),
                     recovery.has_remaining_s()
                         ? fmt::format("about {} left", format_duration(recovery.remaining_s()))
                         : "no estimate of the time left yet");
}

std::string describe_condition(const proto::NodeStatus& node) {
  if (node.up() && node.silence_s() > 0) return fmt::format(", silent for {} s", node.silence_s());
  if (node.slow()) return ", slow";
  return node.slow_reason().empty() ? "" : ", slow but not demoted";
}

void print_slow_reasons(const proto::ClusterStatus& status) {
  const char* heading = "\nSlow nodes:\n";
  for (const proto::NodeStatus& node : status.nodes()) {
    if (!node.up() || node.slow_reason().empty()) continue;
    fmt::print("{}  node {}: {}\n", std::exchange(heading, ""), node.id(),
               escape_text(node.slow_reason()));
  }
}

void print_nodes(const proto::ClusterStatus& status) {
  std::vector<TableRow> rows{{"NODE", "RACK", "HOST", "ADDRESS", "WEIGHT", "REPLICAS", "PRIMARY",
                              "USED", "FREE", "VERSION", "STATE"}};
  for (const proto::NodeStatus& node : status.nodes()) {
    rows.push_back(
        {fmt::to_string(node.id()), fmt::to_string(node.rack()), escape_text(node.host()),
         escape_text(node.address()), fmt::to_string(node.weight()),
         fmt::to_string(node.replica_count()), fmt::to_string(node.primary_count()),
         format_bytes(node.disk().live_bytes()),
         node.up() ? format_bytes(node.disk().free_bytes()) : "-", describe_version(node.version()),
         fmt::format("{}, {}{}{}", node.up() ? "up" : "down", node.in() ? "in" : "out",
                     describe_condition(node), node.in_maintenance() ? ", in maintenance" : "")});
  }
  if (std::ranges::any_of(status.nodes(), &proto::NodeStatus::has_zone)) {
    rows[0].insert(rows[0].begin() + 1, "ZONE");
    for (int index = 0; index < status.nodes_size(); ++index) {
      const proto::NodeStatus& node = status.nodes(index);
      rows[index + 1].insert(rows[index + 1].begin() + 1,
                             node.has_zone() ? fmt::to_string(node.zone()) : "-");
    }
  }
  fmt::print("\n");
  print_table(rows);
}

void print_other_servers(const proto::ClusterStatus& status) {
  std::vector<TableRow> rows{{"SERVER", "ADDRESS", "VERSION", "STATE"}};
  for (const proto::MonitorStatus& monitor : status.monitors()) {
    rows.push_back({fmt::format("monitor {}", monitor.id()), escape_text(monitor.address()),
                    describe_version(monitor.version()), monitor.is_reachable() ? "up" : "down"});
  }
  for (const proto::GatewayStatus& gateway : status.gateways()) {
    rows.push_back({"gateway on " + escape_text(gateway.host()), escape_text(gateway.address()),
                    describe_version(gateway.version()), gateway.up() ? "up" : "down"});
  }
  fmt::print("\n");
  print_table(rows);
}

std::string describe_splits(const proto::ClusterStatus& status) {
  const proto::SplitStatus& splits = status.splits();
  if (splits.target_group_count() <= status.groups().total()) return {};
  return fmt::format("; splitting into {}{}{}", splits.target_group_count(),
                     splits.blocked_reason().empty() ? "" : ", but ", splits.blocked_reason());
}

std::string describe_feeds(const proto::ClusterStatus& status) {
  proto::FeedBacklog total;
  for (const proto::FeedStatus& feed : status.feeds()) merge_backlog(feed.backlog(), total);
  return fmt::format(
      "{} subscriptions, {} pending events, lag {}", status.feeds_size(), total.pending_count(),
      total.is_lag_unknown() ? "unknown"
                             : format_duration(static_cast<double>(total.lag_ms()) / 1000));
}

void print_status(const proto::ClusterStatus& status) {
  const proto::GroupCounts& groups = status.groups();
  const auto count_nodes = [&](auto test) { return std::ranges::count_if(status.nodes(), test); };
  std::vector<TableRow> rows{
      {"Health:", fmt::format("{} (epoch {})", status.health(), status.epoch())},
      {"Monitors:", describe_monitors(status)},
      {"Nodes:", fmt::format("{} of {} up, {} in, {} slow", count_nodes(&proto::NodeStatus::up),
                             status.nodes_size(), count_nodes(&proto::NodeStatus::in),
                             count_nodes(&proto::NodeStatus::slow))},
      {"Gateways:", fmt::format("{} of {} up",
                                std::ranges::count_if(status.gateways(), &proto::GatewayStatus::up),
                                status.gateways_size())},
      {"Groups:", fmt::format("{} of {} active, {} clean, {} degraded, {} moving{}",
                              groups.active(), groups.total(), groups.clean(), groups.degraded(),
                              groups.moving(), describe_splits(status))},
      {"Data:", describe_data(status)},
      {"Recovery:", describe_recovery(status.recovery())}};
  add_erasure_rows(status.erasure(), rows);
  if (!status.feeds().empty()) rows.push_back({"Feed:", describe_feeds(status)});
  rows.push_back({"Versions:", describe_versions(status)});
  print_table(rows);
  if (!status.problems().empty()) fmt::print("\nProblems:\n");
  for (const std::string& problem : status.problems()) fmt::print("  {}\n", problem);
  print_slow_reasons(status);
}

void show_status(Session& session, const StatusArguments& arguments) {
  proto::AdminRequest request;
  request.mutable_get_status();
  const std::string state = arguments.awaited_state.value_or("active");
  if (state != "active" && state != "clean") {
    throw_error(StatusCode::kInvalidArgument, "--wait must be active or clean, not {:?}", state);
  }
  const auto is_reached = [&](const proto::AdminResult& result) {
    const proto::GroupCounts& groups = result.status().groups();
    return groups.total() > 0 &&
           groups.total() == (state == "active" ? groups.active() : groups.clean());
  };
  const proto::AdminResult result =
      arguments.awaited_state
          ? session.wait_until(request, arguments.timeout_s, "every group is " + state, is_reached)
          : session.run_command(request);
  if (session.is_json()) return print_json(convert_to_json(result.status()));
  print_status(result.status());
  if (!arguments.show_nodes) return;
  print_nodes(result.status());
  print_other_servers(result.status());
}

void print_replicas(const proto::GroupDetails& group) {
  std::vector<TableRow> rows{{"NODE", "INCARNATION", "ROLE", "DURABLE", "MISSING", "STATE"}};
  const auto add_rows = [&](const auto& members, const std::string& role) {
    for (const proto::Member& member : members) {
      const bool is_primary = role == "backup" && member.node() == group.record().primary();
      TableRow& row = rows.emplace_back(
          TableRow{fmt::to_string(member.node()), fmt::to_string(member.incarnation()),
                   is_primary ? "primary" : role, "-", "-", "no report"});
      for (const proto::ReplicaReport& replica : group.report().replicas()) {
        if (replica.node() != member.node() || replica.incarnation() != member.incarnation()) {
          continue;
        }
        row[3] = fmt::to_string(replica.durable_sequence());
        row[4] = fmt::to_string(replica.missing_body_count());
        row[5] = replica.complete() ? "complete" : replica.caught_up() ? "copying" : "behind";
      }
    }
  };
  add_rows(group.record().members(), "backup");
  add_rows(group.record().next_members(), "next member");
  add_rows(group.record().learners(), "learner");
  add_rows(group.record().former_members(), "former member");
  print_table(rows);
}

void show_group(Session& session, const StatusArguments& arguments) {
  proto::AdminRequest request;
  request.mutable_get_group()->set_group(arguments.group);
  const proto::GroupDetails group = session.run_command(request).group();
  if (session.is_json()) return print_json(convert_to_json(group));
  fmt::print("Group {} is {}active and {}clean. {}\n", arguments.group,
             group.active() ? "" : "not ", group.clean() ? "" : "not ", group.explanation());
  fmt::print("Its interval began at epoch {}. Placement puts it on nodes {}.\n",
             group.record().interval_epoch(), fmt::join(group.target_nodes(), ", "));
  if (!group.shared_domain().empty()) {
    fmt::print("Two of its copies are in {}.\n", group.shared_domain());
  }
  if (group.has_report()) {
    fmt::print("Its log ends at sequence {}, and is committed up to {}.\n",
               group.report().last_sequence(), group.report().commit_sequence());
  }
  fmt::print("\n");
  print_replicas(group);
  print_holders(group);
}

void show_events(Session& session, const StatusArguments& arguments) {
  proto::AdminRequest request;
  request.mutable_list_events()->set_limit(arguments.limit);
  const proto::AdminResult result = session.run_command(request);
  if (session.is_json()) return print_json({{"events", convert_to_json(result)["events"]}});
  for (const proto::Event& event : result.events()) {
    const std::chrono::system_clock::time_point time(
        std::chrono::milliseconds(event.wall_time_ms()));
    fmt::print("{}  epoch {}  {}\n", format_time(time), event.epoch(), event.text());
  }
}

proto::ScrubStatus request_scrub(Session& session, const StatusArguments& arguments) {
  proto::AdminRequest request;
  request.mutable_start_scrub();
  proto::ScrubStatus scrub = session.run_command(request).scrub();
  if (!arguments.wait) return scrub;
  request.mutable_get_scrub();
  const auto is_finished = [&](const proto::AdminResult& result) {
    return result.scrub().scrub_id() >= scrub.scrub_id() && result.scrub().finished();
  };
  return session.wait_until(request, arguments.timeout_s, "the scrub ends", is_finished).scrub();
}

bool is_scrub_partial(const proto::ScrubStatus& scrub) {
  return scrub.skipped_node_count() > 0 || scrub.skipped_group_count() > 0;
}

uint64_t count_unrepaired(const proto::ScrubStatus& scrub) {
  return scrub.mismatch_count() - scrub.repaired_count();
}

// What `previous` left unrepaired, and `scrub` did not find again, was repaired or skipped.
void add_previous_attempt(proto::ScrubStatus& scrub, const proto::ScrubStatus& previous) {
  const uint64_t unseen_count =
      count_unrepaired(previous) - std::min(count_unrepaired(previous), scrub.mismatch_count());
  scrub.set_mismatch_count(scrub.mismatch_count() + previous.repaired_count() + unseen_count);
  scrub.set_repaired_count(scrub.repaired_count() + previous.repaired_count() +
                           (is_scrub_partial(scrub) ? 0 : unseen_count));
}

void print_scrub(const proto::ScrubStatus& scrub) {
  if (!scrub.finished()) return fmt::print("Scrub {} has started.\n", scrub.scrub_id());
  if (is_scrub_partial(scrub)) {
    fmt::print("Scrub {} is incomplete.\n", scrub.scrub_id());
    if (scrub.mismatch_count() == 0) return;
  }
  fmt::print("Scrub {} checked {} objects on {} nodes: {} mismatches, {} repaired.\n",
             scrub.scrub_id(), scrub.object_count(), scrub.node_count(), scrub.mismatch_count(),
             scrub.repaired_count());
}

void run_scrub(Session& session, const StatusArguments& arguments) {
  constexpr int kMaxAttemptCount = 3;
  proto::ScrubStatus scrub = request_scrub(session, arguments);
  for (int attempt = 1; attempt < kMaxAttemptCount && is_scrub_partial(scrub); ++attempt) {
    const proto::ScrubStatus previous = std::exchange(scrub, request_scrub(session, arguments));
    add_previous_attempt(scrub, previous);
  }
  if (!session.is_json()) print_scrub(scrub);
  // A body that is still missing would end the check with a timeout.
  const bool is_intact =
      scrub.finished() && !is_scrub_partial(scrub) && count_unrepaired(scrub) == 0;
  const std::optional<ChunkCheckResult> chunks = is_intact ? check_chunks(session) : std::nullopt;
  if (session.is_json()) {
    Json output = convert_to_json(scrub);
    if (is_intact) output["unreadable_objects"] = convert_unreadable_objects(chunks);
    print_json(output);
  } else if (chunks) {
    print_chunk_check(*chunks);
  }
  require_readable_objects(chunks);
  if (is_scrub_partial(scrub)) {
    throw_error(StatusCode::kUnavailable,
                "the scrub skipped {} groups and {} nodes: repeat it when `picket status` shows "
                "every node up or out, and every group clean",
                scrub.skipped_group_count(), scrub.skipped_node_count());
  }
  if (count_unrepaired(scrub) > 0) {
    throw_error(StatusCode::kCorruption,
                "{} mismatches are not repaired: `picket status` shows the degraded groups, and "
                "the nodes' logs show read errors",
                count_unrepaired(scrub));
  }
}

void check_stop(Session& session, const StatusArguments& arguments) {
  proto::AdminRequest request;
  *request.mutable_check_stop() = parse_node_targets(arguments.targets);
  const auto is_ok = [](const proto::AdminResult& result) { return result.stop_check().ok(); };
  const proto::StopCheck check =
      (arguments.wait ? session.wait_until(request, arguments.timeout_s, "stopping is safe", is_ok)
                      : session.run_command(request))
          .stop_check();
  if (session.is_json()) {
    print_json(convert_to_json(check));
  } else if (check.ok()) {
    fmt::print("Every group keeps two complete replicas without these nodes.\n");
  }
  if (!check.monitor_reason().empty()) {
    throw_error(StatusCode::kConditionFailed, "{}", check.monitor_reason());
  }
  if (!check.ok()) {
    throw_error(StatusCode::kConditionFailed,
                "{} groups would have fewer than two complete replicas that can commit, or too few "
                "fragments:\n  {}",
                check.blocked_group_count(), fmt::join(check.reasons(), "\n  "));
  }
}

}  // namespace

void add_gateway_commands(Command& gateway, Session& session) {
  session.add_command(gateway, "forget", "Remove the gateways that are down from the status")
      .set_action([&session] {
        proto::AdminRequest request;
        request.mutable_forget_gateways();
        session.run_and_report(request);
      });
}

void add_status_commands(Command& program, Session& session) {
  const auto arguments = std::make_shared<StatusArguments>();
  const auto bind = [&](auto action) { return session.bind_action(action, arguments); };
  session.add_command(program, "status", "Show the cluster's health, and what is wrong")
      .add("--nodes", arguments->show_nodes, "Also list every server")
      .add("--wait", arguments->awaited_state, "First wait until every group is active, or clean")
      .add("--timeout", arguments->timeout_s, kTimeoutHelp)
      .set_action(bind(show_status));
  session.add_command(program, "group", "Show one group's members, interval and log positions")
      .add("ID", arguments->group, "The group, as `picket locate` prints it")
      .set_action(bind(show_group));
  session.add_command(program, "events", "Show why nodes were marked down, slow or out")
      .add("--limit", arguments->limit, "The number of recent events; 0 shows all that are kept")
      .set_action(bind(show_events));
  session.add_command(program, "scrub", "Verify every replica, and repair damage")
      .add("--wait", arguments->wait, "Wait for the result")
      .add("--timeout", arguments->timeout_s, kTimeoutHelp)
      .set_action(bind(run_scrub));
  session.add_command(program, "ok-to-stop", "Exit with 4 if stopping nodes would block a group")
      .add("TARGET", arguments->targets, kTargetHelp)
      .add("--wait", arguments->wait, "Wait until it would not")
      .add("--timeout", arguments->timeout_s, kTimeoutHelp)
      .set_action(bind(check_stop));
}

}  // namespace picket
