"""The timeline file that all hosts of a run, and its analysis, share."""

import tomllib
from dataclasses import dataclass, field
from pathlib import Path

from harness.scenario_run import REQUESTS_PER_NODE
from harness.system import HarnessError, Json


@dataclass(frozen=True)
class Stage:
    """One `picket bench` process on each load host. It ends with a read-back of its uploads."""

    name: str
    start_s: int
    end_s: int
    warmup_s: int = 10
    list_rate: float = 0
    hot_fraction: float = 0


@dataclass(frozen=True)
class Event:
    """The hosts apply `pause`, `recopy`, `zone_loss` and `rate`, and the operator other faults.

    A `recopy` pauses the rack and marks it out. At its end the rack resumes and is marked in.
    A `zone_loss` pauses the zone, and the reads are those after a CDN's loss of its cache.
    """

    # steady, rate, slow_disk, pause, recopy, zone_loss, power_loss, partition or bad_link.
    kind: str
    start_s: int
    end_s: int
    rack: int | None = None
    zone: int | None = None
    node: int | None = None
    with_leader: bool = False
    load_factor: float = 1
    label: str = ""
    mark_out_delay_s: int = 2  # Of a `recopy`.
    recovery_mode: str = "steered"  # Of a `recopy`. The return of its rack is never throttled.

    def includes_node(self, node: Json) -> bool:
        """Whether `node`, from a status or a configuration, is in the event's zone or rack."""
        return bool(node["rack"] == self.rack if self.zone is None else node["zone"] == self.zone)


@dataclass(frozen=True)
class Timeline:
    """Times are seconds from the agreed start time."""

    node_count: int
    load_host_count: int
    clients_per_host: int
    objects_per_node: int
    history_sample: int
    stages: list[Stage]
    events: list[Event] = field(default_factory=list)
    workload: str = "cinderlane"
    requests_per_node: int = REQUESTS_PER_NODE

    def get_peak_rate(self) -> int:
        return self.node_count * self.requests_per_node

    def get_end_s(self) -> int:
        return self.stages[-1].end_s

    def find_stage(self, time_s: float) -> Stage | None:
        return next((s for s in self.stages if s.start_s <= time_s < s.end_s), None)

    def list_events(self, *kinds: str) -> list[Event]:
        return [event for event in self.events if event.kind in kinds]

    def list_stage_events(self, stage: Stage) -> list[Event]:
        return [event for event in self.events if stage.start_s <= event.start_s < stage.end_s]


def load_timeline(path: Path) -> Timeline:
    try:
        table = tomllib.loads(path.read_text())
        table["stages"] = [Stage(**stage) for stage in table.get("stages", [])]
        table["events"] = [Event(**event) for event in table.get("events", [])]
        timeline = Timeline(**table)
    except (OSError, tomllib.TOMLDecodeError, TypeError) as error:
        raise HarnessError(f"cannot load the timeline {path}: {error}") from error
    if not timeline.stages:
        raise HarnessError(f"the timeline {path} has no [[stages]]")
    return timeline
