"""The stages that run the traffic model."""

import argparse
import copy
import math
import os
import shlex
import time
from typing import Any

from cluster_job.benchmark_stages import make_rank_arguments
from cluster_job.cluster_stages import get_clients, read_status
from cluster_job.host import Host, run_command
from cluster_job.selection import assign_ranks
from cluster_job.session import Session, StageError

MODEL_PORT = 7391
MODEL_WARM_UP_TIME = 2  # In seconds.
LIMIT_MESSAGE_SIZE = 1 << 20


def get_model_command(host: Host, options: argparse.Namespace, servers: list[int]) -> list[object]:
    return [
        options.tools / "bin/traffic_model",
        "--servers=" + ",".join(f"{host.names[index]}:{MODEL_PORT}" for index in servers),
        f"--partners={min(options.model_partners, len(servers) - 1)}",
        f"--record-size={options.record_size}",
        *shlex.split(options.model_options),
    ]


def measure_model(session: Session, options: argparse.Namespace, duration: float) -> float:
    """Return the rate in MiB/s. Only the coordinator's `duration` and result count."""
    host, clients = session.host, get_clients(session)
    core_count = len(os.sched_getaffinity(0))

    def start_model_server(servers: list[int]) -> None:
        command = get_model_command(host, options, servers)
        command += [f"--serve={servers.index(host.index)}", f"--threads={min(core_count, 8)}"]
        process = host.processes.start_process("model", command)
        time.sleep(0.3)
        if process.poll() is not None:
            raise RuntimeError(host.processes.read_last_log_line("model"))

    def run_model_client(argument: dict[str, Any]) -> float:
        rank_count, shares_connections = argument["rank_count"], options.interface == "mount"
        output = run_command(
            *get_model_command(host, options, argument["servers"]),
            f"--writers={rank_count}",
            f"--threads={min(core_count, rank_count, 2 if shares_connections else 8)}",
            f"--list-length={options.list_length}",
            f"--start-at={argument['start_time']}",
            f"--warm-up={MODEL_WARM_UP_TIME}",
            f"--duration={argument['duration']}",
            *(["--share-connections"] if shares_connections else []),
            timeout=argument["duration"] + 15,
        )
        return float(output.split()[2])

    def stop_model_server(_argument: None) -> None:
        host.processes.kill_processes("model")

    servers = session.select_connected(host.state.servers)
    started = session.run_step(start_model_server, dict.fromkeys(servers, servers))
    assignment = assign_ranks(range(options.writers), clients) if clients else {}
    arguments = make_rank_arguments(
        assignment if len(started) == len(servers) else {},
        servers=servers,
        duration=duration,
        start_time=time.time() + options.model_setup_time,
    )
    rates = session.run_step(run_model_client, arguments, duration + 20)
    session.run_step(stop_model_server, dict.fromkeys(servers))
    if session.is_coordinator and not rates:
        raise StageError("no client has a rate")
    session.print_line(
        f"traffic model: {sum(rates.values()):.0f} MiB/s from {len(rates)} hosts to "
        f"{len(servers)} servers; {options.writers} writers, lists of {options.list_length}"
    )
    return float(sum(rates.values()))


def run_model(session: Session, options: argparse.Namespace) -> None:
    measure_model(session, options, options.model_duration)


def run_limit(session: Session, options: argparse.Namespace) -> None:
    """Send bare messages for as long as the last checkpoint took, with as many bytes in flight."""
    state = session.host.state
    if session.is_coordinator and not state.checkpoint_seconds:
        raise StageError("there is no checkpoint")
    if session.is_coordinator and read_status(session.host).get("backfill_remaining_bytes"):
        raise StageError("the servers' copying would lower the rate; run the stage `start` first")
    bare_options = copy.copy(options)
    bare_options.record_size = LIMIT_MESSAGE_SIZE
    bare_options.list_length = math.ceil(
        options.list_length * options.record_size / LIMIT_MESSAGE_SIZE
    )
    bare_options.model_options += " --least-loaded"
    duration = max(state.checkpoint_seconds, options.model_duration)
    rate = measure_model(session, bare_options, duration)
    if session.is_coordinator:
        ratio = rate / state.checkpoint_mib_per_second
        session.print_line(
            f"LIMIT {state.checkpoint_seconds / ratio:.1f} s; the checkpoint took "
            f"{state.checkpoint_seconds:.1f} s, {ratio:.2f} times the limit"
        )
