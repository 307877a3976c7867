"""The procedures of docs/deployment.md and docs/operations.md, with loopback addresses as hosts."""

import os
import random
import re
import shutil
import subprocess
import tomllib
from contextlib import contextmanager
from functools import partial

import pytest

from harness.build import LDFS_PROGRAM
from harness.cluster import Cluster, copy_directory, set_config_value
from harness.load import run_workloads
from harness.metrics import read_node_config
from harness.process import run_ldfs, wait_until

RECORD_SIZE = 47008
RECORD_COUNT = 500


def get_host(number):
    """Return a loopback address that no concurrent test process uses."""
    return f"127.{os.getpid() // 256 % 254 + 1}.{os.getpid() % 256}.{number}"


def format_managers(*host_numbers):
    return [f"--manager={get_host(number)}" for number in host_numbers]


class Site(Cluster):
    """Runs each node in the foreground from a copy of its directory, as systemd would."""

    def __init__(self, root):
        super().__init__(root / "site")
        self.source_directory = root / "site"
        self.directory = root / "hosts"
        self.processes = {}
        self.expected_contents = bytearray(random.Random(1).randbytes(RECORD_COUNT * RECORD_SIZE))

    def initialize(self, *arguments):
        self.run("cluster", "init", self.source_directory, "--capacity=256MiB", *arguments)

    def deploy(self, *names):
        for name in names:
            shutil.copytree(self.source_directory / name, self.directory / name)
            (self.source_directory / name / "bootstrap").unlink(missing_ok=True)
        self.start(*names)

    def start(self, *names):
        for name in names:
            role = name.split("-")[0]
            command = [LDFS_PROGRAM, role, "run", f"--config={role}.toml", "--data-directory=data"]
            with (self.directory / name / "log").open("a") as log:
                self.processes[name] = subprocess.Popen(
                    command, cwd=self.directory / name, stdout=log, stderr=log
                )

    def get_pid(self, name):
        return self.processes[name].pid

    def stop(self, *names):
        self.terminate(*names)
        assert [self.processes[name].wait() for name in names] == [0] * len(names)

    def down(self):
        for process in self.processes.values():
            process.kill()
        for process in self.processes.values():
            process.wait()

    def wait_until_settled(self, manager_count=3, server_count=3, expected_health="ok"):
        def is_settled():
            status = self.get_status()
            return (
                status["health"] == expected_health
                and status["groups"]["moving"] == status["groups"]["degraded"] == 0
                and sum(node["state"] in ("leader", "up") for node in status["managers"])
                == manager_count
                and sum(node["member_count"] > 0 for node in status["servers"]) == server_count
            )

        wait_until(is_settled, "the cluster is settled")

    def distribute_manager_list(self, *running_managers):
        for name in self.get_node_names():
            shutil.copy(self.source_directory / "cluster.toml", self.directory / name)
        self.stop(*running_managers)
        self.start(*running_managers)

    @contextmanager
    def run_writer(self):
        """Overwrite records of the checkpoint during the block, and fail if any write does."""

        def write_records(file, stop_event):
            generator = random.Random(2)
            while not stop_event.wait(0.005):
                offset = generator.randrange(RECORD_COUNT) * RECORD_SIZE
                record = generator.randbytes(RECORD_SIZE)
                file.pwrite(record, offset)
                self.expected_contents[offset : offset + RECORD_SIZE] = record

        with (
            self.connect() as client,
            run_workloads(partial(write_records, client.open("/checkpoint"))),
        ):
            yield

    def check_contents(self):
        file = self.connect().open("/checkpoint", os.O_RDONLY)
        is_equal = file.pread(len(self.expected_contents) + 1, 0) == self.expected_contents
        assert is_equal


@pytest.fixture
def site(request, tmp_path, adopt_cluster):
    """Three servers that hold a checkpoint, and three managers unless parametrized."""
    manager_count = getattr(request, "param", 3)
    site = adopt_cluster(Site(tmp_path))
    servers = [f"--server={get_host(10 + index)},domain=rack{index}" for index in range(3)]
    site.initialize(*format_managers(*range(1, manager_count + 1)), *servers)
    site.deploy(*(path.name for path in site.source_directory.iterdir() if path.is_dir()))
    site.wait_until_settled(manager_count)
    with site.connect() as client:
        client.open("/checkpoint").pwrite(bytes(site.expected_contents), 0)
    return site


def test_replace_a_disk(site):
    with site.run_writer():
        site.stop("server-1")
        site.wipe_disk("server-1")
        site.start("server-1")
        site.wait_until_settled()
    site.kill("server-0")
    site.check_contents()


@pytest.mark.parametrize("is_working", [True, False])
def test_add_a_server_and_retire_another(site, is_working):
    with site.run_writer():
        if not is_working:
            site.kill("server-0")
        site.initialize(f"--server={get_host(20)},domain=rack0")
        site.deploy("server-3")
        if is_working:
            site.run("server", "drain", "server-0")
            site.stop("server-0")
        site.run("server", "remove", "server-0")
        site.wait_until_settled()
    site.check_contents()


def test_replace_a_server_at_the_same_address(site):
    with site.run_writer():
        site.kill("server-0")
        site.run("server", "remove", "server-0")
        site.wait_until_settled(server_count=2)
        shutil.rmtree(site.directory / "server-0")
        site.deploy("server-0")
        site.wait_until_settled()
    site.kill("server-1")
    site.check_contents()


@pytest.mark.parametrize("has_new_address", [False, True])
def test_replace_a_manager(site, has_new_address):
    with site.run_writer():
        site.stop("manager-1")
        shutil.rmtree(site.directory / "manager-1")
        site.run("manager", "remove", "manager-1")
        if has_new_address:
            site.initialize(*format_managers(1, 4, 3))
        site.deploy("manager-1")
        if has_new_address:
            site.distribute_manager_list("manager-0", "manager-2")
        site.wait_until_settled()
    site.kill("manager-0")
    site.check_contents()


def test_previous_host_of_a_replaced_manager_does_not_join(site):
    site.stop("manager-1")
    previous_name = "manager-previous"
    site.initialize(*format_managers(1, 4, 3))
    previous_directory = (site.directory / "manager-1").rename(site.directory.parent / "previous")
    site.deploy("manager-1")
    site.distribute_manager_list("manager-0", "manager-2")
    site.wait_until_settled()
    (previous_directory / "log").unlink()
    previous_directory.rename(site.directory / previous_name)
    site.start(previous_name)
    wait_until(
        lambda: re.search("joining|another address", site.read_log(previous_name)),
        "the previous host joins or is refused",
    )
    assert "joining" not in site.read_log(previous_name)
    site.kill("manager-0")
    site.check_contents()


@pytest.mark.xfail(reason="N289: a start compares no address", strict=False, raises=AssertionError)
def test_two_previous_hosts_start_no_cluster_beside_an_empty_manager(site):
    """N289: only manager-2 has the new addresses of the other two."""
    previous_names = ["manager-0", "manager-1"]
    site.kill(*previous_names, "manager-2")
    site.wipe_disk("manager-2")
    site.initialize(*format_managers(4, 5, 3))
    shutil.copy(site.source_directory / "cluster.toml", site.directory / "manager-2")
    offsets = {name: len(site.read_log(name)) for name in previous_names}
    site.start(*previous_names, "manager-2")

    def find_outcome():
        logs = "".join(site.read_log(name)[offset:] for name, offset in offsets.items())
        return re.search("starting etcd from|another address", logs)

    assert wait_until(find_outcome, "a previous host starts or is refused")[0] == "another address"


@pytest.mark.parametrize("site", [1], indirect=True)
@pytest.mark.parametrize("first_host_number", [1, 4], ids=["same_address", "new_address"])
def test_grow_from_one_manager_to_three(site, first_host_number):
    site.initialize(*format_managers(first_host_number, 2, 3))
    copy_directory(site.source_directory / "manager-0", site.directory / "manager-0")
    site.deploy("manager-1", "manager-2")
    site.distribute_manager_list("manager-0")
    site.wait_until_settled()
    site.kill("manager-0")
    site.check_contents()


def test_recover_from_a_power_cut_that_destroys_two_nodes(site):
    site.down()
    offsets = {name: len(site.read_log(name)) for name in ("manager-1", "manager-2")}
    site.start("server-1", "server-2", *offsets)
    wait_until(
        lambda: all("remove manager-0" in site.read_log(name)[offsets[name] :] for name in offsets),
        "both restarted managers wait",
    )
    site.run("manager", "remove", "manager-0")
    wait_until(
        lambda: (
            sorted(node["state"] for node in site.get_status()["servers"]) == ["down", "up", "up"]
        ),
        "the other servers are up",
    )
    site.run("server", "remove", "server-0")
    site.wait_until_settled(manager_count=2, server_count=2, expected_health="degraded")
    site.check_contents()


def test_rolling_restart(site):
    with site.run_writer():
        for name in site.get_node_names():
            site.stop(name)
            site.start(name)
            site.wait_until_settled()
    site.check_contents()


def test_init_accepts_disks_up_to_the_limit(tmp_path):
    def init_cluster(host_count, **options):
        disks = " ".join(f"data=/mnt/{index}" for index in range(8))
        lines = [f"store{index} {disks}" for index in range(host_count)]
        (tmp_path / "servers").write_text("\n".join(lines))
        arguments = ["cluster", "init", "site", "--manager=admin", "--servers-file=servers"]
        return run_ldfs(*arguments, cwd=tmp_path, **options)

    assert "at most 1024 disks, not 1032" in init_cluster(129, expected_status=1).stderr
    assert not (tmp_path / "site").exists()
    for _ in range(2):  # The second run loads the cluster.toml of the first, as a node does.
        init_cluster(128)


def test_init_suggests_five_managers(tmp_path):
    def init_cluster(rack_count, manager_count):
        managers = [f"--manager=admin{index}" for index in range(manager_count)]
        servers = [
            f"--server=store{index},domain=rack{index // 2}" for index in range(2 * rack_count)
        ]
        return run_ldfs("cluster", "init", tmp_path, *managers, *servers).stdout

    assert "racks" not in init_cluster(4, 3)
    assert "5 racks, but the number of managers is 3" in init_cluster(5, 3)
    assert "racks" not in init_cluster(5, 5)
    assert (tmp_path / "manager-4/manager.toml").exists()


def test_a_servers_file_may_have_crlf_a_byte_order_mark_and_comments(tmp_path):
    lines = ["# disks", "Store1 data=/mnt/a", "", " store1:7420\tdata=/mnt/b # second", "[::1]"]
    (tmp_path / "servers").write_text("\r\n".join(lines), encoding="utf-8-sig")
    for _ in range(2):
        run_ldfs("cluster", "init", ".", "--manager=admin", "--servers-file=servers", cwd=tmp_path)
    configs = map(read_node_config, sorted(tmp_path.glob("server-*")))
    keys = ("advertised_address", "failure_domain", "data_directory")
    assert [tuple(config[key] for key in keys) for config in configs] == [
        ("store1:7410", "store1", "/mnt/a"),
        ("store1:7420", "store1", "/mnt/b"),
        ("[::1]:7410", "::1", "/var/lib/ldfs/server-2"),
    ]


@pytest.mark.parametrize(
    ("contents", "status", "expected_message"),
    [
        (b"# none\n", 2, "lists no host"),
        ("a\nb\n".encode("utf-16"), 2, "UTF-16"),
        (b"# racks\ra domain=Rack1\rb domain=rack1\r", 1, "2 failure domains, but there are 1"),
        (b'a domain="rack1"\nb domain=rack1\n', 2, "a quote"),
        ("a domain=rack1\u00a0data=/mnt\nb domain=rack1\n".encode(), 2, "no-break space"),
    ],
)
def test_an_invalid_servers_file_names_the_cause(tmp_path, contents, status, expected_message):
    (tmp_path / "servers").write_bytes(contents)
    arguments = ["cluster", "init", "site", "--manager=admin", "--servers-file=servers"]
    assert expected_message in run_ldfs(*arguments, cwd=tmp_path, expected_status=status).stderr


@pytest.mark.parametrize(
    ("key", "value"), [("capacity", "100"), ("index_memory", "512"), ("scrub_interval", "0s")]
)
def test_a_server_refuses_a_setting_below_its_minimum(tmp_path, key, value):
    servers = [f"--server={get_host(number)}" for number in (10, 11)]
    run_ldfs("cluster", "init", tmp_path, *format_managers(1), *servers)
    set_config_value(tmp_path / "server-0/server.toml", key, value)
    arguments = ["server", "run", "--config=server-0/server.toml", "--data-directory=data"]
    assert f"{key}: expected" in run_ldfs(*arguments, cwd=tmp_path, expected_status=1).stderr


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        ("--server=a --server=b", "needs a manager"),
        ("--manager=a --manager=b --server=a --server=b", "expected 1, 3 or 5"),
        ("--manager=a --server=a --server=a:7420", "2 failure domains"),
        ("--manager=a --server=a:7404 --server=b", "another node"),
        ("--manager=a --server=a --server=b --capacity=100", "at least 4"),
        ("--manager=a --server=a,rack=1", "rack=1"),
        ("--manager=a --server=store[1-4]", "HOST:PORT"),
    ],
)
def test_init_writes_nothing_for_an_invalid_plan(tmp_path, arguments, expected_message):
    result = run_ldfs("cluster", "init", tmp_path, *arguments.split(), expected_status=None)
    assert result.returncode != 0
    assert expected_message in result.stderr
    assert not list(tmp_path.iterdir())


def test_a_credential_is_private_and_needs_the_cluster_key(tmp_path):
    run_ldfs("cluster", "init", "site", "--manager=a", "--server=a", "--server=b", cwd=tmp_path)
    issue = ["credential", "issue", "--user=nobody", "--output=user.toml"]
    run_ldfs("--config=site/client.toml", *issue, cwd=tmp_path)
    assert tomllib.loads((tmp_path / "user.toml").read_text())["credential"]["uid"] == 65534
    assert all(path.stat().st_mode & 0o077 == 0 for path in tmp_path.rglob("*"))
    for config, message in (("site/client.toml", "already exists"), ("user.toml", "cluster.key")):
        result = run_ldfs(*issue, "--config", config, cwd=tmp_path, expected_status=1)
        assert message in result.stderr
