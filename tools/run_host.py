#!/usr/bin/env python3
"""Runs one host's part of a timeline on many hosts. docs/benchmarking.md has the procedure."""

import argparse
import socket
from pathlib import Path

from harness.system import DEFAULT_PROGRAM, run_main
from multi_host.clock import parse_address, serve_time
from multi_host.floor import Address, FloorServer
from multi_host.host import Host
from multi_host.timeline import load_timeline


def resolve_addresses(text: str) -> list[Address]:
    addresses = map(parse_address, text.split(","))
    try:
        return [(socket.gethostbyname(host), port) for host, port in addresses]
    except OSError as error:
        raise argparse.ArgumentTypeError(f"cannot resolve a host: {error}") from error


def parse_arguments() -> argparse.Namespace:
    reference = argparse.ArgumentParser(add_help=False)
    reference.add_argument(
        "--reference", type=parse_address, required=True, metavar="HOST:PORT",
        help="the UDP address of `serve-time`",
    )
    common = argparse.ArgumentParser(add_help=False, parents=[reference])
    common.add_argument("--timeline", type=Path, required=True)
    common.add_argument("--start-time", type=float, required=True, help="seconds since 1970")
    common.add_argument("--program", type=Path, default=DEFAULT_PROGRAM)
    common.add_argument("--config", type=Path, required=True, help="of the server or client")
    common.add_argument("--output", type=Path, required=True, help="this host's result directory")
    floor = argparse.ArgumentParser(add_help=False)
    floor.add_argument(
        "--floor-servers", type=resolve_addresses, required=True, metavar="HOST:PORT,...",
        help="the UDP addresses of `serve-floor`, in the order of the node ids",
    )
    parser = argparse.ArgumentParser(description=__doc__)
    parts = parser.add_subparsers(dest="part", required=True)
    parts.add_parser("serve-time", parents=[reference], help="serves the reference clock")
    floor_server = parts.add_parser("serve-floor", parents=[floor], help="answers floor probes")
    floor_server.add_argument("--listen", type=parse_address, required=True, metavar="HOST:PORT")
    floor_server.add_argument("--file", type=Path, required=True, help="on the node's disk")
    parts.add_parser("floor", parents=[common, floor], help="sends floor probes")
    control = parts.add_parser("control", parents=[common], help="records the status, then scrubs")
    control.add_argument("--no-scrub", action="store_true", help="end with the timeline")
    server = parts.add_parser("server", parents=[common], help="samples and pauses a server")
    server.add_argument("--pid-file", type=Path, required=True)
    for name, description in (("preload", "writes the objects"), ("load", "runs the stages")):
        part = parts.add_parser(name, parents=[common], help=description)
        part.add_argument("--host-index", type=int, required=True)
        part.add_argument(
            "--step-clock", action="store_true", help="first set the clock to the reference"
        )
    return parser.parse_args()


def run_timeline_part(options: argparse.Namespace) -> None:
    options.output.mkdir(parents=True, exist_ok=True)
    host = Host(
        load_timeline(options.timeline), options.start_time, options.reference, options.program,
        options.config, options.output,
    )
    if getattr(options, "step_clock", False):
        host.step_clock()
    if options.part == "control":
        host.run_control_part(not options.no_scrub)
    elif options.part == "floor":
        host.run_floor_part(options.floor_servers)
    elif options.part == "server":
        host.run_server_part(options.pid_file)
    elif options.part == "preload":
        host.preload_objects(options.host_index)
    else:
        host.run_load_part(options.host_index)


def main() -> int:
    options = parse_arguments()
    if options.part == "serve-time":
        serve_time(options.reference[1])
    elif options.part == "serve-floor":
        FloorServer(options.listen, options.floor_servers, options.file).serve_probes()
    else:
        run_timeline_part(options)
    return 0


if __name__ == "__main__":
    run_main(main)
