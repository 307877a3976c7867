"""A server refuses, unchanged, a data directory that is not its own."""

import shutil
import struct

import pytest

from harness.cluster import set_config_value


def read_tree(directory):
    return {path: path.is_file() and path.read_bytes() for path in directory.rglob("*")}


def encode_format_marker(format_version):
    checksum = 0xFFFFFFFF ^ format_version
    for _ in range(32):  # CRC32C of the version's four bytes.
        checksum = (checksum >> 1) ^ (0x82F63B78 if checksum & 1 else 0)
    return struct.pack("<8sIII", b"ldfsdisk", format_version, checksum ^ 0xFFFFFFFF, 0)


@pytest.mark.parametrize("cause", ["format version 99", "another server", "a manager"])
def test_server_refuses_directory(start_cluster, cause):
    cluster = start_cluster(servers=2, capacity="64MiB")
    cluster.kill("server-0")
    cluster.wipe_disk("server-0")
    config_path = cluster.directory / "server-0/server.toml"
    config_path.write_text("shards = 2\n" + config_path.read_text())
    cluster.start("server-0")
    cluster.wait_until_health()
    cluster.down()
    directory = cluster.get_data_directory("server-0")
    if cause == "format version 99":
        (directory / "identity").write_bytes(encode_format_marker(99))
    elif cause == "another server":
        shutil.rmtree(directory / "shard-1-of-2")
        config_path = cluster.directory / "server-1/server.toml"
    else:
        directory = cluster.get_data_directory("manager-0")
    set_config_value(config_path, "data_directory", str(directory))
    expected_tree = read_tree(directory)
    result = cluster.run("server", "run", "--config", config_path, expected_status=1)
    assert cause in result.stderr
    assert read_tree(directory) == expected_tree
