"""The command line of picket-backup."""

import argparse
import os
import re
import signal
import sys
from pathlib import Path

from .backup import Backup
from .config import load_remote_config
from .errors import CopyError, UsageError, format_key
from .location import Location
from .mirror import Mirror
from .pending_keys import load_pending_keys
from .remote import Remote
from .restore import Restore
from .runner import Runner

DEFAULT_CONFIG = "~/.config/picket/backup.conf"
MAX_JOB_COUNT = 128
BUCKET_SYNTAX, PREFIX_SYNTAX = "REMOTE:BUCKET", "REMOTE:BUCKET[/PREFIX]"
COMMANDS = {
    "backup": "Copy new and replaced objects, and keep the previous and the deleted versions.",
    "check": "Compare every key, byte and metadata entry of a bucket with its backup.",
    "restore": "Write the objects of a backup to a bucket, and REPLACE those that differ.",
    "undo": "Write only the objects of a backup whose keys do not exist in the bucket."}
RESTORE_COMMANDS = ("restore", "undo")


def parse_prefix(text: str) -> bytes:
    try:
        return os.fsencode(text).decode().encode()
    except UnicodeDecodeError as error:
        raise argparse.ArgumentTypeError(f"it is not UTF-8 at byte {error.start}") from error


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="picket-backup", description="Back up, restore and migrate buckets over the S3 API.")
    parser.set_defaults(new_bucket=False, pending=None)
    commands = parser.add_subparsers(dest="command", required=True)
    for name, description in COMMANDS.items():
        command = commands.add_parser(name, help=description, description=description)
        is_restore = name in RESTORE_COMMANDS
        command.add_argument("source", help=PREFIX_SYNTAX if is_restore else BUCKET_SYNTAX)
        command.add_argument("destination", help=BUCKET_SYNTAX if is_restore else PREFIX_SYNTAX)
        selection = command.add_mutually_exclusive_group()
        selection.add_argument("--prefix", type=parse_prefix, default=b"",
                               help="only keys that start with PREFIX")
        if is_restore:
            selection.add_argument("--key", type=os.fsencode, help="only the key that equals KEY")
        else:
            command.add_argument("--mirror", action="store_true", help=(
                "for a migration: the destination holds the source's objects and NO OTHERS"))
        if name == "backup":
            command.add_argument("--new-bucket", action="store_true", help=(
                "the source was created again, and is restored: its absent keys count as deleted"))
            command.add_argument("--pending", type=Path, metavar="FILE", help=(
                "with --mirror, change no key in this output of `picket replication pending "
                "--json`"))
        command.add_argument(
            "--config", default=os.environ.get("PICKET_BACKUP_CONFIG", DEFAULT_CONFIG),
            help=f"the file of remotes (default: $PICKET_BACKUP_CONFIG, or {DEFAULT_CONFIG})")
        command.add_argument("--jobs", type=int, default=8,
                             help=f"concurrent objects, 1 to {MAX_JOB_COUNT} (default: 8)")
    return parser.parse_args()


def parse_location(text: str, config_path: Path, allows_prefix: bool) -> Location:
    match = re.fullmatch(r"([^:]+):(\w[-\w.]*)(?:/([ -~]*?)/*)?", text, re.ASCII)
    if not match or (match[3] and not allows_prefix):
        raise UsageError(f"{text!r} is not {PREFIX_SYNTAX if allows_prefix else BUCKET_SYNTAX} "
                         "in ASCII")
    location = Location(Remote(load_remote_config(config_path, match[1])), match[2])
    return location.append_prefix(match[3]) if match[3] else location


def run_command(options: argparse.Namespace, runner: Runner) -> None:
    if not 1 <= options.jobs <= MAX_JOB_COUNT:
        raise UsageError(f"--jobs is {options.jobs}; expected 1 to {MAX_JOB_COUNT}")
    if options.pending and not options.mirror:
        raise UsageError("--pending needs --mirror")
    pending_keys = load_pending_keys(options.pending) if options.pending else frozenset()
    is_restore = options.command in RESTORE_COMMANDS
    config_path = Path(os.path.expanduser(options.config))
    source = parse_location(options.source, config_path, is_restore)
    destination = parse_location(options.destination, config_path,
                                 not is_restore and not options.mirror)
    if (source.remote.endpoint, source.bucket) == (destination.remote.endpoint, destination.bucket):
        raise UsageError(f"the source and the destination are the same bucket, {source.bucket!r}")
    if is_restore:
        Restore(source, destination, options.prefix, options.key,
                if_absent=options.command == "undo").restore_objects(runner)
        return
    copy: Mirror | Backup = (
        Mirror(source, destination, options.prefix, pending_keys) if options.mirror
        else Backup(source, destination, options.prefix, options.new_bucket))
    source.has_objects()  # A missing source must fail before anything is written.
    if options.command == "check":
        copy.check_objects(runner)
    else:
        if not destination.has_bucket():
            destination.create_bucket()
        copy.update_objects(runner)
    if options.prefix and not runner.outcome_counts and not runner.failure_count:
        raise CopyError(f"no key in {source} starts with {format_key(options.prefix)}")


def main() -> None:
    # Every write is atomic, so an interrupt need not wait for the transfers in progress.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    options = parse_arguments()
    runner = Runner(options.jobs)
    try:
        run_command(options, runner)
    except UsageError as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(2)
    except CopyError as error:
        sys.exit(f"error: the {options.command} is incomplete: {error}")
    print(runner.format_summary())
    sys.exit(1 if runner.failure_count else 0)
