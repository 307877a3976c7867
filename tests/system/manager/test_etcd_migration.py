"""Three managers of etcd format 1 migrate whole, also if they are killed meanwhile.

The fixture is the directory of release 0.1.0's `ldfs cluster up --servers 2 --managers 3`, with
throwaway keys. Its log has a snapshot, and manager-2 lacks /late. Never regenerate it.
"""

import subprocess

import pytest

from faults.network import ISOLATION_COMMAND
from harness.build import LDFS_PROGRAM, SYSTEM_TEST_DIRECTORY
from harness.process import DEFAULT_TIMEOUT

FIXTURE = SYSTEM_TEST_DIRECTORY / "fixtures/etcd_version_1.tar.xz"
DIRECTORY_COUNT = 1100
SCRIPT = """
ldfs() { "$0" --config cluster/client.toml "$@"; }
ip link set lo up
{
  for index in 0 1 2; do "$0" cluster start cluster "manager-$index"; done
  until grep -q "$1" cluster/manager-*/log; do sleep 0.002; done
  "$0" cluster down cluster
  "$0" cluster up cluster
  ldfs bench restore /state --readers 3 --size 188032 --seed 7
  ldfs stat /late
  ldfs mkdir /new
  "$0" cluster down cluster
  rm -r cluster/manager-[01]/data
  "$0" cluster up cluster
  ldfs stat /new
} >&2
ldfs ls /many
{
  ldfs credential issue --role admin --output admin.toml
  "$0" --config admin.toml credential revoke "$(grep '^id =' cluster/client.toml | cut -d'"' -f2)"
  ldfs ls / 2>&1 | grep 'is revoked'
} >&2
"""


@pytest.mark.parametrize("last_message", ["starting etcd", "migrated", "joining", "is ready"])
def test_a_migration_that_is_killed_after_a_log_message_loses_nothing(tmp_path, last_message):
    subprocess.run(["tar", "--no-same-owner", "-xf", FIXTURE], cwd=tmp_path, check=True)
    # The stored ports are always free in a new network namespace.
    command = [*ISOLATION_COMMAND, "bash", "-ec", SCRIPT, LDFS_PROGRAM, last_message]
    output = subprocess.check_output(command, cwd=tmp_path, text=True, timeout=DEFAULT_TIMEOUT)
    assert output.split() == [f"{index:04}" for index in range(DIRECTORY_COUNT)]
