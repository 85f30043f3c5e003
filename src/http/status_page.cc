#include "http/status_page.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <vector>

#include "base/utf8.h"
#include "http/feed_summary.h"
#include "http/load_plots.h"
#include "http/monitor_links.h"
#include "http/units.h"
#include "proto/admin.pb.h"

namespace picket {
namespace {

using Nodes = std::vector<const proto::NodeStatus*>;

constexpr std::string_view kHead = R"(<!doctype html>
<html lang="en"><head><meta charset="utf-8">
<noscript><meta http-equiv="refresh" content="5"></noscript><script defer src="status.js"></script>
<meta name="viewport" content="width=device-width, initial-scale=1"><title>Picket status</title>
<style>
:root { color-scheme: light dark; overflow-anchor: none; }
section { display: flow-root; }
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
.stale main { filter: grayscale(1); opacity: .55; }
#age { padding: .3rem .6rem; border-radius: 6px; margin: 0 -.6rem .4rem; }
.stale #age { background: #c5221f; color: #fff; position: sticky; top: 0; z-index: 3; }
.stale #age a { color: inherit; }
#nodes { max-height: 85vh; overflow-y: auto; }
#nodes td { white-space: nowrap; }
#nodes td:is(:nth-child(8), :nth-child(9), :nth-child(13)) { min-width: 17ch; }
#nodes td:is(:nth-child(10), :nth-child(11)) { min-width: 10ch; }
li, #unhealthy td:nth-child(n+4) { overflow-wrap: anywhere; }
#unhealthy td:nth-child(4) { min-width: 6rem; }
th, td:first-child { position: sticky; background: Canvas; }
th { top: 0; z-index: 1; }
th:first-child, td:first-child { left: 0; }
th:first-child { z-index: 2; }
#gateways td:first-child, #gateways th { position: static; }
.plots { display: flex; flex-wrap: wrap; gap: .6rem; }
figcaption { white-space: nowrap; }
figure { flex: 1 1 19rem; min-width: 0; margin: 0;
         border: 1px solid #8884; border-radius: 6px; padding: .5rem .8rem; }
svg { display: block; width: 100%; height: 5rem; border-block: 1px solid #8884; overflow: visible; }
path { fill: none; stroke: currentColor; stroke-width: 2; vector-effect: non-scaling-stroke; }
.series0 { color: light-dark(#0b61c9, #6cb2ff); }
.series1 { color: light-dark(#b35200, #ffab5e); }
figure .note { display: flex; justify-content: space-between; font-size: .8rem; margin: 0; }
@media (max-width: 45rem) {
  #unhealthy tr { display: grid; grid-template-columns: 3.6rem 7.8rem 3.2rem 1fr;
                  border-bottom: 1px solid #8883; padding: .25rem 0; }
  #unhealthy :is(th, td) { position: static; border: 0; padding: 0; }
  #unhealthy tr > :last-child { grid-column: 1 / -1; }
  #unhealthy .badge { white-space: normal; }
}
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
  std::string_view style;
  std::string_view name;
};

// Without a leader, a node that the map shows as up may have failed since.
State get_node_state(const proto::NodeStatus& node, bool is_from_map) {
  if (is_from_map && node.up()) return {"inactive", "unknown"};
  if (!node.in()) return {"inactive", node.up() ? "out" : "down, out"};
  if (node.in_maintenance()) return {"inactive", node.up() ? "maintenance" : "down, maintenance"};
  if (!node.up()) return {"error", "down"};
  if (node.silence_s() > 0) return {"warning", "silent"};
  if (node.slow()) return {"warning", "slow"};
  return node.slow_reason().empty() ? State{"ok", "up"} : State{"warning", "slow, not demoted"};
}

// Empty for a healthy node.
std::string get_reason(const proto::NodeStatus& node) {
  if (!node.up()) return node.down_reason();
  if (node.silence_s() == 0) return node.slow_reason();
  return fmt::format("it has not reported to the monitor leader for {} s", node.silence_s());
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

// Text between rows would make the script replace the rows that follow a removed one.
std::string render_row(const std::vector<std::string>& cells) {
  return fmt::format("<tr><td>{}</td></tr>", fmt::join(cells, "</td><td>"));
}

std::string render_table(std::string_view id, const std::vector<std::string_view>& headings,
                         const std::string& rows) {
  return fmt::format(
      "<div class=\"scroll\" id=\"{}\"><table><tr><th>{}</th></tr>{}</table></div>\n", id,
      fmt::join(headings, "</th><th>"), rows);
}

std::string render_version(const std::string& version) {
  return version.empty() ? "&ndash;" : escape_html(version);
}

std::string render_age(const proto::ClusterStatus& status, std::optional<uint32_t> own_monitor_id) {
  std::string links;
  for (const proto::MonitorStatus& monitor : status.monitors()) {
    const std::string address = find_status_address(status, monitor);
    if (address.empty() || monitor.id() == own_monitor_id) continue;
    links += fmt::format(R"( <a href="http://{}/">monitor&nbsp;{}</a>)", escape_html(address),
                         monitor.id());
  }
  return fmt::format(R"(<p id="age" class="note"><span id="age-text">The data was {:.0f} s old )"
                     R"(when it loaded.</span> <span id="links">{}{}</span></p>)",
                     status.age_ms() / 1e3, links.empty() ? "" : "View from:", links);
}

std::string render_summary(const proto::ClusterStatus& status) {
  std::string html = fmt::format(
      "<h1>Picket {}</h1>\n",
      render_badge(status.health() == "unknown" ? "inactive" : status.health(), status.health()));
  if (status.cluster_id() != 0) {
    html += fmt::format("<p class=\"note\">Cluster {:016x}, epoch {}.</p>\n", status.cluster_id(),
                        status.epoch());
  }
  if (status.problems().empty()) return html;
  html += "<ul>";
  for (const std::string& problem : status.problems()) {
    html += "<li>" + escape_html(problem) + "</li>";
  }
  return html + "</ul>\n";
}

std::string render_space(const proto::SpaceStatus& space) {
  const auto capacity_bytes = static_cast<double>(space.capacity_bytes());
  const auto free_bytes = static_cast<double>(space.free_bytes());
  if (capacity_bytes == 0) return {};
  return "<h2>Space of the nodes that are up and in</h2>" +
         render_figures({{"Full", fmt::format("{:.1f}%", 100 - 100 * free_bytes / capacity_bytes)},
                         {"Free", format_bytes(free_bytes)},
                         {"Capacity", format_bytes(capacity_bytes)}});
}

std::string render_splits(const proto::ClusterStatus& status) {
  const proto::SplitStatus& splits = status.splits();
  if (splits.target_group_count() <= status.groups().total()) return {};
  return fmt::format("<p id=\"splits\">Splitting into {} groups{}{}.</p>",
                     splits.target_group_count(), splits.blocked_reason().empty() ? "" : ", but ",
                     escape_html(splits.blocked_reason()));
}

std::string render_groups(const proto::GroupCounts& groups) {
  return "<h2>Groups</h2>" + render_figures({{"Total", fmt::to_string(groups.total())},
                                             {"Active", fmt::to_string(groups.active())},
                                             {"Clean", fmt::to_string(groups.clean())},
                                             {"Degraded", fmt::to_string(groups.degraded())},
                                             {"Moving", fmt::to_string(groups.moving())},
                                             {"Blocked", fmt::to_string(groups.blocked())}});
}

std::string render_recovery(const proto::RecoveryStatus& recovery) {
  const bool is_idle = recovery.total_body_count() == 0 && recovery.missing_body_count() == 0 &&
                       recovery.running_move_count() == 0 && recovery.waiting_move_count() == 0;
  const auto render_value = [&](const std::string& value) { return is_idle ? "&ndash;" : value; };
  return fmt::format("<h2>Recovery{} {}</h2>",
                     is_idle && !recovery.is_partial() ? ": nothing to copy" : "",
                     recovery.paused() ? render_badge("warning", "paused") : "") +
         render_figures(
             {{"Done", render_value(fmt::format("{:.0f}%", 100 * recovery.done_fraction()))},
              {"Missing bodies", fmt::to_string(recovery.missing_body_count())},
              {"Running moves", fmt::to_string(recovery.running_move_count())},
              {"Waiting moves", fmt::to_string(recovery.waiting_move_count())},
              {"Rate", render_value(format_bytes(recovery.bytes_per_s()) + "/s")},
              {"Time left",
               render_value(recovery.has_remaining_s() ? format_duration(recovery.remaining_s())
                                                       : "unknown")}});
}

std::string render_erasure(const proto::ErasureStatus& erasure) {
  if (erasure.set_count() == 0) return {};
  const auto render_bytes = [&](uint64_t bytes) {
    const bool is_unknown = bytes == 0 && erasure.unreported_group_count() != 0;
    return is_unknown ? "unknown" : format_bytes(static_cast<double>(bytes));
  };
  const bool is_idle = erasure.missing_fragment_count() + erasure.moving_fragment_count() == 0;
  const auto render_value = [&](const std::string& value) { return is_idle ? "&ndash;" : value; };
  const bool converts_back = erasure.mode() == proto::ERASURE_REPLICAS;
  return fmt::format("<h2>Erasure code {}+{}{}</h2>", erasure.data_count(), erasure.parity_count(),
                     erasure.mode() == proto::ERASURE_OFF ? ": off" : "") +
         render_figures(
             {{"Coded", render_bytes(erasure.coded_bytes())},
              {"Space saved", render_bytes(erasure.saved_bytes())},
              {converts_back ? "To convert back" : "To code",
               render_bytes(erasure.backlog_bytes())},
              {"Missing fragments", fmt::to_string(erasure.missing_fragment_count())},
              {"Moving fragments", fmt::to_string(erasure.moving_fragment_count())},
              {"Repair rate", render_value(format_bytes(erasure.repaired_bytes_per_s()) + "/s")},
              {"Repair time left",
               render_value(erasure.has_remaining_s() ? format_duration(erasure.remaining_s())
                                                      : "unknown")}});
}

std::string render_zones(const proto::ClusterStatus& status) {
  std::map<uint32_t, Nodes> zones;
  for (const proto::NodeStatus& node : status.nodes()) {
    if (node.has_zone()) zones[node.zone()].push_back(&node);
  }
  std::string rows;
  for (const auto& [zone, members] : zones) {
    std::set<uint32_t> racks;
    for (const proto::NodeStatus* node : members) racks.insert(node->rack());
    const auto up_count = std::ranges::count_if(members, &proto::NodeStatus::up);
    rows += render_row(
        {fmt::to_string(zone),
         status.is_from_map() ? "unknown" : fmt::format("{}/{}", up_count, members.size()),
         fmt::to_string(fmt::join(racks, ", "))});
  }
  return rows.empty() ? ""
                      : "<h2>Zones</h2>" + render_table("zones", {"Zone", "Up", "Racks"}, rows);
}

std::string render_racks(const proto::ClusterStatus& status) {
  std::map<uint32_t, Nodes> racks;
  for (const proto::NodeStatus& node : status.nodes()) racks[node.rack()].push_back(&node);
  std::string rows;
  for (const auto& [rack, members] : racks) {
    std::string badges;
    for (const proto::NodeStatus* node : members) {
      const State state = get_node_state(*node, status.is_from_map());
      badges += render_badge(state.style, state.name == "up" || state.name == "unknown"
                                              ? fmt::to_string(node->id())
                                              : fmt::format("{} {}", node->id(), state.name));
    }
    const auto up_count = std::ranges::count_if(members, &proto::NodeStatus::up);
    rows += render_row(
        {fmt::to_string(rack),
         status.is_from_map() ? "unknown" : fmt::format("{}/{}", up_count, members.size()),
         badges});
  }
  if (rows.empty()) return {};
  return "<h2>Racks</h2>" + render_table("racks", {"Rack", "Up", "Nodes"}, rows);
}

std::string render_unhealthy_nodes(const proto::ClusterStatus& status) {
  std::string rows;
  for (const proto::NodeStatus& node : status.nodes()) {
    if (node.up() && !node.slow() && get_reason(node).empty()) continue;
    const State state = get_node_state(node, status.is_from_map());
    rows += render_row({fmt::to_string(node.id()), render_badge(state.style, state.name),
                        fmt::to_string(node.rack()), escape_html(node.host()),
                        escape_html(get_reason(node))});
  }
  if (rows.empty()) return {};
  return "<h2>Nodes that are down or slow</h2>" +
         render_table("unhealthy", {"Node", "State", "Rack", "Host", "Reason"}, rows);
}

std::string render_node_row(const proto::NodeStatus& node, bool is_from_map, bool has_body_column) {
  const State state = get_node_state(node, is_from_map);
  const proto::DiskReport& disk = node.disk();
  std::vector<std::string> cells{fmt::to_string(node.id()),   render_badge(state.style, state.name),
                                 fmt::to_string(node.rack()), escape_html(node.host()),
                                 escape_html(node.address()), render_version(node.version())};
  std::vector<std::string> reported_cells{
      fmt::format("{}/{}", node.primary_count(), node.replica_count()),
      format_latency(disk.sync_count(), disk.sync_median_us(), disk.sync_max_us()),
      format_latency(disk.read_count(), disk.read_median_us(), disk.read_max_us()),
      format_bytes(static_cast<double>(disk.live_bytes())),
      format_bytes(static_cast<double>(disk.free_bytes())),
      fmt::to_string(node.missing_body_count())};
  if (has_body_column) {
    const proto::BodyDiskReport& body = disk.body();
    reported_cells.push_back(
        format_latency(body.operation_count(), body.median_us(), body.max_us()));
  }
  for (const std::string& cell : reported_cells) {
    cells.push_back(node.up() && !is_from_map ? cell : "&ndash;");
  }
  return render_row(cells);
}

std::string render_nodes(const proto::ClusterStatus& status) {
  const bool has_body_column = std::ranges::any_of(
      status.nodes(), [](const proto::NodeStatus& node) { return node.disk().has_body(); });
  std::string rows;
  for (const proto::NodeStatus& node : status.nodes()) {
    rows += render_node_row(node, status.is_from_map(), has_body_column);
  }
  if (rows.empty()) return {};
  std::vector<std::string_view> headings{
      "Node",           "State",        "Rack",         "Host", "Address", "Version",
      "Primary/groups", "Sync latency", "Read latency", "Data", "Free",    "Missing bodies"};
  if (has_body_column) headings.emplace_back("body_dir latency");
  return "<h2>Nodes</h2><p class=\"note\">Disk latency is the median / maximum of the last "
         "second.</p>" +
         render_table("nodes", headings, rows);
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
                        escape_html(monitor.address()), render_version(monitor.version())});
  }
  return "<h2>Monitors</h2>" +
         render_table("monitors", {"Monitor", "State", "Address", "Version"}, rows);
}

std::string render_gateways(const proto::ClusterStatus& status) {
  std::string rows;
  for (const proto::GatewayStatus& gateway : status.gateways()) {
    const std::string silence = format_duration(static_cast<double>(gateway.silence_s()));
    rows += render_row(
        {escape_html(gateway.host()),
         gateway.up() ? render_badge("ok", "up") : render_badge("error", "silent for " + silence),
         escape_html(gateway.address()), render_version(gateway.version())});
  }
  if (rows.empty()) return {};
  return "<h2>Gateways</h2>" +
         render_table("gateways", {"Host", "State", "Address", "Version"}, rows);
}

std::string render_feeds(const proto::ClusterStatus& status) {
  std::string rows;
  for (const proto::FeedStatus& feed : status.feeds()) {
    std::vector<std::string> cells = summarize_feed(feed);
    for (std::string& cell : cells) cell = escape_html(make_valid_utf8(cell));
    rows += render_row(cells);
  }
  if (rows.empty()) return {};
  return "<h2>Webhooks and replications</h2>" +
         render_table("feeds", {"Bucket", "Kind", "Name", "Destination", "Pending", "Lag", "State"},
                      rows);
}

}  // namespace

std::string render_status_page(const proto::ClusterStatus& status,
                               std::optional<uint32_t> own_monitor_id) {
  const bool has_reports = !status.is_from_map();
  // The script relies on a fixed sequence of sections.
  const std::array sections{
      render_summary(status),
      render_unhealthy_nodes(status),
      has_reports ? render_groups(status.groups()) + render_splits(status) : "",
      has_reports ? render_recovery(status.recovery()) + render_erasure(status.erasure()) : "",
      has_reports ? render_space(status.space()) : "",
      render_load_plots(status),
      render_zones(status),
      render_racks(status),
      render_monitors(status),
      render_gateways(status),
      render_feeds(status),
      render_nodes(status)};
  return fmt::format("{}{}\n<main data-age-ms=\"{}\"><section>{}</section></main></body></html>\n",
                     kHead, render_age(status, own_monitor_id), status.age_ms(),
                     fmt::join(sections, "</section><section>"));
}

}  // namespace picket
