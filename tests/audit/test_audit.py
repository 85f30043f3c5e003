"""The short audit. It waits for conditions only, so a slow machine records fewer operations."""

import shutil

import pytest

from .runner import run_audit

SCENARIO_NAMES = ("isolate_primary_from_servers", "kill_leader_and_primary", "stop_two_racks",
                  "fail_gateways", "restore_old_disk_while_backup_lags", "pause_primary",
                  "cut_all_power_and_lose_disk", "isolate_primary_with_own_client",
                  "abandon_s3_writes")


def check_audit(output_directory, **options):
    checker = run_audit(output_directory, **options)
    assert not checker.violations, "\n".join(map(str, checker.violations[:10]))
    shutil.rmtree(output_directory)


def test_promises_hold_under_faults(tmp_path):
    check_audit(tmp_path, seed=1, scenario_names=SCENARIO_NAMES)


@pytest.mark.parametrize("binary_fixture", ["previous_binary", "oldest_binary"])
def test_promises_hold_under_faults_during_an_upgrade(request, tmp_path, binary_fixture):
    # This seed draws the other sizes of checkpoints, garbage bursts and monitor logs.
    check_audit(tmp_path, seed=6, scenario_names=["kill_leader_and_primary"],
                initial_binary=request.getfixturevalue(binary_fixture))
