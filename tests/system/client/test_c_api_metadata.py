"""Names and attributes through the C API, during renames and without a manager."""

import ctypes
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import call_function
from harness.process import wait_until


class Attributes(ctypes.Structure):
    _fields_ = (
        *((name, ctypes.c_uint64) for name in ("inode", "size")),
        *((name, ctypes.c_uint32) for name in ("mode", "uid", "gid", "stripe_size")),
        *((f"{name}_time_ns", ctypes.c_int64) for name in ("access", "modification", "change")),
    )


def query_attributes(function_name, *arguments):
    attributes = Attributes()
    call_function(function_name, *arguments, ctypes.byref(attributes))
    return attributes


def test_readdir_stays_in_the_opened_directory(cluster):
    client = cluster.connect()

    def make_directory(path):
        call_function("ldfs_mkdir", client.handle, path, 0o755)

    make_directory(b"/latest")
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(make_directory, [b"/latest/%d" % index for index in range(300)]))
    directory, entry = ctypes.c_void_p(), ctypes.create_string_buffer(512)
    call_function("ldfs_opendir", client.handle, b"/latest", ctypes.byref(directory))
    client.rename("/latest", "/previous")
    make_directory(b"/latest")
    assert sum(iter(lambda: call_function("ldfs_readdir", directory, entry), 0)) == 300
    call_function("ldfs_closedir", directory)


def test_fstat_works_without_a_manager(cluster):
    file = cluster.connect().open("/file", mode=0o640)
    cluster.kill("manager-0")
    file.pwrite(b"data", 0)
    attributes = query_attributes("ldfs_fstat", file.handle)
    assert (attributes.size, attributes.mode) == (4, 0o100640)


@pytest.mark.parametrize("interface", ["c_api", "mount"])
def test_close_without_a_manager_updates_the_time_later(cluster, start_mount, interface):
    path = start_mount(cluster.config_path).path / "file"
    path.touch()
    os.utime(path, (1, 1))
    file = cluster.connect().open("/file") if interface == "c_api" else path.open("r+b")
    file.truncate(1)
    cluster.kill("manager-0")
    file.close()
    cluster.start("manager-0")
    wait_until(lambda: path.stat().st_mtime > 1, "the modification time is updated")


def test_exit_in_a_manager_outage_keeps_the_modification_time(cluster, start_mount):
    path = start_mount(cluster.config_path).path / "file"
    path.touch()
    os.utime(path, (1, 1))
    with cluster.connect() as client, client.open("/file") as file:
        file.truncate(1)
        cluster.kill("manager-0")
    cluster.start("manager-0")
    wait_until(lambda: path.stat().st_mtime > 1, "the servers have reported the write")


def test_terminated_mount_keeps_the_modification_time(cluster, start_mount):
    mount, path = start_mount(cluster.config_path), start_mount(cluster.config_path).path / "file"
    path.touch()
    os.utime(path, (1, 1))
    with (mount.path / "file").open("r+b", buffering=0) as file:
        file.write(b"data")
        cluster.kill("manager-0")
    mount.unmount()
    cluster.start("manager-0")
    wait_until(lambda: path.stat().st_mtime > 1, "the servers have reported the write")
