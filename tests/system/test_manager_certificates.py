"""Certificates that etcd cannot use are not taken for damaged data."""

import codecs

import pytest

from harness.process import wait_until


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
