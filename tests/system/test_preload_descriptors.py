"""Descriptors that are replaced, closed or mapped while the preload library uses them."""

import subprocess

import pytest

from harness.mount import build_application
from harness.mount_scripts import run_script
from harness.mpi import LDFS_RUN
from harness.process import DEFAULT_TIMEOUT


@pytest.mark.parametrize("mode", ["replace_in_long_write", "rotate"])
def test_write_stays_in_its_file_during_dup2(mounts, mode):
    command = [*LDFS_RUN, build_application("shared_descriptor"), mode, mounts[0]]
    subprocess.run(command, check=True, timeout=DEFAULT_TIMEOUT)


def test_lock_of_a_mapped_description_excludes_later_descriptions(mounts):
    source = """
        def set_lock(descriptor, lock_type, command=fcntl.F_OFD_SETLK):
            lock = struct.pack("hhqqi4x", lock_type, 0, 0, 0, 0)
            return get_error_number(fcntl.fcntl, descriptor, command, lock)

        libc.mmap.restype = ctypes.c_long
        # On one core, the kernel reuses the address of the closed description.
        os.sched_setaffinity(0, [libc.sched_getcpu()])
        for _ in range(10):
            reader = os.open(sys.argv[1], os.O_RDONLY | os.O_CREAT)
            assert not set_lock(reader, fcntl.F_RDLCK, fcntl.F_OFD_SETLKW)
            address = libc.mmap(None, 1, mmap.PROT_READ, mmap.MAP_SHARED, reader, ctypes.c_long(0))
            os.close(reader)
            local, remote = (os.open(path, os.O_RDWR) for path in sys.argv[1:])
            assert set_lock(local, fcntl.F_WRLCK) == errno.EAGAIN
            assert libc.munmap(ctypes.c_long(address), 1) == 0
            assert not set_lock(local, fcntl.F_WRLCK, fcntl.F_OFD_SETLKW)
            assert set_lock(remote, fcntl.F_WRLCK) == errno.EAGAIN
            assert not set_lock(local, fcntl.F_UNLCK)
            assert not set_lock(remote, fcntl.F_WRLCK, fcntl.F_OFD_SETLKW)
            os.close(local)
            os.close(remote)
    """
    run_script(LDFS_RUN, source, *(mount / "file" for mount in mounts))


def test_long_write_past_the_largest_size_changes_nothing(mounts):
    source = """
        descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
        offset = (1 << 63) - (11 << 20)
        assert get_error_number(os.pwrite, descriptor, bytes(12 << 20), offset) == errno.EFBIG
    """
    run_script(LDFS_RUN, source, mounts[0] / "file")
    assert (mounts[1] / "file").stat().st_size == 0
