"""Plots latency and throughput per second, with the faults marked."""

import math
from collections.abc import Sequence
from pathlib import Path

from matplotlib.figure import Figure

from harness.figures import FAILED_LATENCY_MS
from harness.system import Json

SERIES = {
    "": ("all", "tab:blue"),
    "affected": ("affected groups", "tab:red"),
    "hot": ("hot object", "tab:orange"),
}


def get_p99_ms(second: Json, key_class: str, kind: str) -> float:
    """Returns NaN, a gap in the line, without requests or if more than 1% of them failed."""
    figures = (second.get(key_class, {}) if key_class else second).get(kind, {})
    p99_ms: float = figures.get("p99_ms", 0)
    return p99_ms if 0 < p99_ms < FAILED_LATENCY_MS else math.nan


def plot_report(report: Json, marks: Sequence[tuple[float, str]], title: str, path: Path) -> None:
    seconds = report["seconds"][: int(report["duration_s"])]
    times = [second["second"] + 0.5 for second in seconds]
    figure = Figure(figsize=(8, 5), dpi=80, layout="constrained")
    get_axes, put_axes, rate_axes = figure.subplots(3, sharex=True, height_ratios=[3, 3, 2])
    for axes, kind in ((get_axes, "get"), (put_axes, "put")):
        for key_class, (label, color) in SERIES.items():
            values = [get_p99_ms(second, key_class, kind) for second in seconds]
            if not all(map(math.isnan, values)):
                axes.plot(times, values, label=label, color=color, linewidth=1.2)
        axes.set(yscale="log", ylabel=f"{kind.upper()} p99 (ms)")
        axes.set_ylim(0.1, max(100, axes.get_ylim()[1]))
        axes.yaxis.set_major_formatter("{x:g}")
    rate_axes.plot(times, [second["completed_count"] for second in seconds], label="succeeded")
    rate_axes.plot(times, [second["error_count"] for second in seconds], "k", label="failed")
    rate_axes.set(xlabel="time (s)", ylabel="ops/s", xlim=(0, len(seconds)))
    for axes in figure.axes:
        axes.grid(alpha=0.3)
        for time_s, _ in marks:
            axes.axvline(time_s, color="gray", linestyle="--", linewidth=1)
    for index, (time_s, label) in enumerate(sorted(marks)):
        position = (time_s, 0.9 - 0.12 * (index % 2))
        get_axes.text(*position, f" {label}", transform=get_axes.get_xaxis_transform(), size=9)
    get_axes.set_title(title)
    put_axes.legend(loc="upper right", fontsize=8)
    rate_axes.legend(loc="center right", fontsize=8)
    figure.savefig(path)
