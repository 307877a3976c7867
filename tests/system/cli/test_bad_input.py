"""Invalid input gets a clear error, and harms no data and no other client."""

import errno
import random
import re
import socket
import struct
import tomllib

import pytest

from harness.process import DEFAULT_TIMEOUT

HELLO_TYPE = 1
WRITE_TYPE = 102


def compute_crc32c(data):
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ 0x82F63B78 * (checksum & 1)
    return checksum ^ 0xFFFFFFFF


def encode_frame(message_type, body, body_size=None):
    header = struct.pack("<IHHQI", body_size or len(body), message_type, 0, 0, compute_crc32c(body))
    return header + struct.pack("<I", compute_crc32c(header)) + body


def encode_versions(wire_version, release):
    return struct.pack("<HHI", wire_version, wire_version, len(release)) + release


@pytest.fixture
def open_file(cluster):
    """A file of another client, which must still hold its data after the test."""
    file = cluster.connect().open("/file")
    file.pwrite(b"data", 0)
    yield file
    file.pwrite(b"!", 4)
    assert cluster.run("get", "/file", "-").stdout == "data!"


@pytest.mark.usefixtures("open_file")
def test_malformed_frames(cluster):
    for role in ("server", "manager"):
        config = tomllib.loads((cluster.directory / f"{role}-0/{role}.toml").read_text())
        port = int(config["listen_address"].rpartition(":")[2])
        for data, expected in [
            (random.Random(1).randbytes(1000), b"invalid frame header"),
            (encode_frame(HELLO_TYPE, b"", body_size=2**32 - 1), b"exceeds the limit"),
            (encode_frame(HELLO_TYPE, b"ab")[:-1] + b"c", b"checksum"),
            (encode_frame(HELLO_TYPE, encode_versions(6, b"0.6.0") + b"short"), b"malformed"),
            (encode_frame(HELLO_TYPE, encode_versions(5, b"0.5.0")), b"version 5) is too old"),
            (encode_frame(HELLO_TYPE, b"\x05\x00"), b"range of wire versions"),
            (encode_frame(HELLO_TYPE, b"\x04\x00"), b"ldfs 0.4.0 (wire version 4) is too old"),
            (encode_frame(HELLO_TYPE, encode_versions(99, b"9.0")), b"99 or later) is too new"),
            (encode_frame(WRITE_TYPE, b""), b"unexpected message type"),
        ]:
            with socket.create_connection(("127.0.0.1", port), DEFAULT_TIMEOUT) as connection:
                connection.sendall(data)
                assert expected in connection.recv(1000)


@pytest.mark.usefixtures("open_file")
def test_invalid_configuration_and_credential(cluster, tmp_path):
    path = tmp_path / "edited.toml"
    assert "No such file" in cluster.run("ls", "--config", path, expected_status=1).stderr
    for key, line, expected in [
        ("secret", f'secret = "{"0" * 64}"', "authentication failed"),
        ("role", 'role = "server"', "authentication failed"),
        ("cluster_id", f'cluster_id = "{"1" * 16}"', "credential is for cluster 1111"),
        ("timeout", 'timout = "1s"', 'unknown key "timout"'),
        ("timeout", "timeout = 30", "invalid duration"),
        ("managers", 'managers = ["127.0.0.1"]', "expected HOST:PORT"),
    ]:
        path.write_text(re.sub(f"(?m)^{key} = .*", line, cluster.config_path.read_text()))
        assert expected in cluster.run("rm", "/file", "--config", path, expected_status=1).stderr


def test_offset_overflow(open_file):
    for offset in (2**63 - 2, 2**63, 2**64 - 2):
        with pytest.raises(OSError, match="ldfs_pwrite") as error:
            open_file.pwrite(b"wrap", offset)
        assert error.value.errno in (errno.EFBIG, errno.EINVAL)


@pytest.mark.usefixtures("open_file")
def test_invalid_paths(cluster):
    for path in ("/file/child", "/missing/child", "/" + "n" * 256, "/d" * 3000, "/"):
        assert cluster.run("put", "-", path, input="x", expected_status=1).stderr
    assert cluster.run("ls").stdout == "file\n"
