"""Clusters that earlier versions stored must open, whole.

A fixture is the directory of `ldfs cluster up --servers 3`, with throwaway keys. Never regenerate
one: add another for each new format version.
"""

import subprocess
import tarfile
from pathlib import Path

from faults.network import ISOLATION_COMMAND
from harness.build import LDFS_PROGRAM
from harness.process import DEFAULT_TIMEOUT

SCRIPT = """
ldfs() { "$0" --config cluster/client.toml "$@"; }
{
  "$0" cluster up cluster
  ldfs bench restore /run/state --readers 3 --size 188032 --seed 7
  ldfs scrub
  ldfs bench checkpoint /run/state --writers 3 --size 1MiB --seed 8
  ldfs bench restore /run/state --readers 2 --size 1MiB --seed 8
} >&2
ldfs ls /run
ldfs get /run/truncated -
"""


def test_format_version_1_opens(tmp_path):
    with tarfile.open(Path(__file__).parent / "fixtures/cluster_version_1.tar.xz") as archive:
        for member in archive:
            archive.extract(member, tmp_path, set_attrs=False)
    # The stored ports are always free in a new network namespace.
    command = [*ISOLATION_COMMAND, "bash", "-ec", f"ip link set lo up; {SCRIPT}", LDFS_PROGRAM]
    output = subprocess.check_output(command, cwd=tmp_path, text=True, timeout=DEFAULT_TIMEOUT)
    assert output == "state\ntruncated\nhello"
