"""bench/run_cluster_job.py, with a loopback address for each host in a network namespace."""

import re
import shutil
import subprocess
import sys

import pytest

from harness.build import LDFS_PROGRAM, REPOSITORY_ROOT
from harness.process import DEFAULT_TIMEOUT

sys.path.append(str(REPOSITORY_ROOT / "bench"))
from cluster_job.breakdown import Breakdown
from cluster_job.samples import Series
from cluster_job.selection import assign_ranks, choose_excluded_hosts, reassign_ranks

# Host N has the address 127.0.1.N.
PRELUDE = """
ip link set lo up
ip rule add pref 10 lookup local
ip rule del pref 0
roles=($ROLES)
seq -f 127.0.1.%g 0 $((${#roles[@]} - 1)) >hosts

cut_link() {
  ip rule add pref 5 from "127.0.1.$1" to "127.0.1.$2" blackhole
}

run_host() {
  "$PROGRAM" --hosts-file hosts --index "$1" --role "${roles[$1]}" --output "output-$1" \
    --state state --tools "$TOOLS" --writers 5 --readers 3 --size 4700800 --list-length 8 \
    --overwrite-ranks 8 --overwrite-size 2MB --link-timeout 3 --join-grace 3 --ok-timeout 0 \
    --min-speed 0 "${@:2}"
}

# The hosts in $absent never start.
run_job() {
  for index in "${!roles[@]}"; do
    [[ " 0 $absent " == *" $index "* ]] || run_host "$index" "$@" 2>"errors-$index" &
  done
  run_host 0 "$@" | tee -a job.log
}

wait_for_file() {
  until [[ -s $1 ]]; do sleep 0.05; done
}

# kill_host INDEX
kill_host() {
  for path in "state/127.0.1.$1"/{job,benchmark,recorder,links,node}.pid; do
    flock --nonblock "$path" true || kill -KILL "$(cat "$path")"
  done
  for path in "state/127.0.1.$1"/*.pid; do flock "$path" true; done
}
"""


@pytest.fixture(autouse=True)
def remove_node_data(tmp_path):
    """A job that fails leaves the nodes' preallocated files, which take gigabytes."""
    yield
    for directory in tmp_path.glob("state/*-data"):
        shutil.rmtree(directory)


def run_script(directory, script, *, managers=1, servers=2, clients=2):
    roles = ["manager"] * managers + ["server"] * servers + ["client"] * clients
    variables = [
        f"PROGRAM={REPOSITORY_ROOT}/bench/run_cluster_job.py",
        f"TOOLS={LDFS_PROGRAM.parents[1]}",
        f"ROLES={' '.join(roles)}",
    ]
    unshare = ["unshare", "--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child"]
    result = subprocess.run(
        ["env", *variables, *unshare, "bash", "-eo", "pipefail", "-c", PRELUDE + script],
        cwd=directory,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        check=False,
        timeout=3 * DEFAULT_TIMEOUT,
    )
    print(result.stdout)
    return result.returncode, result.stdout


def test_job_leaves_out_broken_hosts_and_runs_every_stage(tmp_path):
    script = """
        absent=10
        for host in 0 4 8 9; do cut_link $host 3; done
        cut_link 7 4
        run_job check start checkpoint:probe restart restore model:model-duration=0.2
        run_job checkpoint:interface=c-api,size=1TB,time-limit=2,kill-at=0.5,record-size=1000 \
          restore:interface=c-api,record-size=1000 start limit:model-duration=0.2 stop
    """
    status, output = run_script(tmp_path, script, managers=3, servers=4, clients=4)
    assert status == 0
    assert "10 of 11 hosts joined; absent: 127.0.1.10" in output
    assert "left out server 127.0.1.3" in output
    assert "left out client 127.0.1.7: 1 missing links" in output
    assert "started 3 managers, 3 servers and 2 mounts" in output
    assert len(re.findall(r"probe on \S+ \d+ writes", output)) == 2
    assert re.search(r"end of the clients' opens: half [\d.]+ s, 90% [\d.]+ s, last", output)
    assert "servers until 90% had closed" in output
    assert re.search(r"[1-9]\d* write requests in the servers: median up to", output)
    assert "killed 6 and restarted 6" in output
    assert "0 wrong bytes in 100 records compared" in output
    assert re.search(r"traffic model: [1-9]\d* MiB/s from 2 hosts", output)
    assert re.search(r"LIMIT [\d.]+ s; the checkpoint took [\d.]+ s, [\d.]+ times", output)
    assert "server 127.0.1.5 was killed" in output
    assert len(re.findall(r"0 wrong bytes in [1-9]\d* records", output)) == 2
    assert not list(tmp_path.glob("state/*-data"))


def test_job_survives_hosts_that_fail_during_its_stages(tmp_path):
    script = """
        mkdir -p data/127.0.1.{1,2,3}-data
        mount -t tmpfs -o ro none data/127.0.1.1-data
        run_job check start:data=data
        kill -STOP "$(cat state/127.0.1.5/node.pid)"
        (wait_for_file state/127.0.1.5/benchmark.pid && kill_host 5) &
        (wait_for_file state/127.0.1.4/recorder.pid && sleep 1
         for host in 2 4; do { kill_host $host && run_host $host recover; } & done; wait) &
        run_job checkpoint restore overwrite:overwrite-duration=5
    """
    status, output = run_script(tmp_path, script, servers=3, clients=3)
    assert status == 0
    assert "install_node failed on 127.0.1.1" in output
    assert "started 1 managers, 2 servers and 3 mounts" in output
    assert "1 hosts did not complete their ranks (127.0.1.5)" in output
    assert "0 wrong bytes in 100 records compared" in output
    assert "the overwrite has ended; 1 hosts did not complete it" in output
    assert "No violation." in output
    assert "were not read" not in output


def test_failed_stage_and_wrong_byte_fail_the_job(tmp_path):
    script = """
        ! run_job check start restore checkpoint
        dd if=/dev/zero of=state/127.0.1.3/mount/checkpoint bs=1000 count=1 conv=notrunc
        run_job upgrade:env=MARKER=1 restore || status=$?
        grep -qz MARKER=1 "/proc/$(cat state/127.0.1.3/node.pid)/environ" && echo "has marker"
        exit $status
    """
    status, output = run_script(tmp_path, script)
    assert status == 1
    assert "FAILED: restore: there is no checkpoint" in output
    assert re.search(r"; (9\d\d|1000) wrong bytes in 100 records compared", output)
    assert "has marker" in output
    assert output.count("JOB FAILED") == 2


def test_at_most_two_percent_of_the_clients_are_left_out():
    roles = {0: "manager", 1: "server", 2: "server"} | dict.fromkeys(range(3, 153), "client")
    speeds = dict.fromkeys(roles, 100) | {1: 10, 10: 61, 11: 59, 12: 30, 13: 50}
    assert choose_excluded_hosts(roles, speeds, [], 0.02, 0.6).keys() == {11, 12, 13}
    assert choose_excluded_hosts(roles, speeds, [(20, 0), (20, 1), (21, 2)], 0.02, 0.6) == {
        20: "2 missing links",
        21: "1 missing links",
        12: "30% of the median speed",
    }


def test_first_hosts_take_the_remaining_ranks():
    assert assign_ranks(range(7), [9, 4, 6]) == {9: range(3), 4: range(3, 5), 6: range(5, 7)}
    assert reassign_ranks([range(2), range(8, 10)], [1, 2, 3]) == {
        1: range(1),
        3: range(1, 2),
        2: range(8, 10),
    }


def test_breakdown_names_the_server_with_the_backlog():
    def make_series(**rates):
        rates |= {"time": 1, "total": 4, "served_bytes": 100, "network_bytes": 300}
        return Series({name: rate * time for name, rate in rates.items()} for time in (0, 5, 10))

    servers = {
        "fast": make_series(busy=2, node_user=1, idle=2),
        "slow": make_series(busy=2, node_user=1, stolen=2, backlog_bytes=9),
    }
    times = {"start": 0, "last_open": 1, "last_call": 9, "end": 10}
    result = {f"{name}_unix_ns": seconds * 10**9 for name, seconds in times.items()}
    assert Breakdown([result | {"host": "client", "bytes": 1}], servers, {}).format_lines() == [
        "end of the clients' opens: half 1.0 s, 90% 1.0 s, last 1.0 s",
        "end of the clients' reads or writes: half 9.0 s, 90% 9.0 s, last 9.0 s",
        "end of the clients' closes: half 10.0 s, 90% 10.0 s, last 10.0 s",
        "end of the servers' work: half 9.9 s, 90% 9.9 s, last 9.9 s",
        "servers until 90% had closed: ldfs 25%, stolen 25%, "
        "network stack and other processes 25%, idle 25%; disk in use 0%",
        "server slow: 100% of all backlog, 1.00 times the median traffic, busy 50%, stolen 50%",
    ]
