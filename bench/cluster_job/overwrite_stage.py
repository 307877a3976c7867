"""Overwrites a file with shifted ranks while faults are injected, and checks the history."""

import argparse
import math
import random
import shutil
import subprocess
import time
from typing import Any

from cluster_job.benchmark_stages import make_rank_arguments
from cluster_job.cluster_stages import (
    find_leader,
    format_status,
    get_clients,
    is_serving,
    read_status,
    wait_for_status,
)
from cluster_job.host import Host
from cluster_job.selection import assign_ranks
from cluster_job.session import COORDINATOR_INDEX, Session, StageError

COLLECTOR_PORT = 7390
RANKS_PER_HOST = 4
MAX_LIST_SIZE = 16 << 20  # Of `ldfs check record`.
# In seconds.
CALL_TIMEOUT = 20
FINAL_READ_TIMEOUT = 60
VERIFY_TIMEOUT = 300
STATUS_INTERVAL = 5


def start_recorder(host: Host) -> subprocess.Popen[str] | None:
    """Run the saved recording for its remaining time.

    After a power loss this also logs that the earlier clients are dead, however late it is.
    """
    state = host.state
    if not state.recorder_arguments or host.processes.get_pid("recorder"):
        return None
    duration = max(state.recorder_end_time - time.time(), 0.001)
    command = [*host.get_ldfs_command(), *state.recorder_arguments, f"--duration={duration:.3f}s"]
    return host.processes.start_process("recorder", command)


def move_leader_away(host: Host) -> str | None:
    """Return the leader. The coordinator must not fail, so it should not be the leader."""
    for _ in range(3):
        if find_leader(host) != host.name or len(host.state.managers) == 1:
            break
        host.kill_node()
        find_leader(host)
        host.start_node()
    return find_leader(host)


def run_overwrite(session: Session, options: argparse.Namespace) -> None:
    host, state = session.host, session.host.state
    history_directory = host.directory / "collected-history"
    collector_name = host.names[COORDINATOR_INDEX]
    name = f"check-{random.getrandbits(32):x}"
    status_time = time.monotonic()
    list_length = min(options.list_length, MAX_LIST_SIZE // options.record_size)

    def record_calls(argument: dict[str, Any]) -> None:
        log_directory = host.directory / "history" / argument["name"]
        log_directory.parent.mkdir(exist_ok=True)
        state.recorder_end_time = argument["end_time"]
        state.recorder_arguments = [
            *("check", "record", f"/{argument['name']}"),
            f"--workload={argument['workload']}",
            f"--output={log_directory}",
            f"--collector={collector_name}:{COLLECTOR_PORT}",
            f"--clients={argument['rank_count']}",
            f"--first-rank={argument['first_rank']}",
            f"--ranks={options.overwrite_ranks}",
            f"--size={options.overwrite_size}",
            f"--record-size={options.record_size}",
            f"--timeout={CALL_TIMEOUT}s",
            *([f"--list-length={list_length}"] if list_length > 1 else []),
        ]
        host.save_state()
        host.processes.kill_processes("recorder")
        process = start_recorder(host)
        assert process
        exit_status = process.wait()
        state.recorder_arguments = []
        host.save_state()
        if exit_status != 0:
            raise RuntimeError(host.processes.read_last_log_line("recorder"))

    def run_workload(workload: str, hosts: list[int], duration: float) -> list[int]:
        """Return the hosts that did not complete it."""
        assignment = assign_ranks(range(options.overwrite_ranks), hosts) if hosts else {}
        end_time = time.time() + duration
        arguments = make_rank_arguments(assignment, name=name, workload=workload, end_time=end_time)
        results = session.run_step(
            record_calls, arguments, duration + CALL_TIMEOUT + 5, print_status
        )
        return [index for index in assignment if index not in results]

    def print_status(_progress: dict[int, int], running_count: int) -> None:
        nonlocal status_time
        if running_count and time.monotonic() > status_time + STATUS_INTERVAL:
            status = read_status(host)
            leaders = [node for node in status.get("managers", []) if node["state"] == "leader"]
            leader = leaders[0]["address"] if leaders else None
            session.print_line(f"  leader {leader}; {format_status(status)}")
            status_time = time.monotonic()

    host_count = math.ceil(options.overwrite_ranks / RANKS_PER_HOST)
    writer_hosts = sorted(get_clients(session))[:host_count]
    if session.is_coordinator:
        shutil.rmtree(history_directory, ignore_errors=True)
        listen_option = f"--listen={host.listen_address}:{COLLECTOR_PORT}"
        command = [*host.get_ldfs_command(), "check", "collect", listen_option]
        host.processes.start_process("collector", [*command, "--output", history_directory])
        leader = move_leader_away(host)
        session.print_line(
            f"INJECT FAULTS for {options.overwrite_duration} s from Unix time {time.time():.0f}, "
            f"on any host but {collector_name}. The leader is {leader}. {len(writer_hosts)} hosts "
            f"write: {session.format_hosts(writer_hosts, 8)}"
        )
    lost_hosts = run_workload("checkpoint", writer_hosts, options.overwrite_duration)
    if session.is_coordinator:
        session.print_line(f"the overwrite has ended; {len(lost_hosts)} hosts did not complete it")
        status = wait_for_status(host, is_serving, options.serve_timeout)
        session.print_line(format_status(status))

    # A host that is still silent would delay the final read, and leave its part unread.
    responsive_hosts = session.run_step(answer_barrier, dict.fromkeys(get_clients(session)), 3)
    failed_hosts = run_workload(
        "final-read", list(responsive_hosts)[:host_count], FINAL_READ_TIMEOUT
    )
    if not session.is_coordinator:
        return
    host.processes.kill_processes("collector")
    if failed_hosts:
        session.report_failure(f"the final read failed on {session.format_hosts(failed_hosts)}")
    session.print_line("verifying the history")
    report = host.run_ldfs(
        "check", "verify", history_directory, check=False, timeout=VERIFY_TIMEOUT
    )
    (host.output_directory / f"{name}.txt").write_text(report)
    for line in report.splitlines()[:30]:
        session.print_line(line)
    if not report.endswith("No violation.\n"):
        raise StageError("the history breaks a promise")


def answer_barrier(_argument: None) -> None:
    pass
