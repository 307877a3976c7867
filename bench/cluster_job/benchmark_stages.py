"""The stages that measure: the checkpoint and the restore."""

import argparse
import gzip
import json
import math
import random
import signal
import subprocess
import threading
import time
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from cluster_job.cluster_stages import format_status, get_clients, read_status, wait_for_status
from cluster_job.host import Host, run_command
from cluster_job.report import RatePrinter, format_probe, format_result, format_usage
from cluster_job.selection import assign_ranks, reassign_ranks
from cluster_job.session import COORDINATOR_INDEX, Session, StageError
from cluster_job.usage import UsageMeter

CHECKPOINT_PATH = "/checkpoint"
# In seconds.
# For the calls that run at the time limit.
LAST_CALL_TIMEOUT = 30
PROBE_EXIT_TIMEOUT = 10
DELETION_TIMEOUT = 15


def make_rank_arguments(assignment: Mapping[int, range], **values: Any) -> dict[int, Any]:
    return {
        index: {"first_rank": ranks[0], "rank_count": len(ranks), **values}
        for index, ranks in assignment.items()
    }


class Benchmark:
    """One checkpoint or restore."""

    def __init__(self, session: Session, options: argparse.Namespace, command: str) -> None:
        self._session, self._options, self._command = session, options, command
        self._host: Host = session.host
        self._state = session.host.state
        self._is_checkpoint = command == "checkpoint"
        self._rank_count = options.writers if self._is_checkpoint else options.readers
        self._probe: subprocess.Popen[str] | None = None
        self._kill_timer: threading.Timer | None = None

    def run_steps(self) -> None:
        session, state = self._session, self._state
        clients = get_clients(session)
        if session.is_coordinator:
            self._prepare_file()
        meter = UsageMeter(self._host)
        peers = dict.fromkeys([*state.managers, *state.servers], clients[0] if clients else 0)
        session.run_step(meter.start_measurement, peers | dict.fromkeys(clients, COORDINATOR_INDEX))

        start_time = math.ceil(time.time() + self._options.start_delay)
        probe_hosts = [COORDINATOR_INDEX, *clients[:1]] if self._options.probe else []
        session.run_step(self.start_probe, dict.fromkeys(probe_hosts, start_time))
        session.run_step(self.schedule_kill, dict.fromkeys(self._choose_victims(), start_time))
        results = self._run_all_ranks(clients, start_time)
        kills = session.run_step(self.cancel_kill, dict.fromkeys(self._choose_victims()))
        latencies = session.run_step(self.stop_probe, dict.fromkeys(probe_hosts))

        total = self._merge_results(results) if results else None
        usages = session.run_step(meter.finish_measurement, dict.fromkeys([*peers, *clients]))
        if not session.is_coordinator:
            return
        if not total:
            raise StageError("no host has a result")
        if self._is_checkpoint:
            self._save_checkpoint_size(total)
        self._save_details(total, results, usages)
        lines = format_result(total)
        lines += [
            f"server {self._host.names[index]} was killed at {self._options.kill_at} s"
            for index, is_killed in kills.items()
            if is_killed
        ]
        lines += [format_probe(self._host.names[index], latencies[index]) for index in latencies]
        lines += format_usage(self._host, usages, total, results)
        for line in [*lines, format_status(read_status(self._host))]:
            session.print_line(line)
        self._check_total(total)

    def start_probe(self, start_time: int) -> None:
        """The coordinator's probe has a client of its own. A client's uses its interface."""
        host, path = self._host, f"/probe-{self._host.index}"
        if self._options.interface == "mount" and self._options.role == "client":
            arguments, prefix = [f"{host.mount_point}{path}"], self._get_preload_prefix()
        else:
            arguments, prefix = [path, str(self._get_library_path())], ()
        self._probe = host.start_script(
            "probe", start_time, *arguments, prefix=prefix, has_pipes=True
        )

    def stop_probe(self, _argument: None) -> Any:
        assert self._probe
        self._probe.send_signal(signal.SIGTERM)
        output, errors = self._probe.communicate(timeout=PROBE_EXIT_TIMEOUT)
        if self._probe.returncode != 0:
            raise RuntimeError(errors[-300:])
        return json.loads(output)

    def schedule_kill(self, start_time: int) -> None:
        delay = start_time + self._options.kill_at - time.time()
        self._kill_timer = threading.Timer(delay, self._host.kill_node)
        self._kill_timer.daemon = True
        self._kill_timer.start()

    def cancel_kill(self, _argument: None) -> bool:
        """Return whether the server is dead."""
        assert self._kill_timer
        self._kill_timer.cancel()
        self._kill_timer.join()
        return not self._host.processes.get_pid("node")

    def run_ranks(self, argument: dict[str, Any]) -> Any:
        """Return the result of `ldfs bench`, also if it counts errors."""
        processes, client = self._host.processes, self._session.client
        process = processes.start_process("benchmark", self._get_command(argument), has_pipes=True)
        timer = threading.Timer(
            self._options.time_limit + LAST_CALL_TIMEOUT, processes.kill_processes, ["benchmark"]
        )
        timer.daemon = True
        timer.start()
        assert process.stdout and process.stderr
        messages = []

        def read_messages(stream: Any) -> None:
            for line in stream:
                if line.startswith("progress "):
                    client.progress_bytes = int(line.split()[1])
                else:
                    messages.append(line)

        reader = threading.Thread(target=read_messages, args=[process.stderr], daemon=True)
        reader.start()
        output = process.stdout.read()
        reader.join()
        timer.cancel()
        with processes.get_log_path("benchmark").open("a") as log:
            log.writelines(messages)
        result = json.loads(output) if output else None
        client.report_final_progress(result["bytes"] if result else 0)
        if not result:
            raise RuntimeError(f"exit status {process.wait()}: {''.join(messages[-2:])}")
        return result | {"host": self._host.name}

    def _prepare_file(self) -> None:
        state = self._state
        if not self._is_checkpoint:
            if not state.checkpoint_size:
                raise StageError("there is no checkpoint")
            return
        if state.checkpoint_seed:
            used_bytes = read_status(self._host).get("used_bytes", 0)
            self._host.run_ldfs("rm", "-f", CHECKPOINT_PATH)
            limit = max(used_bytes / 10, len(state.servers) * 64e6)
            wait_for_status(
                self._host,
                lambda status: bool(status.get("used_bytes", 0) <= limit),
                DELETION_TIMEOUT,
            )
        state.checkpoint_seed, state.checkpoint_size = random.randrange(1, 1 << 31), 0
        self._host.save_state()

    def _choose_victims(self) -> list[int]:
        servers = self._session.select_connected(self._state.servers)
        return servers[len(servers) // 2 :][:1] if self._options.kill_at else []

    def _run_all_ranks(self, clients: list[int], start_time: int) -> list[Any]:
        """The ranks of the hosts that fail run once more on the others, as after a requeue."""
        session, state = self._session, self._state
        size = self._options.size if self._is_checkpoint else state.checkpoint_size
        values = {"seed": state.checkpoint_seed, "size": size, "start_time": start_time}
        timeout = self._options.time_limit + LAST_CALL_TIMEOUT + 10

        def run_attempt(assignment: dict[int, range]) -> dict[int, Any]:
            arguments = make_rank_arguments(assignment, **values)
            printer = RatePrinter(session, start_time, self._options.print_interval)
            return session.run_step(self.run_ranks, arguments, timeout, printer.print_rate)

        assignment = assign_ranks(range(self._rank_count), clients) if clients else {}
        results = run_attempt(assignment)
        good_hosts = [index for index in results if not results[index]["errors"]]
        failed_hosts = [index for index in assignment if index not in good_hosts]
        # A second attempt must not hide a wrong byte.
        failed_ranges = [
            assignment[index]
            for index in failed_hosts
            if index not in results or not results[index]["wrong_bytes"]
        ]
        spare_hosts = session.select_connected(set(clients) - set(failed_hosts))
        second_assignment = reassign_ranks(failed_ranges, sorted(spare_hosts, key=clients.index))
        if failed_hosts:
            session.print_line(
                f"{len(failed_hosts)} hosts did not complete their ranks "
                f"({session.format_hosts(failed_hosts)}), which run again on "
                f"{len(second_assignment)} hosts"
            )
        for index in [index for index in failed_hosts if index in results][:3]:
            session.report_failure(f"{self._host.names[index]}: {results[index]['first_error']}")
        if second_assignment:
            results = {
                index: result
                for index, result in results.items()
                if assignment[index] not in failed_ranges
            }
        return [*results.values(), *run_attempt(second_assignment).values()]

    def _get_preload_prefix(self) -> tuple[object, ...]:
        return (self._host.get_ldfs_command()[0], "run", "--")

    def _get_library_path(self) -> Path:
        return Path(self._state.build_directory, "lib/libldfs.so.0")

    def _get_command(self, argument: dict[str, Any]) -> list[object]:
        options, first_rank = self._options, argument["first_rank"]
        command = [
            *self._host.get_ldfs_command(options.tools),
            *("bench", self._command, CHECKPOINT_PATH, "--json", "--log-progress"),
            f"--{'writers' if self._is_checkpoint else 'readers'}={self._rank_count}",
            f"--ranks={first_rank}-{first_rank + argument['rank_count'] - 1}",
            f"--size={argument['size']}",
            f"--record-size={options.record_size}",
            f"--seed={argument['seed']}",
            f"--start-at={argument['start_time']}",
            f"--time-limit={options.time_limit}s",
        ]
        list_option = f"--list-length={options.list_length}"
        if options.interface == "c-api":
            return [*command, list_option, f"--library={self._get_library_path()}"]
        command = [*self._get_preload_prefix(), *command, "--posix", self._host.mount_point]
        return [*command, list_option] if options.list_length > 1 else command

    def _merge_results(self, results: list[Any]) -> Any:
        paths = [self._host.directory / f"result-{index}.json" for index in range(len(results))]
        for path, result in zip(paths, results, strict=True):
            path.write_text(json.dumps(result))
        command = self._host.get_ldfs_command(self._options.tools)
        return json.loads(
            run_command(*command, "bench", "merge", "--partial", "--json", *paths, check=False)
        )

    def _save_checkpoint_size(self, total: Any) -> None:
        """After a time limit or a failure, the restore reads the part that has no gap."""
        counts = dict(total["records_by_rank"])
        record_count = min(
            counts.get(rank, 0) * self._rank_count + rank for rank in range(self._rank_count)
        )
        self._state.checkpoint_size = record_count * self._options.record_size
        self._state.checkpoint_seconds = total["seconds"]
        self._state.checkpoint_mib_per_second = total["mib_per_second"]
        self._host.save_state()

    def _save_details(self, total: Any, results: list[Any], usages: dict[int, Any]) -> None:
        def get_figures(result: dict[str, Any]) -> dict[str, Any]:
            return {key: value for key, value in result.items() if not isinstance(value, list)}

        details = {
            "total": get_figures(total),
            "hosts": list(map(get_figures, results)),
            "usage": {self._host.names[index]: usage for index, usage in usages.items()},
        }
        with gzip.open(self._host.output_directory / "results.jsonl.gz", "at", 1) as file:
            print(json.dumps(details), file=file)

    def _check_total(self, total: Any) -> None:
        session = self._session
        if total["errors"] or total["wrong_bytes"]:
            session.report_failure(total["first_error"])
        if missing_count := self._rank_count - len(total["records_by_rank"]):
            session.report_failure(f"{missing_count} ranks have no result")
        if total["seconds"] >= self._options.time_limit:
            session.print_line(
                f"STOPPED at the time limit of {self._options.time_limit} s; the checkpoint has "
                f"{self._state.checkpoint_size / 1e9:.1f} GB before its first gap"
            )


def run_checkpoint(session: Session, options: argparse.Namespace) -> None:
    Benchmark(session, options, "checkpoint").run_steps()


def run_restore(session: Session, options: argparse.Namespace) -> None:
    Benchmark(session, options, "restore").run_steps()
