"""The stages that check the hosts, and start, restart and stop the cluster."""

import argparse
import collections
import contextlib
import json
import shutil
import socket
import statistics
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from cluster_job.host import NODE_START_TIMEOUT, Host, run_command
from cluster_job.links import find_unreachable
from cluster_job.selection import choose_excluded_hosts
from cluster_job.session import COORDINATOR_INDEX, Session, StageError

ROLES = ("manager", "server", "client")
MANAGER_COUNT = 3
START_ATTEMPT_COUNT = 3
# In seconds.
SPEED_TEST_DURATION = 1.5
STATUS_TIMEOUT = 5


def measure_speed(start_time: float) -> float:
    """Return loop iterations in a fixed wall-clock time, so that stolen CPU time counts."""
    time.sleep(min(max(start_time - time.time(), 0), 1))
    deadline, iteration_count = time.monotonic() + SPEED_TEST_DURATION, 0
    while time.monotonic() < deadline:
        sum(range(10_000))
        iteration_count += 1
    return iteration_count


def check_hosts(session: Session, options: argparse.Namespace) -> None:
    host, roles = session.host, session.get_roles()

    def check_host(argument: dict[str, Any]) -> dict[str, Any]:
        speed = measure_speed(argument["start_time"])
        indexes = {socket.gethostbyname(host.names[index]): index for index in argument["peers"]}
        host.peers_path.write_text("\n".join(indexes))
        addresses = find_unreachable(host.listen_address, list(indexes), options.link_timeout)
        return {
            "speed": speed,
            "unreachable": [indexes[address] for address in addresses],
            "free_bytes": shutil.disk_usage(host.directory).free,
        }

    peers = [index for index, role in roles.items() if role != "client"]
    argument = {"start_time": time.time() + 0.3, "peers": peers}
    results = session.run_step(check_host, dict.fromkeys(roles, argument), options.link_timeout + 7)
    if not session.is_coordinator:
        return
    (host.output_directory / "check.json").write_text(json.dumps(results))
    speeds = {index: result["speed"] for index, result in results.items()}
    links = [(index, peer) for index, result in results.items() for peer in result["unreachable"]]
    checked_roles = {index: roles[index] for index in results}
    reasons = choose_excluded_hosts(
        checked_roles, speeds, links, options.max_excluded / 100, options.min_speed / 100
    )
    for role in ROLES:
        indexes = [index for index in results if roles[index] == role]
        usable = [index for index in indexes if index not in reasons]
        if not usable:
            raise StageError(f"no {role} is usable")
        if role == "client":
            usable.sort(key=speeds.__getitem__, reverse=True)
        host.state.usable_hosts[role] = usable
        role_speeds = [speeds[index] for index in usable]
        median = statistics.median(role_speeds)
        free_bytes = min(results[index]["free_bytes"] for index in usable)
        session.print_line(
            f"{role}s: {len(usable)} used, {len(indexes) - len(usable)} left out; speed "
            f"{min(role_speeds) / median:.0%} to {max(role_speeds) / median:.0%} of the median; "
            f"least free space {free_bytes / 1e9:.1f} GB"
        )
    for index, reason in reasons.items():
        session.print_line(f"left out {roles[index]} {host.names[index]}: {reason}")
    used_indexes = results.keys() - reasons.keys()
    if link_count := sum(set(link) <= used_indexes for link in links):
        session.print_line(f"{link_count} links between the used hosts have not answered yet")
    host.save_state()


def write_site(host: Host, options: argparse.Namespace) -> dict[int, dict[str, str]]:
    """Create the keys and the configuration. Return the files of each node, by their names."""
    directory = host.directory / "init"
    shutil.rmtree(directory, ignore_errors=True)
    nodes = {"manager": host.state.managers, "server": host.state.servers}
    node_options = []
    for role, indexes in nodes.items():
        for number, index in enumerate(indexes):
            name = host.names[index]
            node_options.append(f"--{role}={name},data={get_data_directory(options, name)}")
            if role == "server" and options.rack_size:
                node_options[-1] += f",domain=rack-{number // options.rack_size}"
    run_command(options.build / "bin/ldfs", "cluster", "init", directory, *node_options)
    client_files = {"client.toml": (directory / "client.toml").read_text()}
    files = dict.fromkeys(host.state.clients, client_files)
    for role, indexes in nodes.items():
        for number, index in enumerate(indexes):
            paths = (directory / f"{role}-{number}").iterdir()
            files[index] = client_files | {path.name: path.read_text() for path in paths}
    return files


def get_data_directory(options: argparse.Namespace, host_name: str) -> Path:
    return Path(options.data or options.state, f"{host_name}-data").absolute()


def choose_nodes(session: Session, options: argparse.Namespace) -> None:
    state = session.host.state
    if not state.usable_hosts:
        raise StageError("run the stage `check` first")
    managers, servers, clients = (
        session.select_connected(state.usable_hosts[role]) for role in ROLES
    )
    if COORDINATOR_INDEX not in managers:
        raise StageError("the first host must be a manager")
    state.managers = managers[: MANAGER_COUNT if len(managers) >= MANAGER_COUNT else 1]
    state.servers, state.clients = servers[: options.servers], clients[: options.clients]
    state.checkpoint_seed = state.checkpoint_size = 0


def start_cluster(session: Session, options: argparse.Namespace) -> None:
    host, state = session.host, session.host.state

    def install_node(files: dict[str, str] | None) -> None:
        host.remove_node()
        if files is None:
            return
        host.site_directory.mkdir()
        for name, text in files.items():
            path = host.site_directory / Path(name).name
            path.touch(0o600)
            path.write_text(text)
        state.data_directory = str(get_data_directory(options, host.name))
        shutil.rmtree(state.data_directory, ignore_errors=True)
        state.has_node = True
        host.select_build(options)
        if options.role != "client":
            host.start_node()

    # A new cluster waits for all of its servers, so it is created again without those that fail.
    is_started = False
    for _ in range(START_ATTEMPT_COUNT):
        arguments: dict[int, Any] = {}
        if session.is_coordinator and not is_started:
            choose_nodes(session, options)
            arguments = dict.fromkeys(session.get_roles()) | write_site(host, options)
        results = session.run_step(install_node, arguments, 2 * NODE_START_TIMEOUT)
        if arguments:
            is_started = {*state.managers, *state.servers} <= results.keys()
            for indexes in state.usable_hosts.values():
                indexes[:] = [index for index in indexes if index in results]
    clients = state.clients
    if session.is_coordinator:
        state.clients = []
        host.save_state()
        if not is_started:
            raise StageError(f"nodes failed in {START_ATTEMPT_COUNT} attempts")
        wait_for_health(session, options)
    start_mounts(session, [index for index in clients if index in state.usable_hosts["client"]])


def start_mounts(session: Session, clients: list[int]) -> None:
    host, state = session.host, session.host.state
    results = session.run_step(host.start_node, dict.fromkeys(clients))
    if session.is_coordinator:
        state.clients = [index for index in clients if index in results]
        host.save_state()
        session.print_line(
            f"started {len(state.managers)} managers, {len(state.servers)} servers and "
            f"{len(state.clients)} mounts of {state.build_directory} {state.environment or ''}; "
            f"data under {Path(state.data_directory).parent}; the leader is {find_leader(host)}"
        )


def read_status(host: Host) -> dict[str, Any]:
    """Return the output of `ldfs status`, or nothing if the managers do not answer."""
    with contextlib.suppress(RuntimeError, subprocess.TimeoutExpired):
        return dict(
            json.loads(host.run_ldfs("status", "--json", check=False, timeout=STATUS_TIMEOUT))
        )
    return {}


def wait_for_status(
    host: Host, condition: Callable[[dict[str, Any]], bool], timeout: float
) -> dict[str, Any]:
    """Return the first status that meets `condition`, or the last one after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not condition(status := read_status(host)) and time.monotonic() < deadline:
        time.sleep(0.3)
    return status


def format_status(status: dict[str, Any]) -> str:
    states = collections.Counter(server["state"] for server in status.get("servers", []))
    groups = {state: count for state, count in status.get("groups", {}).items() if count}
    return (
        f"health {status.get('health')}; servers {dict(states)}; groups {groups}; "
        f"{status.get('backfill_remaining_bytes', 0) / 1e9:.1f} GB to copy"
    )


def find_leader(host: Host) -> str | None:
    def get_leaders(status: dict[str, Any]) -> list[str]:
        return [node["address"] for node in status.get("managers", []) if node["state"] == "leader"]

    leaders = get_leaders(wait_for_status(host, lambda status: bool(get_leaders(status)), 10))
    return leaders[0].rpartition(":")[0] if leaders else None


def is_serving(status: dict[str, Any]) -> bool:
    return status.get("health") in ("ok", "degraded")


def wait_for_health(session: Session, options: argparse.Namespace) -> None:
    """Wait until the cluster serves, and then for a short time until all data has all copies."""
    host, start_time = session.host, time.monotonic()
    status = wait_for_status(host, is_serving, options.serve_timeout)
    if not is_serving(status):
        raise StageError(f"the cluster does not serve: {format_status(status)}")
    serve_seconds = time.monotonic() - start_time
    status = wait_for_status(host, lambda status: status.get("health") == "ok", options.ok_timeout)
    session.print_line(
        f"serves after {serve_seconds:.1f} s; after {time.monotonic() - start_time:.1f} s: "
        + format_status(status)
    )


def restart_cluster(session: Session, options: argparse.Namespace) -> None:
    host, start_time = session.host, time.monotonic()
    nodes = dict.fromkeys([*host.state.managers, *host.state.servers])
    killed_count = len(session.run_step(host.kill_node, nodes))
    started_count = len(session.run_step(host.start_node, nodes))
    if session.is_coordinator:
        session.print_line(
            f"killed {killed_count} and restarted {started_count} of {len(nodes)} servers and "
            f"managers in {time.monotonic() - start_time:.1f} s"
        )
        wait_for_health(session, options)


def upgrade_cluster(session: Session, options: argparse.Namespace) -> None:
    host, state = session.host, session.host.state

    def change_build(_argument: None) -> None:
        host.kill_node()
        host.select_build(options)

    session.run_step(change_build, dict.fromkeys([*state.managers, *state.servers, *state.clients]))
    restart_cluster(session, options)
    start_mounts(session, state.clients)


def stop_cluster(session: Session, _options: argparse.Namespace) -> None:
    host = session.host

    def stop_host(_argument: None) -> None:
        host.remove_node()
        host.processes.kill_processes("links")

    session.run_step(stop_host, dict.fromkeys(session.get_roles()))
    host.state.managers, host.state.servers, host.state.clients = [], [], []
    host.save_state()


def get_clients(session: Session) -> list[int]:
    """Return the connected hosts that have a mount, fastest first."""
    clients = session.select_connected(session.host.state.clients)
    if session.is_coordinator and not clients:
        raise StageError("no client has a mount; run the stage `start` first")
    return clients
