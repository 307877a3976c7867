"""The C API of libldfs.so on a real cluster."""

import ctypes
import errno
import os
import random
import signal
import stat
import subprocess
from concurrent.futures import ThreadPoolExecutor
from ctypes import byref, c_char, c_int64, c_size_t, c_uint32, c_uint64, c_void_p
from pathlib import Path

from harness.build import LIBRARY_DIRECTORY
from harness.client import Client, File, call_function, load_library
from harness.list_io import ListOperation
from harness.process import wait_until

MIB = 1 << 20
RECORD_SIZE = 47_008
LDFS_READ, LDFS_WRITE = 1, 2


class Attributes(ctypes.Structure):
    _fields_ = (
        ("inode", c_uint64),
        ("size", c_uint64),
        ("mode", c_uint32),
        ("uid", c_uint32),
        ("gid", c_uint32),
        ("stripe_size", c_uint32),
        ("times_ns", c_int64 * 3),
    )


class DirectoryEntry(ctypes.Structure):
    _fields_ = (("inode", c_uint64), ("mode", c_uint32), ("name", c_char * 256))


def get_error_number(function, *arguments):
    try:
        function(*arguments)
    except OSError as error:
        return error.errno
    return 0


def get_last_error():
    function = load_library().ldfs_get_last_error
    function.restype = ctypes.c_char_p
    return function().decode()


def make_list(file, operation, buffer, ranges):
    """Return the operations on the (offset, length) `ranges`, with `buffer` as the file's image."""
    address = ctypes.addressof(buffer)
    entries = [
        ListOperation(file.handle, operation, address + start, size, start)
        for start, size in ranges
    ]
    return (ListOperation * len(entries))(*entries)


def submit_list(client, entries):
    request = c_void_p()
    call_function("ldfs_submit", client.handle, entries, c_size_t(len(entries)), byref(request))
    return request


def stat_path(client, path):
    attributes = Attributes()
    call_function("ldfs_stat", client.handle, path, byref(attributes))
    return attributes


def test_library_exports_only_the_c_api():
    command = ["nm", "--dynamic", "--defined-only", "-j", str(LIBRARY_DIRECTORY / "libldfs.so")]
    symbols = subprocess.check_output(command, text=True).split()
    assert "ldfs_pwrite" in symbols
    assert [symbol for symbol in symbols if not symbol.startswith("ldfs_")] == []


def test_records_across_page_and_stripe_boundaries_read_back(cluster):
    generator = random.Random(1)
    clients = [cluster.connect() for _ in range(3)]
    for record_size in (1, 47, 4_700, RECORD_SIZE, 5 * MIB):
        files = [client.open(f"/records-{record_size}") for client in clients]
        start = 16 * MIB - 2 * record_size - record_size // 2
        records = [generator.randbytes(record_size) for _ in range(6)]
        for index in generator.sample(range(6), 6):
            offset = start + index * record_size
            assert files[index % 2].pwrite(records[index], offset) == record_size
        assert files[2].pread(6 * record_size + 20, start - 10) == bytes(10) + b"".join(records)


def test_random_writes_and_truncates_match_a_model(cluster):
    generator = random.Random(2)
    files = [cluster.connect().open("/model") for _ in range(3)]
    model = bytearray()
    for _ in range(150):
        offset = generator.randrange(4 * MIB)
        model.extend(bytes(max(0, offset - len(model))))
        if generator.random() < 0.2:
            generator.choice(files).truncate(offset)
            del model[offset:]
        else:
            data = generator.randbytes(generator.choice([1, RECORD_SIZE, MIB + 1]))
            generator.choice(files).pwrite(data, offset)
            model[offset : offset + len(data)] = data
        start, length = generator.randrange(5 * MIB), generator.randrange(3 * MIB)
        assert generator.choice(files).pread(length, start) == model[start : start + length]
        assert generator.choice(files).get_size() == len(model)
    assert cluster.connect().open("/model", os.O_WRONLY | os.O_TRUNC).get_size() == 0


def test_invalid_arguments_write_nothing(cluster):
    client = cluster.connect()
    writer = client.open("/file", os.O_WRONLY | os.O_CREAT)
    reader = client.open("/file", os.O_RDONLY)
    for expected, *call in [
        (errno.EBADF, reader.pwrite, b"x", 0),
        (errno.EBADF, reader.truncate, 1),
        (errno.EBADF, writer.pread, 1, 0),
        (errno.EBADF, call_function, "ldfs_pwrite", None, b"x", 1, 0),
        (errno.EFBIG, writer.pwrite, b"xx", 2**64 - 1),
        (errno.EFBIG, writer.truncate, 2**63),
        (errno.EINVAL, reader.pread, 1, 2**63),
        (errno.EINVAL, call_function, "ldfs_pwrite", writer.handle, None, 1, 0),
        (errno.EINVAL, call_function, "ldfs_pwrite", writer.handle, b"x", 2**31 + 1, 0),
        (errno.EINVAL, client.open, "/file", os.O_WRONLY | os.O_PATH),
        (errno.EINVAL, client.open, "/file", os.O_RDONLY | os.O_TRUNC),
        (errno.EINVAL, client.set_timeout, 0),
        (errno.EEXIST, client.open, "/file", os.O_RDWR | os.O_CREAT | os.O_EXCL),
        (errno.ENOENT, client.open, "/missing", os.O_RDONLY),
        (errno.ENOENT, Client, cluster.directory / "missing.toml"),
    ]:
        assert get_error_number(*call) == expected, call
    assert "missing.toml" in get_last_error()
    assert writer.pwrite(b"", 100) == 0
    assert reader.get_size() == 0


def test_lists_report_a_result_for_each_range(cluster):
    client = cluster.connect()
    file = client.open("/list")
    data = random.Random(3).randbytes(1000 * 4_700)
    ranges = [(offset, 4_700) for offset in range(0, len(data), 4_700)]
    source = ctypes.create_string_buffer(data)
    writes = make_list(file, LDFS_WRITE, source, [(0, 1), *ranges])
    writes[0].operation = 0
    arguments = ("ldfs_run_list", client.handle, writes, c_size_t(len(writes)))
    assert get_error_number(call_function, *arguments) == errno.EINVAL
    assert "list[0]" in get_last_error()
    assert [entry.result for entry in writes] == [-errno.EINVAL] + [4_700] * 1000

    destination = ctypes.create_string_buffer(len(data) + 1)
    reads = make_list(file, LDFS_READ, destination, [*ranges, (len(data), 1)])
    request = submit_list(client, reads)
    wait_until(lambda: call_function("ldfs_is_complete", request), "the request is complete")
    assert call_function("ldfs_wait", request) == 0
    assert [entry.result for entry in reads] == [4_700] * 1000 + [0]
    assert destination.raw[:-1] == data


def test_threads_share_a_client_for_synchronous_and_asynchronous_calls(cluster):
    client = cluster.connect()
    file = client.open("/threads")
    data = random.Random(4).randbytes(2000 * 4_700)
    source = ctypes.create_string_buffer(data)

    def write_and_read(index):
        start = index * 4_700
        if index % 3 == 0:
            entries = make_list(file, LDFS_WRITE, source, [(start, 4_700)])
            call_function("ldfs_wait", submit_list(client, entries))
        else:
            file.pwrite(data[start : start + 4_700], start)
        return file.pread(4_700, start)

    with ThreadPoolExecutor(16) as executor:
        assert b"".join(executor.map(write_and_read, range(2000))) == data


def test_only_the_lease_and_asynchronous_calls_start_threads_and_they_block_signals(cluster):
    tasks = Path("/proc/self/task")
    initial_threads = set(tasks.iterdir())
    client = cluster.connect()
    client.open("/file").pwrite(b"x", 0)
    assert len(set(tasks.iterdir()) - initial_threads) == 1
    request = submit_list(client, (ListOperation * 0)())
    wait_until(lambda: call_function("ldfs_is_complete", request), "the request is complete")
    call_function("ldfs_wait", request)
    threads = set(tasks.iterdir()) - initial_threads
    assert len(threads) == 2
    for thread in threads:
        blocked_mask = int((thread / "status").read_text().split("SigBlk:")[1].split()[0], 16)
        assert all(blocked_mask >> (number - 1) & 1 for number in (signal.SIGINT, signal.SIGUSR1))


def test_inherited_handles_fail_in_a_child_and_keep_working_in_the_parent(cluster):
    client = cluster.connect()
    file = client.open("/fork")
    file.pwrite(b"parent", 0)
    if (pid := os.fork()) == 0:
        error_number = 0
        try:
            error_number = get_error_number(file.pwrite, b"x", 0)
            client.disconnect()
            Client(cluster.config_path).open("/fork").pwrite(b"child", 6)
        finally:
            os._exit(error_number)
    assert os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) == errno.EBADF
    assert file.pread(100, 0) == b"parentchild"


def test_directories_attributes_and_stripe_size(cluster):
    client = cluster.connect()
    call_function("ldfs_mkdir", client.handle, b"/run", 0o750)
    assert stat_path(client, b"/run").mode == stat.S_IFDIR | 0o750
    handle = c_void_p()
    flags = os.O_RDWR | os.O_CREAT
    call_function("ldfs_open_striped", client.handle, b"/a", flags, 0o644, 4096, byref(handle))
    with File(handle) as file:
        file.pwrite(b"x" * 2 * MIB, 5)
    client.rename("/a", "/run/file")
    call_function("ldfs_chmod", client.handle, b"/run/file", 0o600)
    attributes = stat_path(client, b"/run/file")
    assert (attributes.size, attributes.stripe_size) == (2 * MIB + 5, 4096)
    assert attributes.mode == stat.S_IFREG | 0o600

    expected_names = [b"%03d" % index for index in range(300)]
    for name in expected_names:
        call_function("ldfs_mkdir", client.handle, b"/run/" + name, 0o755)
    call_function("ldfs_opendir", client.handle, b"/run", byref(handle))
    entry, names = DirectoryEntry(), []
    while call_function("ldfs_readdir", handle, byref(entry)):
        names.append(entry.name)
    call_function("ldfs_closedir", handle)
    assert names == [*expected_names, b"file"]
    assert get_error_number(call_function, "ldfs_rmdir", client.handle, b"/run") == errno.ENOTEMPTY
    call_function("ldfs_rmdir", client.handle, b"/run/000")


def test_open_files_work_without_managers(cluster):
    writer = cluster.connect().open("/file")
    reader = cluster.connect().open("/file", os.O_RDONLY)
    cluster.kill("manager-0")
    writer.pwrite(b"x" * 5 * MIB, 1)
    writer.truncate(4 * MIB)
    assert reader.pread(8 * MIB, 0) == b"\0" + b"x" * (4 * MIB - 1)
    writer.close()


def test_write_over_an_unavailable_stripe_fails_and_changes_nothing_outside(start_cluster):
    cluster = start_cluster(servers=2, replicas=1)
    client = cluster.connect()
    file = client.open("/file")
    file.pwrite(b"o" * 6 * MIB, 0)
    cluster.kill("server-1")
    client.set_timeout(1000)
    assert get_error_number(file.pwrite, b"n" * 4 * MIB, MIB + 1) == errno.ETIMEDOUT
    assert all(part in get_last_error() for part in ('"/file"', str(MIB + 1), "server-1"))

    cluster.start("server-1")
    client.set_timeout(60_000)
    contents = file.pread(7 * MIB, 0)
    assert contents[: MIB + 1] + contents[5 * MIB + 1 :] == b"o" * 2 * MIB


def test_idle_client_overwrites_after_all_servers_restart(cluster):
    idle_file = cluster.connect().open("/file")
    idle_file.pwrite(b"first", 0)
    cluster.connect().open("/file").pwrite(b"other", 0)
    servers = cluster.get_node_names("server")
    cluster.kill(*servers)
    with ThreadPoolExecutor(1) as executor:
        write = executor.submit(idle_file.pwrite, b"final", 0)
        cluster.start(*servers)
        assert write.result() == 5
    assert idle_file.pread(5, 0) == b"final"
