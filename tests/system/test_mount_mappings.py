"""mmap and executing files on a mount, and the calls that could see their pages."""

import contextlib
import errno
import mmap
import os
import random
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.mount import HAS_SHARED_MAPPINGS

DATA = random.Random(1).randbytes(300_000)


def expect_refusal_if_unsupported(access):
    """Return a context that expects ENODEV if the kernel has no mappings with `access`."""
    if HAS_SHARED_MAPPINGS or access == mmap.ACCESS_COPY:
        return contextlib.nullcontext()
    return pytest.raises(OSError, match=os.strerror(errno.ENODEV))


def read_through_pipe(descriptor, call_name):
    """Return the first three bytes, or None if the call is refused."""
    read_end, write_end = os.pipe()
    try:
        if call_name == "sendfile":
            os.sendfile(write_end, descriptor, 0, 3)
        else:
            os.splice(descriptor, write_end, 3, offset_src=0)
        return os.read(read_end, 3)
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
        return None
    finally:
        os.close(read_end)
        os.close(write_end)


@pytest.mark.parametrize("access", [mmap.ACCESS_READ, mmap.ACCESS_COPY], ids=["shared", "private"])
def test_new_mapping_and_other_calls_return_current_data(mounts, descriptors, access):
    local, remote = descriptors
    for contents in (b"one", b"two", b"end"):
        os.pwrite(remote, contents + DATA, 0)
        os.lseek(local, 0, os.SEEK_END)
        for call_name in ("sendfile", "splice"):
            assert read_through_pipe(local, call_name) in {contents, None}
        with expect_refusal_if_unsupported(access), mmap.mmap(local, 0, access=access) as mapping:
            assert mapping[:] == contents + DATA
            os.pwrite(remote, b"new", 0)
            assert os.pread(local, 3, 0) == b"new"
            with (mounts[0] / "copy").open("w+b") as copy:
                os.copy_file_range(local, copy.fileno(), 3, 0, 0)
                assert copy.read() == b"new"
            with mmap.mmap(local, 0, access=access) as second_mapping:
                assert second_mapping[:3] == b"new"


@pytest.mark.parametrize("call_name", ["sendfile", "splice"])
def test_call_leaves_no_pages(descriptors, call_name):
    local, remote = descriptors
    os.pwrite(local, b"old", 0)
    assert read_through_pipe(local, call_name) in {b"old", None}
    os.pwrite(remote, b"new", 0)
    assert read_through_pipe(local, call_name) in {b"new", None}


@pytest.mark.sanitizer
@pytest.mark.skipif(os.geteuid() != 0, reason="fanotify permission events need root")
@pytest.mark.parametrize("call_name", ["sendfile", "splice"])
def test_call_never_returns_pages_of_a_live_mapping(mounts, call_name):
    access = mmap.ACCESS_READ if HAS_SHARED_MAPPINGS else mmap.ACCESS_COPY

    def overwrite_and_check(index):
        # Each open follows a last close, after which the mount stops watching the file.
        for _ in range(10):
            with (
                (mounts[1] / str(index)).open("w+b") as remote,
                (mounts[0] / str(index)).open("rb") as local,
            ):
                os.pwrite(remote.fileno(), b"old", 0)
                assert os.pread(local.fileno(), 3, 0) == b"old"
                with mmap.mmap(local.fileno(), 0, access=access) as mapping:
                    for contents in (b"one", b"two", b"end"):
                        assert mapping[:3] != contents
                        os.pwrite(remote.fileno(), contents, 0)
                        assert read_through_pipe(local.fileno(), call_name) in {contents, None}

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(overwrite_and_check, range(4)))


def test_private_changes_survive_other_calls_and_stay_private(cluster, mounts, descriptors):
    local, remote = descriptors
    os.write(remote, DATA)
    with mmap.mmap(local, 0, access=mmap.ACCESS_COPY) as mapping:
        mapping[:3] = b"own"
        assert (mounts[0] / "file").read_bytes() == DATA
        # This lookup gets no size from the servers.
        cluster.pause(*cluster.get_node_names("server"))
        assert os.access(mounts[0] / "file", os.F_OK)
        cluster.resume(*cluster.get_node_names("server"))
        assert mapping[:] == b"own" + DATA[3:]


def test_shared_mappings_of_two_nodes_write_only_their_changes(descriptors):
    os.write(descriptors[0], DATA)
    expected = bytearray(DATA)
    with (
        expect_refusal_if_unsupported(mmap.ACCESS_WRITE),
        mmap.mmap(descriptors[0], 0) as first,
        mmap.mmap(descriptors[1], 0) as second,
    ):
        for index, offset in enumerate(range(0, len(DATA), 1000)):
            record = bytes([index % 256]) * 900
            (first, second)[index % 2][offset : offset + 900] = record
            expected[offset : offset + 900] = record
        first.flush()
        os.pwrite(descriptors[1], b"later", 0)
        expected[:5] = b"later"
        first[10:20] = expected[10:20] = DATA[10:20]
    assert os.pread(descriptors[0], len(DATA) + 1, 0) == expected


def test_program_runs_from_mount(mounts):
    for name, exit_status in (("false", 1), ("true", 0)):
        shutil.copy(f"/bin/{name}", mounts[1] / "program")
        processes = [subprocess.Popen([mounts[0] / "program"]) for _ in range(16)]
        assert {process.wait() for process in processes} == {exit_status}


def test_program_needs_execute_permission_of_its_caller(cluster, start_mount, tmp_path):
    config_path = tmp_path / "user.toml"
    cluster.run("credential", "issue", "--uid", 1000, "--gid", 1000, "--output", config_path)
    path = start_mount(config_path).path / "program"
    shutil.copy("/bin/true", path)
    assert subprocess.call([path]) == 0
    path.chmod(0o655)
    with pytest.raises(PermissionError):
        subprocess.call([path])


def test_preload_library_has_read_only_shared_mappings_on_every_kernel(cluster, descriptors):
    local, remote = descriptors
    os.write(remote, b"data")
    source = f"import mmap, os; os.write(1, mmap.mmap({local}, 0, access=mmap.ACCESS_READ)[:])"
    assert cluster.run("run", "--", sys.executable, "-c", source, pass_fds=[local]).stdout == "data"


def test_preload_library_refreshes_size_and_pages(cluster, mounts):
    source = """if True:
        import contextlib, ctypes, mmap, os, sys
        local, remote = (os.open(f"{mount}/file", os.O_RDWR | os.O_CREAT) for mount in sys.argv[1:])
        os.pwrite(remote, b"old", 0)
        # Unlike the mmap module, this calls no fstat.
        map_file = ctypes.CDLL(None).mmap
        map_file.restype = ctypes.c_char_p
        data = map_file(None, 3, mmap.PROT_READ, mmap.MAP_PRIVATE, local, ctypes.c_long(0))
        assert data == b"old"
        os.pwrite(remote, b"new", 0)
        with contextlib.suppress(OSError):
            os.sendfile(1, local, 0, 3)
    """
    assert cluster.run("run", "--", sys.executable, "-c", source, *mounts).stdout in {"", "new"}
