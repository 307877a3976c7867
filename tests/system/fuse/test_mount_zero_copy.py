"""The mount's sends without a copy, which depend on the congestion control of its sockets."""

import subprocess

import pytest

from faults.network import ISOLATION_COMMAND
from harness.build import LDFS_PROGRAM
from harness.process import DEFAULT_TIMEOUT

# Every kernel allows Reno in a network namespace. The ranks reuse their slots after each reply, and
# the stopped server gets short sends and then a reset.
SCRIPT = """
ldfs=$1
ip link set lo up
echo reno >/proc/sys/net/ipv4/tcp_congestion_control
"$ldfs" cluster up cluster --servers 3 --capacity 2GiB
export LDFS_CONFIG=$PWD/cluster/client.toml
mkdir mount
"$ldfs" mount mount --foreground &
mount_pid=$!
until mountpoint -q mount; do sleep 0.05; done

"$ldfs" bench checkpoint /plain --writers 16 --size 32MiB --record-size 200000 --posix mount
"$ldfs" bench restore /plain --readers 3 --size 32MiB --record-size 200000
find "/proc/$mount_pid/fd" -lname 'pipe:*' ! -name '[012]' | grep -q .

kill -STOP "$(cat cluster/server-0/pid)"
"$ldfs" run -- "$ldfs" bench checkpoint /lists --writers 8 --size 256MiB --list-length 178 \
  --posix mount
kill -CONT "$(cat cluster/server-0/pid)"
"$ldfs" bench restore /lists --readers 3 --size 256MiB
kill "$mount_pid"
wait "$mount_pid"
"""


@pytest.mark.sanitizer
def test_checkpoints_are_intact_with_a_stopped_server(tmp_path):
    command = [*ISOLATION_COMMAND, "bash", "-exo", "pipefail", "-c", SCRIPT, "bash", LDFS_PROGRAM]
    subprocess.run(command, cwd=tmp_path, timeout=2 * DEFAULT_TIMEOUT, check=True)
