"""Certificates that etcd cannot use are not taken for damaged data."""

import codecs
import subprocess

import pytest

from harness.build import LDFS_PROGRAM
from harness.process import DEFAULT_TIMEOUT, wait_until


def restart_with_byte_order_marks(cluster, names, file_name):
    """Return the original contents of each changed file."""
    cluster.run("put", "-", "/file", input="data")
    managers = cluster.get_node_names("manager")
    cluster.terminate(*managers)
    paths = [cluster.directory / name / file_name for name in names]
    originals = {path: path.read_bytes() for path in paths}
    for path, contents in originals.items():
        path.write_bytes(codecs.BOM_UTF8 + contents)
    cluster.start(*managers)
    return originals


@pytest.mark.parametrize(("manager_count", "file_name"), [(1, "etcd.key"), (3, "etcd.crt")])
def test_managers_name_the_file_and_serve_after_its_repair(start_cluster, manager_count, file_name):
    cluster = start_cluster(servers=2, managers=manager_count, capacity="64MiB")
    managers = cluster.get_node_names("manager")
    originals = restart_with_byte_order_marks(cluster, managers, file_name)
    wait_until(lambda: file_name in str(cluster.get_status()), "status names the file")
    for path, contents in originals.items():
        path.write_bytes(contents)
    cluster.wait_until_health()
    assert cluster.run("get", "/file", "-").stdout == "data"
    assert not any("damaged" in cluster.read_log(name) for name in managers)


@pytest.mark.parametrize(("manager_count", "defect"), [(1, "foreign"), (3, "foreign"), (1, "key")])
def test_manager_names_an_invalid_authority_and_serves_after_its_repair(
    start_cluster, tmp_path, manager_count, defect
):
    cluster = start_cluster(servers=2, managers=manager_count, capacity="64MiB")
    cluster.run("put", "-", "/file", input="data")
    cluster.terminate("manager-0")
    path = cluster.directory / "manager-0" / "etcd-ca.crt"
    original = path.read_bytes()
    if defect == "foreign":
        hosts = ["--manager=127.0.0.1", "--server=127.0.0.2", "--server=127.0.0.3"]
        command = [LDFS_PROGRAM, "cluster", "init", tmp_path / "foreign", *hosts]
        subprocess.run(command, check=True, timeout=DEFAULT_TIMEOUT)
        path.write_bytes((tmp_path / "foreign" / "manager-0" / path.name).read_bytes())
    else:
        path.write_bytes(original + path.with_name("etcd.key").read_bytes())
    cluster.start("manager-0")
    wait_until(lambda: path.name in str(cluster.get_status()), "status names the file")
    path.write_bytes(original)
    cluster.wait_until_health()
    assert cluster.run("get", "/file", "-").stdout == "data"
    assert "damaged" not in cluster.read_log("manager-0")
