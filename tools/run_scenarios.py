#!/usr/bin/python3
"""Runs failure scenarios on fresh local clusters, and prints each target beside its figure.

Every run checks its history for linearizability, reads back its uploads, and leaves a plot, its
report and the servers' logs in the output directory. The exit code is 1 if a target was missed.
"""

import argparse
import importlib
import json
import os
from dataclasses import asdict
from pathlib import Path

from harness import system
from harness.scenario_run import PARAMETERS, ScenarioRun
from harness.scenarios import SCENARIOS
from harness.system import HarnessError


def parse_parameter(text: str) -> tuple[str, float]:
    name, value = system.parse_assignment(text)
    if name not in PARAMETERS:
        raise argparse.ArgumentTypeError(f"{name} is not one of: {', '.join(PARAMETERS)}")
    return name, float(value)


def parse_options() -> argparse.Namespace:
    defaults = ", ".join(f"{name}={value}" for name, value in PARAMETERS.items())
    parser = argparse.ArgumentParser(
        description=__doc__, epilog=f"Scenarios: {', '.join(SCENARIOS)}. Parameters: {defaults}."
    )
    add = parser.add_argument
    add("prefixes", nargs="*", metavar="SCENARIO", help="a name or a target (default: t1 to t7)")
    add("--runs", type=int, default=1, help="of each scenario (default: 1)")
    add("--nodes", type=int, default=30, help="(default: 30)")
    add("--racks", type=int, default=5, help="(default: 5)")
    add(
        "--set",
        type=system.parse_assignment,
        action="append",
        default=[],
        metavar="KEY=VALUE",
        help="a setting of the servers or clients, for example to switch a mechanism off",
    )
    add("--param", type=parse_parameter, action="append", default=[], metavar="NAME=NUMBER")
    add("--program", type=Path, help="the picket program (default: builds build/release)")
    add("--work-directory", type=Path, default=system.REPOSITORY / "build", help="for the data")
    add("--keep-data", action="store_true", help="do not delete the clusters' directories")
    add("--output-directory", type=Path, default=system.REPOSITORY / "build/scenarios")
    options = parser.parse_args()
    if options.runs < 1 or not 4 <= options.racks <= options.nodes:
        parser.error("--runs must be at least 1, and --racks from 4 to --nodes")
    options.names = []
    for prefix in options.prefixes or [f"t{number}" for number in range(1, 8)]:
        names = [name for name in SCENARIOS if prefix in (name, name.partition("-")[0])]
        if not names:
            parser.error(f"unknown scenario {prefix}; the scenarios are {', '.join(SCENARIOS)}")
        options.names += names
    return options


def run_scenario(name: str, label: str, options: argparse.Namespace) -> list[str]:
    """Returns what was missed."""
    cpus = sorted(os.sched_getaffinity(0))
    client_cpu_count = min(4, len(cpus) // 4)
    run = ScenarioRun(
        program=options.program,
        work_directory=options.work_directory,
        output_prefix=options.output_directory / label,
        server_cpus=cpus[client_cpu_count:],
        client_cpus=cpus[:client_cpu_count],
        node_count=options.nodes,
        rack_count=options.racks,
        settings=dict(options.set),
        parameters=PARAMETERS | dict(options.param),
        keeps_data=options.keep_data,
    )
    print(label, flush=True)
    misses = []
    try:
        SCENARIOS[name](run)
    except HarnessError as error:
        print(f"  error: {error}")
        misses.append("did not finish")
    for figure in run.figures:
        print(figure.format_line(), flush=True)
    if run.report:
        for problem in run.report["problems"][:3]:
            print(f"  {problem}")
        result = {"figures": run.figures, "marks": run.marks, "report": run.report}
        run.get_path(".json").write_text(json.dumps(result, default=asdict) + "\n")
        title = " ".join([name, *(f"{key}={value}" for key, value in options.set)])
        # Imported only now, because main() may have installed matplotlib.
        plot = importlib.import_module("harness.plot")
        plot.plot_report(run.report, run.marks, title, run.get_path(".png"))
    return misses + [figure.name for figure in run.figures if figure.is_missed()]


def main() -> int:
    options = parse_options()
    system.install_packages(["python3-matplotlib"])
    if options.program is None:
        print("Building", flush=True)
        system.run_command(["make", "-C", system.REPOSITORY, "build"])
        options.program = system.DEFAULT_PROGRAM
    options.output_directory.mkdir(parents=True, exist_ok=True)
    results = {}
    for number in range(1, options.runs + 1):
        for name in options.names:
            label = name if options.runs == 1 else f"{name}.{number}"
            results[label] = run_scenario(name, label, options)
    print(f"\nPlots, reports and logs are in {options.output_directory}")
    for label, misses in sorted(results.items()):
        print(f"{label}: {'MISS: ' + '; '.join(misses) if misses else 'pass'}")
    return 1 if any(results.values()) else 0


if __name__ == "__main__":
    system.run_main(main)
