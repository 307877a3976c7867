"""Old, empty, full and partitioned managers lose no acknowledged name or byte (P8)."""

import os
import random
import subprocess
import sys
import time
from pathlib import Path

import pytest

from faults.network import ISOLATION_COMMAND
from harness.cluster import set_config_value
from harness.etcd import MANAGERS, check_files, create_file, remove_manager
from harness.metrics import read_node_config
from harness.process import DEFAULT_TIMEOUT, run_ldfs, wait_until

REFUSAL_TEXTS = ("older than the servers'", "no manager has any data")


def is_refused(cluster):
    status = str(cluster.get_status())
    return any(text in status for text in REFUSAL_TEXTS)


def stop_nodes(cluster, *names):
    cluster.kill(*filter(cluster.is_running, names))
    for name in names:  # A manager's etcd process holds the lock until it has exited.
        subprocess.run(["flock", cluster.get_data_directory(name), "true"], check=True)


def recover_on(cluster, name):
    cluster.run("manager", "recover", "--config", cluster.directory / name / "manager.toml")


def test_one_current_directory_ends_a_refusal(start_cluster):
    """Each start of the old copy raises its raft term, and all three managers have that copy."""
    cluster = start_cluster(servers=2, managers=3, capacity="64MiB")
    stop_nodes(cluster, "manager-0")
    old_copy = cluster.snapshot_disk("manager-0")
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


@pytest.mark.parametrize("trial", ["full_disks", "current_minority", "outdated_minority"])
def test_isolated_trial(tmp_path, trial):
    command = [*ISOLATION_COMMAND, sys.executable, "-m", "faults.manager_trials", trial, tmp_path]
    environment = {**os.environ, "PYTHONPATH": str(Path(__file__).parent)}
    subprocess.run(command, env=environment, check=True, timeout=4 * DEFAULT_TIMEOUT)


def start_in_random_order(cluster, generator):
    names = [name for name in cluster.get_node_names() if not cluster.is_running(name)]
    cluster.start(*generator.sample(names, len(names)))


@pytest.mark.parametrize("manager_count", [1, 3, 5])
def test_random_disk_faults_lose_no_acknowledged_change(start_cluster, manager_count):
    """LDFS_MANAGER_FAULT_ROUNDS lengthens the run, and LDFS_MANAGER_FAULT_SEED varies it."""
    generator = random.Random(f"{os.environ.get('LDFS_MANAGER_FAULT_SEED')} {manager_count}")
    cluster = start_cluster(servers=3, managers=manager_count, capacity="64MiB")
    managers, servers = cluster.get_node_names("manager"), cluster.get_node_names("server")
    snapshots: dict[str, list[Path]] = {name: [] for name in managers}
    paths = []
    for index in range(int(os.environ.get("LDFS_MANAGER_FAULT_ROUNDS", "4"))):
        paths.append(f"/checkpoint-{index:03}")
        cluster.run("put", "-", "/partial", input=paths[-1])
        cluster.run("mv", "/partial", paths[-1])
        stop_nodes(cluster, *managers, *generator.sample(servers, generator.randint(0, 3)))
        faulty_names = generator.sample(managers, generator.choice([1, manager_count]))
        for name in managers:
            snapshots[name].append(cluster.snapshot_disk(name))
        for name in faulty_names:
            cluster.restore_disk(name, generator.choice(snapshots[name]))
        for name in faulty_names[1:]:
            if generator.random() < 0.5:
                cluster.wipe_disk(name)
        for _ in range(generator.randint(0, 2)):
            start_in_random_order(cluster, generator)
            time.sleep(generator.uniform(0, 1.5))  # Selects the step that is interrupted.
            stop_nodes(cluster, *managers)

        start_in_random_order(cluster, generator)
        wait_until(lambda: cluster.get_health() == "ok" or is_refused(cluster), "they decide")
        if is_refused(cluster):
            assert len(faulty_names) == manager_count
            stop_nodes(cluster, *managers)
            recover_on(cluster, generator.choice(managers))
            start_in_random_order(cluster, generator)
            cluster.wait_until_health()
        assert cluster.run("ls", "/").stdout.split() == [path[1:] for path in paths]
        check_files(cluster, *paths)
