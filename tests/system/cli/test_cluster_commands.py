"""The command line's conventions, and `ldfs cluster up`, `start` and `down`."""

import json
import re
import shutil
import subprocess

import pytest

from harness.build import REPOSITORY_ROOT
from harness.metrics import read_node_config, scrape_metrics
from harness.process import run_ldfs


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(servers=2, capacity="64MiB")


def test_every_help_text_has_an_example():
    commands: list[list[str]] = [[]]
    for command in commands:
        text = run_ldfs(*command, "--help").stdout
        assert re.search(r"Example:\n.*ldfs ", text, re.DOTALL), command
        listing = text.partition("Subcommands:\n")[2].partition("\n\n")[0]
        commands.extend([*command, name] for name in re.findall(r"^  (\S+)", listing, re.MULTILINE))
    assert ["cluster", "up"] in commands


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        ("", "Subcommands"),
        ("cluster", "Subcommands"),
        ("clutser", "clutser"),
        ("cluster up", "DIR"),
        ("cluster up demo --servers -1", "--servers"),
        ("cluster up demo --replicas 4", "from 1 to 3"),
        ("cluster up demo --managers 2", "--managers"),
        ("cluster up demo --capacity 4G", "--capacity"),
        ("--json cluster up demo", "--json"),
        ("server run", "--config"),
        ("credential issue --uid 5", "--gid"),
    ],
)
def test_a_usage_error_names_its_cause_and_changes_nothing(tmp_path, arguments, expected_message):
    assert expected_message in run_ldfs(*arguments.split(), expected_status=2, cwd=tmp_path).stderr
    assert not list(tmp_path.iterdir())


@pytest.mark.sanitizer
def test_repeated_up_starts_only_stopped_and_new_nodes(cluster):
    running_pid = cluster.get_pid("server-0")
    cluster.terminate("server-1", "manager-0")
    cluster.up(servers=3, capacity="64mib")
    assert cluster.get_pid("server-0") == running_pid
    assert all(map(cluster.is_running, ["manager-0", "server-1", "server-2"]))
    assert read_node_config(cluster.directory / "server-2")["capacity"] == 64 << 20


def test_up_refuses_options_that_conflict_with_the_cluster(cluster):
    for option in ("--servers=1", "--replicas=1", "--managers=3", "--capacity=1GiB"):
        result = cluster.run("cluster", "up", cluster.directory, option, expected_status=1)
        assert re.search(f"{option.split('=')[0]} .* conflicts", result.stderr)


def test_a_server_starts_on_a_deleted_data_directory(cluster):
    cluster.kill("server-1")
    shutil.rmtree(cluster.get_data_directory("server-1"))
    cluster.start("server-1")
    cluster.wait_until_health("ok")


def test_down_stops_paused_nodes_and_spares_a_process_that_reuses_a_pid(cluster):
    cluster.pause("manager-0", "server-0")
    cluster.kill("server-1")
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as unrelated:
        (cluster.directory / "server-1/pid").write_text(str(unrelated.pid))
        cluster.down()
        assert not any(map(cluster.is_running, ["manager-0", "server-0"]))
        cluster.up()
        assert cluster.get_pid("server-1") != unrelated.pid
    assert unrelated.returncode == 0


@pytest.mark.parametrize("role", ["server", "manager"])
def test_a_node_refuses_a_data_directory_in_use_or_of_another_cluster(cluster, start_cluster, role):
    other = start_cluster(servers=2, capacity="64MiB")
    cluster.kill(f"{role}-0")
    arguments = [role, "run", "--config", cluster.directory / f"{role}-0/{role}.toml"]
    arguments += ["--data-directory", other.get_data_directory(f"{role}-0")]
    assert "in use" in run_ldfs(*arguments, expected_status=1).stderr
    other.down()
    assert "belongs to" in run_ldfs(*arguments, expected_status=1).stderr
    other.up()


def test_a_manager_leaves_the_data_directory_of_a_server_unchanged(cluster, tmp_path):
    data_directory = tmp_path / "server-data"
    (data_directory / "shard-0-of-2").mkdir(parents=True)
    arguments = ["manager", "run", "--config", cluster.directory / "manager-0/manager.toml"]
    result = run_ldfs(*arguments, "--data-directory", data_directory, expected_status=1)
    assert "belongs to a server" in result.stderr
    assert [path.name for path in data_directory.iterdir()] == ["shard-0-of-2"]


def test_up_reports_the_log_of_a_node_that_cannot_start(cluster):
    cluster.kill("server-1")
    with (cluster.directory / "server-1/server.toml").open("a") as config:
        config.write("capcity = 1\n")
    assert "capcity" in cluster.run("cluster", "up", cluster.directory, expected_status=1).stderr


def test_metrics_count_writes_and_match_the_manual_alerts_and_dashboard(cluster):
    cluster.run("quota", "set", "--directory=/", "--bytes=1GiB", "--files=1000")
    cluster.connect().open("/file").pwrite(bytes(47008), 0)
    manager, *servers = [scrape_metrics(cluster.directory / n) for n in cluster.get_node_names()]
    assert sum(server["ldfs_server_written_bytes_total"] for server in servers) == 47008
    last_bucket = 'ldfs_server_write_latency_seconds_bucket{le="+Inf"}'
    assert sum(server[last_bucket] for server in servers) >= 1
    assert manager["ldfs_cluster_capacity_bytes"] == 128 << 20

    def find_names(text):
        names = re.findall(r"ldfs_(?:server|manager|cluster|quota)_\w+", text)
        return {re.sub("_(bucket|sum|count)$", "", name) for name in names}

    exported = find_names(" ".join([*manager, *servers[0]]))
    assert find_names((REPOSITORY_ROOT / "docs/monitoring.md").read_text()) == exported
    assert find_names((REPOSITORY_ROOT / "packaging/alerts.yml").read_text()) <= exported
    samples = {name.partition("{")[0] for name in [*manager, *servers[0]]}
    for panel in json.loads((REPOSITORY_ROOT / "packaging/dashboard.json").read_text())["panels"]:
        for target in panel["targets"]:
            names = set(re.findall(r"ldfs_\w+", target["expr"]))
            assert names, panel["title"]
            assert names <= samples, panel["title"]
