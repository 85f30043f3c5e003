"""Computes each target's figures from the results of a run on many hosts."""

import math
import statistics
from collections.abc import Iterator

from harness.figures import Figure
from harness.load import count_wrong_results
from harness.picket_cluster import is_clean
from harness.scenario_run import KINDS, get_limit_ms, get_min_recovery_rate
from harness.scenarios import (
    DEMOTION_LIMIT_S, HOT_OBJECT_SLACK_MS, T1_LIMITS_MS, T19_EPOCH_LIMIT, T19_LIMIT_MS,
    T19_WINDOW_S, split_windows
)
from harness.system import MIB, HarnessError, Json, run_json
from multi_host.attribution import find_fault_start, get_floor_ms, list_histogram_figures
from multi_host.results import Results, get_cpu_use, get_rate
from multi_host.timeline import Event, Stage

REPLICA_COUNT = 3
RETURN_WINDOW_S = 25  # How long after a rack's return its effect is measured.
RECOVERED_METRIC = "node_recovered_bytes_total"
FAILOVER_S = 2
ZONE_RETURN_WINDOW_S = 60
T19_SLACK_MS = 150  # Above the floor.
Figures = Iterator[Figure]


def list_t1_figures(label: str, report: Json, probes: list[Json]) -> Figures:
    """A limit that is below the floor of `probes` rises to it."""
    for kind, (p99_ms, p999_ms) in T1_LIMITS_MS.items():
        p99_ms = max(p99_ms, get_floor_ms(probes, kind, 0.99))
        p999_ms = max(p999_ms, get_floor_ms(probes, kind, 0.999))
        yield Figure(f"{label}{kind.upper()} median (ms)", report[kind]["p50_ms"])
        yield Figure(f"{label}{kind.upper()} p99 (ms)", report[kind]["p99_ms"], p99_ms)
        yield Figure(f"{label}{kind.upper()} p99.9 (ms)", report[kind]["p999_ms"], p999_ms)


def list_p99_figures(label: str, reports: list[Json], steady: Json, factor: float) -> Figures:
    for kind in KINDS:
        worst_ms = max(report[kind]["p99_ms"] for report in reports)
        limit_ms = get_limit_ms(steady[kind]["p99_ms"], factor)
        yield Figure(f"{kind.upper()} p99, {label} (ms)", worst_ms, limit_ms)


def find_outage_end(report: Json, fault_s: float, window_s: float) -> float:
    """Returns when the write outages that began within `window_s` ended, from the fault."""
    outages = [o for o in report["write_outages"] if o["start_s"] < fault_s + window_s]
    ends_s = [outage["start_s"] + outage["duration_ms"] / 1000 for outage in outages]
    return float(max([fault_s, *ends_s]) - fault_s)


class Analysis:
    def __init__(self, results: Results) -> None:
        self._results = results
        self._timeline = results.timeline
        self._statuses = results.load_all_records("status")
        self._start_status = results.load_all_records("start")[0]
        self._samples = {role: results.load_records(role) for role in ("node", "monitor", "load")}
        self._probes = results.load_all_records("floor")
        self._unthrottled_mib_per_s = math.nan
        steady = self._timeline.list_events("steady")[-1]  # The baseline of the faults.
        self._steady = results.get_window(steady.start_s, steady.end_s)

    def list_sections(self) -> Iterator[tuple[str, Figures]]:
        for stage in self._timeline.stages:
            if stage.list_rate:
                yield f"Listings, from {stage.start_s} s", self._list_listing_figures(stage)
            if stage.hot_fraction:
                yield f"T7, viral object, from {stage.start_s} s", self._list_hot_figures(stage)
        sections = {
            "steady": ("T1, steady", self._list_steady_figures),
            "rate": ("T6, higher load", self._list_rate_figures),
            "slow_disk": ("T2, slow disk", self._list_slow_disk_figures),
            "pause": ("T3 and T4, silent rack", self._list_pause_figures),
            "power_loss": ("Power loss of a rack", self._list_rack_failure_figures),
            "partition": ("Partition of a rack", self._list_rack_failure_figures),
            "recopy": ("T5, re-copy of a rack", self._list_recopy_figures),
            "zone_loss": ("T19, loss of a zone", self._list_zone_loss_figures),
            "bad_link": ("T15, one node's link", self._list_bad_link_figures),
        }
        for event in self._timeline.events:
            title, list_figures = sections[event.kind]
            leader = " with the monitor leader" if event.with_leader else ""
            label = f", {event.label}" if event.label else ""
            yield f"{title}{leader}{label}, from {event.start_s} s", list_figures(event)
        yield "Promises", self._list_promise_figures()

    def _list_statuses(self, start_s: float, end_s: float) -> list[Json]:
        return [status for status in self._statuses if start_s <= status["time_s"] < end_s]

    def _list_probes(self, start_s: float, end_s: float) -> list[Json]:
        return [probe for probe in self._probes if start_s <= probe["time_s"] < end_s]

    def _get_window_end(self, event: Event, length_s: int) -> int:
        """A window of `length_s` after an event ends no later than the event's stage."""
        stage = self._timeline.find_stage(event.start_s)
        return min(event.end_s + length_s, stage.end_s if stage else event.end_s)

    def _find_fault_start(self, event: Event, nodes: set[int]) -> float:
        """An operator's fault takes effect some time after its event starts."""
        start_s = find_fault_start(self._list_probes(event.start_s - 1, event.end_s), nodes)
        if start_s == math.inf:
            raise HarnessError(f"no floor probe shows the {event.kind} from {event.start_s} s")
        return start_s

    def _list_floor_figures(self, start_s: float, end_s: float, faulty: set[int]) -> Figures:
        probes = [p for p in self._list_probes(start_s, end_s) if p["node"] not in faulty]
        for kind in KINDS:
            for name, quantile in (("median", 0.5), ("p99", 0.99), ("p99.9", 0.999)):
                floor_ms = get_floor_ms(probes, kind, quantile)
                yield Figure(f"floor: {kind.upper()} {name} (ms)", floor_ms)

    def _list_attribution_figures(self, start_s: float, end_s: float) -> Figures:
        yield from self._list_floor_figures(start_s, end_s, set())
        yield from list_histogram_figures(self._samples["node"], start_s, end_s)

    def _list_cpu_figures(self, start_s: float, end_s: float) -> Figures:
        for role, hosts in self._samples.items():
            uses = [use for records in hosts if (use := get_cpu_use(records, start_s, end_s))]
            if uses:
                percents = [use.busy_percent for use in uses]
                yield Figure(f"CPU of the median {role} host (%)", statistics.median(percents))
                limit = 50 if role == "load" else None
                yield Figure(f"CPU of the busiest {role} host (%)", max(percents), limit)
                percents = [use.steal_percent for use in uses]
                yield Figure("  median steal time (%)", statistics.median(percents))
                yield Figure("  most steal time (%)", max(percents))
        for label, name, scale in (
            ("CPU of the median node's process (%)", "process_cpu_s", 100),
            ("TCP segments of the median node host (1/s)", "tcp_segment_count", 1),
        ):
            rates = (get_rate(records, name, start_s, end_s) for records in self._samples["node"])
            yield Figure(label, scale * statistics.median(rates))

    def _list_health_figures(self, start_s: float, end_s: float, faulty: set[int]) -> Figures:
        statuses = self._list_statuses(start_s, end_s)
        for state, label in (
            ("down", "marked down"), ("slow", "demoted"), ("without_primaries", "without primaries")
        ):
            nodes = {node for status in statuses for node in status[state]}
            earlier_nodes = set(self._list_statuses(-math.inf, start_s)[-1][state])
            yield Figure(f"other nodes {label}", len(nodes - earlier_nodes - faulty), 0)

    def _get_failed_nodes(self, event: Event) -> set[int]:
        return {node["id"] for node in self._start_status["nodes"] if event.includes_node(node)}

    def _list_common_figures(self, start_s: float, end_s: float, report: Json) -> Figures:
        yield Figure("served (ops/s)", report["ops_per_s"])
        yield Figure("client errors", report["error_count"], 0)
        yield from self._list_cpu_figures(start_s, end_s)
        yield from self._list_health_figures(start_s, end_s, set())

    def _list_steady_figures(self, event: Event) -> Figures:
        report = self._results.get_window(event.start_s, event.end_s)
        yield from list_t1_figures("", report, self._list_probes(event.start_s, event.end_s))
        for kind in KINDS:
            yield Figure(f"top key's {kind.upper()} p99 (ms)", report["hot"][kind]["p99_ms"])
        yield from self._list_attribution_figures(event.start_s, event.end_s)
        yield from self._list_common_figures(event.start_s, event.end_s, report)

    def _list_listing_figures(self, stage: Stage) -> Figures:
        report = self._results.get_window(stage.start_s, stage.end_s)
        yield Figure("median page of 1,000 keys (ms)", report["list"]["p50_ms"])
        yield Figure("slowest page (ms)", report["list"]["max_ms"], 1000)
        yield from list_t1_figures("", report, self._list_probes(stage.start_s, stage.end_s))
        yield from self._list_common_figures(stage.start_s, stage.end_s, report)

    def _list_hot_figures(self, stage: Stage) -> Figures:
        report = self._results.get_window(stage.start_s, stage.end_s)
        for label, name in (("same primary", "affected"), ("other primaries", "unaffected")):
            yield from list_p99_figures(label, [report[name]], self._steady, 1.5)
        hot_reads = report["hot"]["get"]
        yield Figure("hot reads per second", hot_reads["count"] / report["duration_s"])
        limit_ms = 2 * report["unaffected"]["get"]["p99_ms"] + HOT_OBJECT_SLACK_MS
        yield Figure("hot GET median (ms)", hot_reads["p50_ms"])
        yield Figure("hot GET p99 (ms)", hot_reads["p99_ms"], limit_ms)
        yield from self._list_attribution_figures(stage.start_s, stage.end_s)
        yield from self._list_common_figures(stage.start_s, stage.end_s, report)

    def _list_rate_figures(self, event: Event) -> Figures:
        report = self._results.get_window(event.start_s, event.end_s)
        for kind in KINDS:
            yield Figure(f"served {kind.upper()} p99 (ms)", report[kind]["served_p99_ms"], 300)
            yield Figure(f"{kind.upper()} p99.9 (ms)", report[kind]["p999_ms"])
        counts = [second["completed_count"] for second in report["seconds"][1:]]
        best = max(statistics.mean(counts[index:index + 5]) for index in range(len(counts) - 4))
        share = 100 * statistics.mean(counts) / best
        yield Figure("goodput (% of its best 5 s)", share, minimum=90)
        yield from self._list_common_figures(event.start_s, event.end_s, report)
        end_s = self._get_window_end(event, 6)
        if event.end_s + 1 < end_s:
            after = self._results.get_window(event.end_s + 1, end_s)
            yield from list_p99_figures("from 1 s after its end", [after], self._steady, 2)

    def _list_slow_disk_figures(self, event: Event) -> Figures:
        assert event.node is not None
        node = self._start_status["nodes"][event.node]
        yield Figure("groups of which the node is primary", node["primary_count"])
        steady = self._steady["affected"]
        for kind in KINDS:
            yield Figure(f"affected {kind.upper()} p99, steady (ms)", steady[kind]["p99_ms"])
        for label, start_s, end_s in (
            ("affected, first 10 s", event.start_s, event.start_s + 10),
            ("affected, afterwards", event.start_s + 10, event.end_s),
        ):
            report = self._results.get_window(start_s, end_s)["affected"]
            yield from list_p99_figures(label, [report], steady, 2)
        statuses = self._list_statuses(event.start_s, event.end_s)
        demotion_s = min((s["time_s"] for s in statuses if event.node in s["slow"]), default=1e6)
        yield Figure("time to demotion (s)", demotion_s - event.start_s, 10)
        yield from self._list_health_figures(event.start_s, event.end_s, {event.node})

    def _list_failover_figures(self, event: Event, fault_s: float) -> Figures:
        end_s = min(fault_s + 10, event.end_s)
        report = self._results.get_window(fault_s, end_s)
        yield Figure("fault took effect at (s)", fault_s)
        limit_ms = get_limit_ms(self._steady["get"]["p999_ms"], 2)
        yield Figure("GET p99.9, first 10 s (ms)", report["get"]["p999_ms"], limit_ms)
        limit_ms = self._steady["put"]["p999_ms"] + (200 if event.with_leader else 100)
        yield Figure("PUT p99.9, first 10 s (ms)", report["put"]["p999_ms"], limit_ms)
        # The report has only each group's longest outage, so the slowest writes are beside it.
        yield Figure("last write outage ends after (s)", find_outage_end(report, fault_s, 1), 1)
        for kind in filter(report.__contains__, ("put", "delete")):
            yield Figure(f"slowest {kind.upper()} (ms)", report[kind]["max_ms"], 1000)
        seconds = [second for second in report["seconds"] if second["second"] >= fault_s + 1.5]
        yield from list_p99_figures("worst second from 1.5 s on", seconds, self._steady, 2)
        yield from self._list_floor_figures(fault_s, end_s, self._get_failed_nodes(event))
        statuses = self._list_statuses(fault_s - 1, end_s)
        yield Figure("epochs", statuses[-1]["epoch"] - statuses[0]["epoch"], 5)

    def _list_bad_link_figures(self, event: Event) -> Figures:
        assert event.node is not None
        probe_s = self._find_fault_start(event, {event.node})
        yield Figure("first affected probe at (s)", probe_s)
        # Probes can miss a lossy link for seconds, and a later time would flatter the figures.
        fault_s = min(probe_s, event.start_s)
        statuses = self._list_statuses(fault_s, event.end_s)
        times_s = (s["time_s"] for s in statuses if event.node in s["without_primaries"])
        yield Figure("without primaries after (s)", min(times_s, default=math.inf) - fault_s)
        whole = self._results.get_window(fault_s, event.end_s)
        later = self._results.get_window(math.ceil(fault_s + DEMOTION_LIMIT_S), event.end_s)
        for kind in KINDS:
            yield Figure(f"{kind.upper()} p99.9, whole fault (ms)", whole[kind]["p999_ms"])
            limit_ms = get_limit_ms(self._steady[kind]["p999_ms"], 2)
            yield Figure(f"{kind.upper()} p99.9 from 3 s on (ms)", later[kind]["p999_ms"], limit_ms)
        yield Figure("client errors", whole["error_count"], 0)
        yield from self._list_health_figures(fault_s, event.end_s, {event.node})

    def _list_pause_figures(self, event: Event) -> Figures:
        results = self._results
        signals = [r for r in results.load_all_records("signals") if r["due_s"] == event.start_s]
        times_s = [record["time_s"] for record in signals]
        yield Figure("servers paused", len(times_s))
        yield Figure("spread of the pauses (ms)", 1000 * (max(times_s) - min(times_s)))
        yield from self._list_failover_figures(event, event.start_s)
        paths = results.find_files(f"observer-{event.start_s}.histograms")
        observer = run_json([results.program, "bench-merge", *paths]) if paths else {}
        change_count = observer.get("max_primary_change_count", math.nan)
        yield Figure("most changes of primary in a group", change_count, 1 if paths else None)
        yield from self._list_return_figures(event)

    def _list_return_figures(self, event: Event) -> Figures:
        later_starts_s = (e.start_s for e in self._timeline.events if e.start_s > event.start_s)
        end_s = min([self._get_window_end(event, RETURN_WINDOW_S), *later_starts_s])
        reports = [self._results.get_window(*w) for w in split_windows(event.end_s, end_s, 5)]
        if reports:
            yield from list_p99_figures("worst 5 s after the return", reports, self._steady, 2)
        yield Figure("clean after the return (s)", self._find_clean_time(event.end_s) - event.end_s)
        error_count = self._results.get_window(event.start_s, end_s)["error_count"]
        yield Figure("client errors", error_count, 0)
        yield from self._list_health_figures(event.start_s, end_s, self._get_failed_nodes(event))

    def _list_zone_loss_figures(self, event: Event) -> Figures:
        nodes = self._get_failed_nodes(event)
        end_s = self._get_window_end(event, ZONE_RETURN_WINDOW_S)
        for start_s, window_end_s in split_windows(event.start_s, end_s, T19_WINDOW_S):
            report = self._results.get_window(start_s, window_end_s)
            probes = [p for p in self._list_probes(start_s, window_end_s) if p["node"] not in nodes]
            for kind in KINDS:
                limit_ms = max(T19_LIMIT_MS, get_floor_ms(probes, kind, 0.999) + T19_SLACK_MS)
                label = f"{kind.upper()} p99.9 from {start_s - event.start_s} s (ms)"
                yield Figure(label, report[kind]["p999_ms"], limit_ms)
        error_count = self._results.get_window(event.start_s, end_s)["error_count"]
        yield Figure("client errors", error_count, 0)
        statuses = self._list_statuses(event.start_s - 1, event.start_s + T19_WINDOW_S)
        yield Figure("epochs", statuses[-1]["epoch"] - statuses[0]["epoch"], T19_EPOCH_LIMIT)
        statuses = self._list_statuses(event.start_s, end_s)
        yield Figure("nodes marked out", max(len(status["out"]) for status in statuses), 0)
        yield Figure("clean after the return (s)", self._find_clean_time(event.end_s) - event.end_s)
        yield from self._list_floor_figures(event.start_s, event.end_s, nodes)
        yield from self._list_cpu_figures(event.start_s, event.end_s)
        yield from self._list_health_figures(event.start_s, end_s, nodes)

    def _find_clean_time(self, start_s: float) -> float:
        statuses = self._list_statuses(start_s, math.inf)
        times_s = (s["time_s"] for s in statuses if s["groups"]["clean"] == s["groups"]["total"])
        return float(min(times_s, default=math.inf))

    def _list_rack_failure_figures(self, event: Event) -> Figures:
        fault_s = self._find_fault_start(event, self._get_failed_nodes(event))
        yield from self._list_failover_figures(event, fault_s)
        if self._find_mark_out(event) is None:
            yield from self._list_return_figures(event)
        else:
            yield from self._list_recopy_figures(event)

    def _find_mark_out(self, event: Event) -> Json | None:
        nodes = self._get_failed_nodes(event)
        statuses = self._list_statuses(event.start_s, event.end_s)
        return next((status for status in statuses if nodes & set(status["out"])), None)

    def _list_recopy_figures(self, event: Event) -> Figures:
        nodes = self._get_failed_nodes(event)
        first_out = self._find_mark_out(event)
        if first_out is None:
            raise HarnessError(f"rack {event.rack} was not marked out after {event.start_s} s")
        start_s = first_out["time_s"]
        clean_s = self._find_clean_time(start_s)
        end_s = min(math.ceil(min(clean_s, event.end_s)), event.end_s)
        node_count = self._timeline.node_count
        lost_mib = first_out["live_bytes"] / MIB * len(nodes) / node_count
        yield Figure("replicas per node", first_out["object_count"] / node_count)
        yield Figure("to copy (MiB)", lost_mib)
        yield Figure("from mark-out to three copies (s)", clean_s - start_s, event.end_s - start_s)
        if clean_s > event.end_s:
            lost_mib = self._sum_recovered_bytes(start_s, end_s) / MIB
        mib_per_s = lost_mib / (min(clean_s, end_s) - start_s) / (node_count - len(nodes))
        yield from self._list_cpu_figures(start_s, end_s)
        if event.recovery_mode == "unlimited":
            self._unthrottled_mib_per_s = mib_per_s
            yield Figure("unthrottled rate per node (MiB/s)", mib_per_s)
            return
        limit = get_min_recovery_rate(self._timeline.workload, self._unthrottled_mib_per_s)
        minimum = None if math.isnan(limit) else limit
        yield Figure("rate per node (MiB/s)", mib_per_s, minimum=minimum)
        if event.start_s + FAILOVER_S + 1 < start_s:
            report = self._results.get_window(event.start_s + FAILOVER_S, start_s)
            for kind in KINDS:
                yield Figure(f"{kind.upper()} p99 before the mark-out (ms)", report[kind]["p99_ms"])
        report = self._results.get_window(start_s, end_s)
        yield from list_p99_figures("during recovery", [report], self._steady, 1.5)
        error_count = self._results.get_window(event.start_s, event.end_s)["error_count"]
        yield Figure("client errors", error_count, 0)
        yield from self._list_attribution_figures(start_s, end_s)
        yield from self._list_health_figures(event.start_s, event.end_s, nodes)

    def _sum_recovered_bytes(self, start_s: float, end_s: float) -> float:
        def sum_until(time_s: float) -> float:
            return float(sum(
                max(r["metrics"].get(RECOVERED_METRIC, 0) for r in records if r["time_s"] <= time_s)
                for records in self._samples["node"]
            ))

        return sum_until(end_s) - sum_until(start_s)

    def _list_promise_figures(self) -> Figures:
        results = self._results
        reports = [results.get_window(s.start_s, s.end_s) for s in self._timeline.stages]
        yield Figure("requests served", sum(report["completed_count"] for report in reports))
        yield Figure("client errors", sum(report["error_count"] for report in reports))
        yield Figure("uploads read back", sum(report["read_back_count"] for report in reports))
        yield Figure("wrong or unreadable objects", sum(map(count_wrong_results, reports)), 0)
        summaries = results.check_histories()
        yield Figure("clock uncertainty (ms)", results.get_clock_uncertainty_ms())
        operation_counts = [summary["operation_count"] for summary in summaries]
        yield Figure("operations checked", sum(operation_counts))
        yield Figure("  in the stage with the fewest", min(operation_counts), minimum=1)
        violation_count = sum(s["violation_count"] + s["undecided_count"] for s in summaries)
        yield Figure("keys that are not linearizable", violation_count, 0)
        statuses = results.load_all_records("final-status")
        yield Figure("final status with every group clean", sum(map(is_clean, statuses)), minimum=1)
        for scrub, status in zip(results.load_all_records("final-scrub"), statuses):
            object_count = status["object_count"] // REPLICA_COUNT
            yield Figure("objects scrubbed", scrub["object_count"], minimum=object_count)
            yield Figure("scrub mismatches", scrub["mismatch_count"], 0)
