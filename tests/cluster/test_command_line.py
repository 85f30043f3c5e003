"""Help, usage errors and configuration errors. These tests need no cluster."""

import json
import os
import re
import subprocess

import pytest

from harness import EXIT_FAILED, EXIT_NOT_FOUND, EXIT_USAGE, PICKET, REPOSITORY, run_picket
from update_settings_table import MANUAL_PATH, render_manual


def list_commands(parent=()):
    """Yields every command that the help pages lead to."""
    text = run_picket(*parent, "--help").stdout.decode()
    for heading, body in re.findall(r"^([A-Z][\w ]*):\n((?:  .*\n)+)", text, re.M):
        if heading in ("Objects", "Operation", "Servers", "Commands", "Subcommands"):
            for name in re.findall(r"^  ([a-z][a-z-]*)", body, re.M):
                yield (*parent, name)
                yield from list_commands((*parent, name))


def test_every_command_has_help_and_is_in_the_manual():
    manual = (REPOSITORY / "docs/commands.md").read_text()
    commands = list(list_commands())
    assert ("local", "fault") in commands
    assert [command for command in commands if "`" + " ".join(command) not in manual] == []


def test_manual_lists_every_setting_as_the_program_describes_it():
    assert MANUAL_PATH.read_text() == render_manual(), "run `make docs`"


@pytest.mark.parametrize("arguments, cause", [
    ((), "subcommand"),
    (("putt",), '"putt"'),
    (("bucket",), "subcommand"),
    (("put", "photos/key"), "FILE"),
    (("stat", "photos"), "BUCKET/KEY"),
    (("stat", "photos/key"), "PICKET_CONFIG"),
    (("node",), "--config"),
    (("ok-to-stop", "host:1"), "node:N, rack:N or zone:N"),
    (("accept-loss", "010"), "the writes to group 10 "),
    (("group", "0x10"), "expected an integer from 0"),
    (("maintenance", "start", "node:0", "--duration", "nan"), "expected a number from 0"),
    (("monitor", "backup", "-"), "FILE cannot be -"),
    (("local", "up"), "--dir"),
    (("local", "up", "--dir", "cluster", "--nodes", 2), "--nodes must be from 3"),
    (("local", "up", "--dir", "cluster", "--nodes", -1), "--nodes"),
    (("local", "up", "--dir", "cluster", "--set", "log_leve=info"), "did you mean log_level?"),
    (("local", "up", "--dir", "cluster", "--set", "log_level=x"), "one of debug, info, warning"),
    (("local", "up", "--dir", "cluster", "--set", "data_dir=x"), "generated for each server"),
])
def test_usage_errors(tmp_path, arguments, cause):
    environment = {name: value for name, value in os.environ.items() if name != "PICKET_CONFIG"}
    assert cause in run_picket(*arguments, expected_code=EXIT_USAGE, cwd=tmp_path,
                               env=environment).stderr
    assert os.listdir(tmp_path) == []


@pytest.mark.parametrize("text, cause", [
    ("rack = -1", "node.toml:1: rack must be an integer from 0 to 65535"),
    ("rack = 'north'", "node.toml:1: rack must be an integer from 0 to 65535"),
    ("\n\nlisten_adress = 'a:1'", 'node.toml:3: unknown key "listen_adress"; did you mean'),
    ("id = 0", "node.toml: the key listen_address is required"),
    ("listen_address = 'localhost'", 'node.toml: listen_address must be "host:port"'),
    ("id = 0\nlisten_address = 'a:1'\ndata_dir = 'data'", "node.toml: monitors must be a list"),
    ("id = ", "node.toml:1:"),
])
def test_configuration_errors(tmp_path, text, cause):
    (tmp_path / "node.toml").write_text(text)
    assert cause in run_picket("node", "--config", tmp_path / "node.toml",
                               expected_code=EXIT_USAGE).stderr


def test_missing_files_are_named(tmp_path):
    assert "absent.toml" in run_picket("status", "--config", tmp_path / "absent.toml",
                                       expected_code=EXIT_FAILED).stderr
    assert "cluster.json" in run_picket("local", "down", "--dir", tmp_path,
                                        expected_code=EXIT_NOT_FOUND).stderr


@pytest.mark.parametrize("redirection", ["2>&-", "2>/dev/full"])
def test_exit_code_does_not_depend_on_standard_error(redirection):
    run_picket("-c", f'"$0" stat photos {redirection}', PICKET, binary="sh",
               expected_code=EXIT_USAGE)


def test_no_file_takes_the_number_of_a_closed_standard_descriptor(tmp_path):
    config = tmp_path / "client.toml"
    os.mkfifo(config)
    command = ["sh", "-c", 'exec "$0" status --config "$1" <&- >&- 2>&-', PICKET, config]
    with subprocess.Popen(command) as process, config.open("w"):
        assert [os.readlink(f"/proc/{process.pid}/fd/{number}") for number in range(3)] == [
            os.devnull] * 3


def test_settings_are_described():
    [setting] = json.loads(run_picket("settings", "describe", "log_level", "--json").stdout)[
        "settings"]
    assert setting["default"] == "info"
    assert setting["allowed_values"] == "one of debug, info, warning, error"


def test_check_history_rejects_an_empty_history():
    assert "no operation" in run_picket("check-history", "-", input=b"\n",
                                        expected_code=EXIT_USAGE).stderr


def test_check_history_rejects_an_unknown_write_that_follows_a_later_write():
    operations = [{"op": "put", "value": "old", "outcome": "unknown", "ordered": True},
                  {"op": "delete", "value": None, "outcome": "ok"},
                  {"op": "get", "value": "old", "outcome": "ok"}]
    text = "\n".join(json.dumps({"key": "a", "start_ns": time, "end_ns": time, **operation})
                     for time, operation in enumerate(operations))
    assert "after a later write" in run_picket("check-history", "-", input=text.encode(),
                                               expected_code=EXIT_FAILED).stderr
