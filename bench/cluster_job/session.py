"""Runs the steps of a job on all hosts together, and carries on without the hosts that fail."""

import collections
import time
import traceback
from collections.abc import Callable, Iterable, Mapping
from threading import Thread
from typing import Any

from cluster_job.barrier import BarrierClient, BarrierServer
from cluster_job.host import Host

BARRIER_PORT = 7392
COORDINATOR_INDEX = 0
# In seconds.
STEP_TIMEOUT = 30
POLL_INTERVAL = 0.05
# The job starts without this many hosts once none has joined for `--join-grace`.
MAX_ABSENT_FRACTION, MAX_ABSENT_COUNT = 0.02, 2


class StageError(Exception):
    """The coordinator has given up on the current stage."""


class Session:
    """One run of the script. Only the coordinator has results, and only it prints."""

    def __init__(self, host: Host, job_id: str) -> None:
        self.host = host
        self.is_coordinator = host.index == COORDINATOR_INDEX
        self.has_failed = False
        self._start_time = time.monotonic()
        self._stage_index = 0
        self._step_index = 0
        options = host.options
        if self.is_coordinator:
            self._server = BarrierServer((host.listen_address, BARRIER_PORT), job_id)
        self.client = BarrierClient(
            (host.names[COORDINATOR_INDEX], BARRIER_PORT),
            {"job_id": job_id, "index": host.index, "role": options.role},
            options.join_timeout + STEP_TIMEOUT,
        )
        if self.is_coordinator:
            self._wait_for_hosts()

    def print_line(self, text: str) -> None:
        if self.is_coordinator:
            print(f"[{time.monotonic() - self._start_time:6.1f}] {text}", flush=True)

    def report_failure(self, text: str) -> None:
        self.has_failed = True
        self.print_line(f"FAILED: {text}")

    def format_hosts(self, indexes: Iterable[int], limit: int = 20) -> str:
        names = [self.host.names[index] for index in indexes]
        return " ".join(names[:limit]) + (" ..." if len(names) > limit else "")

    def get_roles(self) -> dict[int, str]:
        """Return the role of each connected host."""
        peers = dict(self._server.peers) if self.is_coordinator else {}
        return {index: peers[index].role for index in sorted(peers) if peers[index].is_connected}

    def select_connected(self, indexes: Iterable[int]) -> list[int]:
        roles = self.get_roles()
        return [index for index in indexes if index in roles]

    def run_stage(self, name: str, run_steps: Callable[[], None]) -> None:
        self._stage_index += 1
        self.print_line(f"== {name}")
        try:
            run_steps()
        except Exception as error:
            if not self.is_coordinator:
                if isinstance(error, StageError):
                    return
                raise
            cause = error if isinstance(error, StageError) else traceback.format_exc()
            self.report_failure(f"{name}: {cause}")
            for index in self.get_roles().keys() - {COORDINATOR_INDEX}:
                self._server.send_release(index, {"failed_stage": self._stage_index})

    def run_step(
        self,
        action: Callable[[Any], Any],
        arguments: Mapping[int, Any],
        timeout: float = STEP_TIMEOUT,
        on_poll: Callable[[dict[int, int], int], None] | None = None,
    ) -> dict[int, Any]:
        """Call `action` on the hosts that have one of the coordinator's `arguments`.

        On the coordinator, return the results of the hosts that succeeded. `on_poll` gets each
        host's progress in bytes, and the number of hosts that are not done.
        """
        if not self.is_coordinator:
            self._run_action(action)
            return {}
        self._step_index += 1
        roles = self.get_roles()
        for index in roles:
            release = (
                {"step": self._step_index, "argument": arguments[index]}
                if index in arguments
                else {}
            )
            self._server.send_release(index, release)
        own_part = Thread(target=self._run_action, args=[action], daemon=True)
        own_part.start()
        step_name = getattr(action, "__name__", "step")
        reports = self._collect_reports(step_name, roles.keys() & arguments, timeout, on_poll)
        own_part.join(POLL_INTERVAL if COORDINATOR_INDEX in arguments else STEP_TIMEOUT)
        failed_hosts = collections.defaultdict(list)
        for index, report in reports.items():
            if "error" in report:
                failed_hosts[report["error"]].append(index)
        for error, indexes in list(failed_hosts.items())[:5]:
            self.print_line(f"{step_name} failed on {self.format_hosts(indexes)}: {error}")
        return {index: report["result"] for index, report in reports.items() if "result" in report}

    def finish(self) -> None:
        self.print_line("JOB FAILED" if self.has_failed else "JOB PASSED")
        if self.is_coordinator:
            self._server.flush_releases()

    def _run_action(self, action: Callable[[Any], Any]) -> None:
        # A stage that fails after its last step leaves the other hosts in the next one.
        while "failed_stage" in (release := self.client.receive_release()):
            if release["failed_stage"] == self._stage_index:
                raise StageError
        if "argument" not in release:
            return
        try:
            report = {"result": action(release["argument"])}
        except Exception as error:
            traceback.print_exc()
            report = {"error": repr(error)[:500]}
        self.client.send_report(report | {"step": release["step"]})

    def _collect_reports(
        self,
        step_name: str,
        indexes: set[int],
        timeout: float,
        on_poll: Callable[[dict[int, int], int], None] | None,
    ) -> dict[int, dict[str, Any]]:
        deadline = time.monotonic() + timeout
        peers = {index: self._server.peers[index] for index in indexes}
        pending_indexes, reports = set(indexes), {}
        while pending_indexes:
            time.sleep(POLL_INTERVAL)
            now, lost_indexes = time.monotonic(), []
            for index in sorted(pending_indexes):
                peer = peers[index]
                is_silent = now - peer.message_time > self.host.options.silence_timeout
                if peer.report.get("step") == self._step_index:
                    reports[index] = peer.report
                elif now > deadline or is_silent or not peer.is_connected:
                    lost_indexes.append(index)
            pending_indexes -= {*reports, *lost_indexes}
            if lost_indexes:
                cause = "timed out" if now > deadline else "lost the connection"
                self.print_line(f"{step_name}: {cause}: {self.format_hosts(lost_indexes)}")
            for index in set(lost_indexes) - {COORDINATOR_INDEX}:
                self._server.drop_host(index)
            if on_poll:
                progress = {index: peer.progress_bytes for index, peer in peers.items()}
                on_poll(progress, len(pending_indexes))
        return dict(sorted(reports.items()))

    def _wait_for_hosts(self) -> None:
        options, expected_count = self.host.options, len(self.host.names)
        quorum = expected_count - max(MAX_ABSENT_FRACTION * expected_count, MAX_ABSENT_COUNT)
        joined_count, join_time = 0, time.monotonic()
        while joined_count < expected_count:
            time.sleep(POLL_INTERVAL)
            now = time.monotonic()
            if len(self._server.peers) > joined_count:
                joined_count, join_time = len(self._server.peers), now
            if now > self._start_time + options.join_timeout or (
                joined_count >= quorum and now > join_time + options.join_grace
            ):
                break
        self._server.accepts_hosts = False
        self._server.flush_releases()
        absent_indexes = sorted(set(range(expected_count)) - self.get_roles().keys())
        self.print_line(
            f"{expected_count - len(absent_indexes)} of {expected_count} hosts joined"
            + (f"; absent: {self.format_hosts(absent_indexes)}" if absent_indexes else "")
        )
