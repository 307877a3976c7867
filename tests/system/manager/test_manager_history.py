"""Old, empty, full and partitioned managers lose no acknowledged name or byte (P8)."""

import os
import subprocess
import sys

import pytest

from faults.manager_disks import is_refused, recover_on, stop_nodes
from faults.network import ISOLATION_COMMAND
from harness.build import SYSTEM_TEST_DIRECTORY
from harness.cluster import set_config_value
from harness.etcd import MANAGERS, check_files, create_file, remove_manager
from harness.metrics import read_node_config
from harness.process import DEFAULT_TIMEOUT, run_ldfs, wait_until


def test_one_current_directory_ends_a_refusal(start_cluster):
    """Each start of the old copy raises its raft term, and all three managers have that copy."""
    cluster = start_cluster(servers=2, managers=3, capacity="64MiB")
    stop_nodes(cluster, "manager-0")
    old_copy = cluster.snapshot_disk("manager-0")
    # The copy could read a later name from the journal, but not the epochs of this restart.
    cluster.kill("server-0")
    cluster.start("server-0")
    create_file(cluster, "/file")
    stop_nodes(cluster, *MANAGERS)
    current_copy = cluster.snapshot_disk("manager-1")
    cluster.restore_disk("manager-0", old_copy)
    for name in MANAGERS[1:]:
        cluster.wipe_disk(name)
    for _ in range(2):
        stop_nodes(cluster, *MANAGERS)
        cluster.start(*MANAGERS)
        wait_until(lambda: is_refused(cluster), "the managers refuse the old copy")

    stop_nodes(cluster, "manager-1")
    cluster.restore_disk("manager-1", current_copy)
    cluster.start("manager-1")
    cluster.wait_until_health()
    check_files(cluster, "/file")


def test_old_copy_of_a_follower_loses_no_name(start_cluster):
    """The copy lacks only a name, unless the map or the journal's file changes meanwhile."""
    cluster = start_cluster(servers=2, managers=3, capacity="64MiB")
    managers = zip(MANAGERS, cluster.get_status()["managers"], strict=True)
    follower = next(name for name, manager in managers if manager["state"] != "leader")
    stop_nodes(cluster, follower)
    create_file(cluster, "/file")
    stop_nodes(cluster, *MANAGERS)
    for name in set(MANAGERS) - {follower}:
        cluster.wipe_disk(name)
    cluster.start(*MANAGERS)
    wait_until(lambda: is_refused(cluster) or cluster.get_health() == "ok", "the managers decide")
    if is_refused(cluster):
        stop_nodes(cluster, *MANAGERS)
        recover_on(cluster, follower)
        cluster.start(*MANAGERS)
        cluster.wait_until_health()
    check_files(cluster, "/file")


def test_running_outdated_manager_yields_to_a_recovery(start_cluster):
    cluster = start_cluster(servers=2, managers=3, capacity="64MiB")
    stop_nodes(cluster, "manager-2")
    create_file(cluster, "/file")
    stop_nodes(cluster, *MANAGERS)
    recover_on(cluster, "manager-0")
    cluster.start("manager-2")
    for name in MANAGERS[:2]:
        remove_manager(cluster, name, 1)
    wait_until(lambda: is_refused(cluster), "manager-2 refuses its data")
    cluster.start(*MANAGERS[:2])
    cluster.wait_until_health()
    check_files(cluster, "/file")


def test_restart_keeps_other_entries_of_the_data_directory(start_cluster):
    cluster = start_cluster(servers=2, managers=3, capacity="64MiB")
    stop_nodes(cluster, "manager-0")
    backup_directory = cluster.get_data_directory("manager-0") / "etcd-1.backup"
    backup_directory.mkdir()
    cluster.up()
    assert backup_directory.exists()


def test_replaced_and_added_managers_keep_the_settings(tmp_path):
    command = ["cluster", "init", tmp_path]
    run_ldfs(*command, "--manager=admin1", "--server=store1", "--server=store2")
    set_config_value(tmp_path / "manager-0/manager.toml", "lease_duration", "2min")
    run_ldfs(*command, "--manager=admin1", "--manager=admin2", "--manager=admin3")
    set_config_value(tmp_path / "manager-1/manager.toml", "metadata_limit", "32GiB")
    run_ldfs(*command, "--manager=admin1", "--manager=10.0.0.4", "--manager=admin3")
    config = read_node_config(tmp_path / "manager-1")
    assert (config["lease_duration"], config["metadata_limit"]) == ("2min", "32GiB")
    assert config["listen_address"].startswith("10.0.0.4:")


def run_isolated(module, *arguments, timeout=4 * DEFAULT_TIMEOUT):
    command = [*ISOLATION_COMMAND, sys.executable, "-m", module, *map(str, arguments)]
    environment = {**os.environ, "PYTHONPATH": str(SYSTEM_TEST_DIRECTORY)}
    subprocess.run(command, env=environment, check=True, timeout=timeout)


@pytest.mark.parametrize(
    "trial", ["full_disks", "filled_disks", "current_minority", "outdated_minority"]
)
def test_isolated_trial(tmp_path, trial):
    run_isolated("faults.manager_trials", trial, tmp_path)


@pytest.mark.parametrize(
    "trial", ["silent_name_server", "leader_link", "leader_large_packets", "leader_peer_port"]
)
def test_two_managers_serve_after_a_network_fault(tmp_path, trial):
    run_isolated("faults.manager_links", trial, tmp_path / "cluster")


@pytest.mark.xfail(
    reason="N240: etcd's dial timeout includes its lookups", strict=True, raises=AssertionError
)
def test_manager_joins_while_every_name_server_is_slow(tmp_path):
    run_isolated("faults.manager_links", "slow_name_server", tmp_path / "cluster")
    assert (tmp_path / "cluster" / "joined").read_text() == "True"


def test_removed_manager_gives_no_stale_listing(tmp_path):
    run_isolated("faults.manager_trials", "removed_majority", tmp_path)
    assert (tmp_path / "listing").read_text().split() in ([], ["file", "later"])


def test_removed_manager_with_one_of_two_servers_gives_no_stale_listing(tmp_path):
    run_isolated("faults.manager_trials", "split_servers", tmp_path)
    assert (tmp_path / "listing").read_text() == ""


@pytest.mark.parametrize("manager_count", [1, 3, 5])
def test_random_disk_faults_lose_no_acknowledged_change(tmp_path, manager_count):
    """LDFS_MANAGER_FAULT_ROUNDS lengthens the run, and LDFS_MANAGER_FAULT_SEED varies it."""
    seed = os.environ.get("LDFS_MANAGER_FAULT_SEED")
    round_count = int(os.environ.get("LDFS_MANAGER_FAULT_ROUNDS", "8"))
    arguments = [tmp_path / "cluster", manager_count, seed, round_count]
    run_isolated("faults.manager_disks", *arguments, timeout=round_count * DEFAULT_TIMEOUT)
