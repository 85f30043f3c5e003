#include "http/status_page.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <vector>

#include "http/units.h"
#include "proto/admin.pb.h"

namespace picket {
namespace {

using Nodes = std::vector<const proto::NodeStatus*>;

constexpr size_t kMaxNodeRowCount = 50;

constexpr std::string_view kHead = R"(<!doctype html>
<html lang="en"><head><meta charset="utf-8"><meta http-equiv="refresh" content="5">
<meta name="viewport" content="width=device-width, initial-scale=1"><title>Picket status</title>
<style>
:root { color-scheme: light dark; }
body { font: 15px/1.45 system-ui, sans-serif; max-width: 72rem; margin: 1.5rem auto; padding: 0 1rem; }
h1 { font-size: 1.5rem; margin: 0; }
h2 { font-size: 1.1rem; margin: 1.6rem 0 .5rem; }
p { margin: .4rem 0; }
.note, dt, th { color: light-dark(#59636e, #9aa4af); font-weight: normal; }
dl { display: flex; flex-wrap: wrap; gap: .6rem; margin: 0; }
dl div { flex: 1 1 8rem; border: 1px solid #8884; border-radius: 6px; padding: .5rem .8rem; }
dd { margin: 0; font-size: 1.3rem; }
.scroll { overflow-x: auto; }
table { border-collapse: collapse; width: 100%; font-variant-numeric: tabular-nums; }
th, td { text-align: left; padding: .25rem .8rem .25rem 0; border-bottom: 1px solid #8883; }
th { white-space: nowrap; }
.badge { display: inline-block; min-width: 1.9em; margin: 1px; padding: 0 .35em; border-radius: 4px;
         text-align: center; white-space: nowrap; }
.ok { background: #cdebd3; color: #10451d; }
.warning { background: #ffe08a; color: #4d3800; }
.error { background: #c5221f; color: #fff; }
.inactive { background: #d8dde3; color: #333a42; }
</style></head><body>
)";

std::string escape_html(std::string_view text) {
  std::string escaped;
  for (const char character : text) {
    if (std::string_view("&<>\"'").find(character) == std::string_view::npos) {
      escaped += character;
    } else {
      escaped += fmt::format("&#{};", static_cast<int>(character));
    }
  }
  return escaped;
}

std::string format_latency(uint32_t count, uint32_t median_us, uint32_t max_us) {
  if (count == 0) return "&ndash;";
  return fmt::format("{:.2f} / {:.2f} ms", median_us / 1e3, max_us / 1e3);
}

struct State {
  int severity;
  std::string_view style;
  std::string_view name;
};

State get_node_state(const proto::NodeStatus& node) {
  if (!node.in()) return {1, "inactive", node.up() ? "out" : "down, out"};
  if (node.in_maintenance())
    return {2, "inactive", node.up() ? "maintenance" : "down, maintenance"};
  if (!node.up()) return {4, "error", "down"};
  return node.slow() ? State{3, "warning", "slow"} : State{0, "ok", "up"};
}

std::string render_badge(std::string_view style, std::string_view text) {
  return fmt::format(R"(<span class="badge {}">{}</span>)", escape_html(style), escape_html(text));
}

// The arguments of these three are HTML.
std::string render_figures(const std::vector<std::pair<std::string_view, std::string>>& figures) {
  std::string html;
  for (const auto& [label, value] : figures) {
    html += fmt::format("<div><dt>{}</dt><dd>{}</dd></div>", label, value);
  }
  return "<dl>" + html + "</dl>\n";
}

std::string render_row(const std::vector<std::string>& cells) {
  return fmt::format("<tr><td>{}</td></tr>\n", fmt::join(cells, "</td><td>"));
}

std::string render_table(const std::vector<std::string_view>& headings, const std::string& rows) {
  return fmt::format("<div class=\"scroll\"><table><tr><th>{}</th></tr>\n{}</table></div>\n",
                     fmt::join(headings, "</th><th>"), rows);
}

std::string render_summary(const proto::ClusterStatus& status) {
  std::string html = fmt::format(
      "<h1>Picket {}</h1>\n<p class=\"note\">Cluster {:016x}, epoch {}. Reloads every 5 s.</p>\n",
      render_badge(status.health(), status.health()), status.cluster_id(), status.epoch());
  if (status.problems().empty()) return html;
  html += "<ul>";
  for (const std::string& problem : status.problems())
    html += "<li>" + escape_html(problem) + "</li>";
  return html + "</ul>\n";
}

std::string render_groups(const proto::GroupCounts& groups) {
  return "<h2>Groups</h2>" + render_figures({{"Total", fmt::to_string(groups.total())},
                                             {"Active", fmt::to_string(groups.active())},
                                             {"Clean", fmt::to_string(groups.clean())},
                                             {"Degraded", fmt::to_string(groups.degraded())},
                                             {"Moving", fmt::to_string(groups.moving())}});
}

std::string render_recovery(const proto::RecoveryStatus& recovery) {
  const std::string heading = fmt::format(
      "<h2>Recovery {}</h2>", recovery.paused() ? render_badge("warning", "paused") : "");
  if (recovery.missing_body_count() == 0 && recovery.running_move_count() == 0 &&
      recovery.waiting_move_count() == 0) {
    return heading + "<p>Nothing to copy.</p>\n";
  }
  return heading +
         render_figures(
             {{"Missing bodies", fmt::to_string(recovery.missing_body_count())},
              {"Running moves", fmt::to_string(recovery.running_move_count())},
              {"Waiting moves", fmt::to_string(recovery.waiting_move_count())},
              {"Rate", format_bytes(recovery.bytes_per_s()) + "/s"},
              {"Time left",
               recovery.has_remaining_s() ? format_duration(recovery.remaining_s()) : "unknown"}});
}

std::string render_racks(const Nodes& nodes) {
  std::map<uint32_t, Nodes> racks;
  for (const proto::NodeStatus* node : nodes) racks[node->rack()].push_back(node);
  std::string rows;
  for (const auto& [rack, members] : racks) {
    std::string badges;
    for (const proto::NodeStatus* node : members) {
      const State state = get_node_state(*node);
      badges += render_badge(state.style, state.severity == 0
                                              ? fmt::to_string(node->id())
                                              : fmt::format("{} {}", node->id(), state.name));
    }
    const auto up_count = std::ranges::count_if(members, &proto::NodeStatus::up);
    rows +=
        render_row({fmt::to_string(rack), fmt::format("{}/{}", up_count, members.size()), badges});
  }
  return "<h2>Racks</h2>" + render_table({"Rack", "Up", "Nodes"}, rows);
}

std::string render_node_row(const proto::NodeStatus& node) {
  const State state = get_node_state(node);
  const proto::DiskReport& disk = node.disk();
  return render_row({fmt::to_string(node.id()), render_badge(state.style, state.name),
                     fmt::to_string(node.rack()), escape_html(node.host()),
                     escape_html(node.address()),
                     fmt::format("{}/{}", node.primary_count(), node.replica_count()),
                     format_latency(disk.sync_count(), disk.sync_median_us(), disk.sync_max_us()),
                     format_latency(disk.read_count(), disk.read_median_us(), disk.read_max_us()),
                     format_bytes(static_cast<double>(disk.live_bytes())),
                     format_bytes(static_cast<double>(disk.free_bytes())),
                     fmt::to_string(node.missing_body_count())});
}

std::string render_nodes(Nodes nodes) {
  std::string html =
      "<h2>Nodes</h2><p class=\"note\">Disk latency is the median / maximum of the last second.";
  if (nodes.size() > kMaxNodeRowCount) {
    html += fmt::format(" Showing {} of {}: unhealthy nodes, then the slowest syncs.",
                        kMaxNodeRowCount, nodes.size());
    std::ranges::stable_sort(nodes, std::greater(), [](const proto::NodeStatus* node) {
      return std::pair(get_node_state(*node).severity, node->disk().sync_max_us());
    });
    nodes.resize(kMaxNodeRowCount);
  }
  std::string rows;
  for (const proto::NodeStatus* node : nodes) rows += render_node_row(*node);
  return html + "</p>" +
         render_table({"Node", "State", "Rack", "Host", "Address", "Primary/groups", "Sync latency",
                       "Read latency", "Data", "Free", "Missing bodies"},
                      rows);
}

std::string render_monitors(const proto::ClusterStatus& status) {
  std::string rows;
  for (const proto::MonitorStatus& monitor : status.monitors()) {
    const bool is_leader = status.has_monitor_leader() && status.monitor_leader() == monitor.id();
    const std::string_view follower_role = monitor.is_voter() ? "follower" : "learner";
    rows += render_row({fmt::to_string(monitor.id()),
                        monitor.is_reachable()
                            ? render_badge("ok", is_leader ? "leader" : follower_role)
                            : render_badge("error", "unreachable"),
                        escape_html(monitor.address())});
  }
  return "<h2>Monitors</h2>" + render_table({"Monitor", "State", "Address"}, rows);
}

}  // namespace

std::string render_status_page(const proto::ClusterStatus& status) {
  const Nodes nodes(status.nodes().pointer_begin(), status.nodes().pointer_end());
  return fmt::format("{}{}{}{}{}{}{}</body></html>\n", kHead, render_summary(status),
                     render_groups(status.groups()), render_recovery(status.recovery()),
                     render_racks(nodes), render_monitors(status), render_nodes(nodes));
}

}  // namespace picket
