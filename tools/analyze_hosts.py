#!/usr/bin/env python3
"""Merges the results of run_host.py, checks the histories, and prints and plots the figures."""

import argparse
from pathlib import Path

from harness.plot import plot_report
from harness.system import DEFAULT_PROGRAM, run_main
from multi_host.analysis import Analysis
from multi_host.results import Results
from multi_host.timeline import Stage, load_timeline


def plot_stage(results: Results, stage: Stage) -> None:
    report = results.get_window(stage.start_s, stage.end_s)
    for second in report["seconds"]:
        second["second"] -= stage.start_s
    marks = []
    for event in results.timeline.list_stage_events(stage):
        label = f"{event.load_factor:g}x" if event.kind == "rate" else event.kind.replace("_", " ")
        marks.append((event.start_s - stage.start_s, label + " +leader" * event.with_leader))
    title = f"{results.timeline.node_count} nodes, {results.timeline.get_peak_rate():,} ops/s"
    plot_report(report, marks, title, results.output_directory / f"{stage.name}.png")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("input", type=Path, help="holds every host's result directory")
    parser.add_argument("--timeline", type=Path, required=True)
    parser.add_argument("--program", type=Path, default=DEFAULT_PROGRAM)
    parser.add_argument("--output", type=Path, required=True, help="for merged files and plots")
    options = parser.parse_args()
    options.output.mkdir(parents=True, exist_ok=True)
    timeline = load_timeline(options.timeline)
    results = Results(timeline, options.program, options.input, options.output)
    for stage in timeline.stages:
        results.merge_histograms(stage)
        plot_stage(results, stage)
    miss_count = 0
    for title, figures in Analysis(results).list_sections():
        print(title)
        for figure in figures:
            print(figure.format_line(), flush=True)
            miss_count += figure.is_missed()
    return 1 if miss_count else 0


if __name__ == "__main__":
    run_main(main)
