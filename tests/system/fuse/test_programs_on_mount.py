"""Programs whose executable, libraries and working directory are on the mount that they use."""

import os
import re
import shutil
import subprocess

import pytest

from harness.mount import build_application
from harness.mount_scripts import run_script
from harness.mpi import LDFS_RUN, make_launcher
from harness.process import DEFAULT_TIMEOUT


@pytest.mark.sanitizer
def test_path_and_vectors_in_unread_pages_of_the_mount(mounts):
    source = """
        def map_bytes(name, data):
            descriptor = os.open(name, os.O_RDWR | os.O_CREAT)
            os.write(descriptor, data)
            arguments = [mmap.PROT_READ, mmap.MAP_PRIVATE, descriptor, ctypes.c_long(0)]
            return ctypes.c_long(libc.mmap(None, len(data), *arguments))

        os.chdir(sys.argv[1])
        libc.mmap.restype = ctypes.c_long
        line = ctypes.create_string_buffer(b"line")
        vectors = map_bytes("vectors", struct.pack("PN", ctypes.addressof(line), 4))
        path = map_bytes("path", b"log")
        open("log", "w").close()
        descriptor = libc.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
        assert libc.writev(descriptor, vectors, 1) == 4
    """
    run_script([], source, mounts[0])
    assert (mounts[1] / "log").read_bytes() == b"line"


def test_mpi_job_on_the_mount_checkpoints_and_restores(mounts):
    program = shutil.copy(build_application("mpiio_checkpoint"), mounts[0])
    for library in re.findall(r"=> (/\S+)", subprocess.check_output(["ldd", program], text=True)):
        shutil.copy(library, mounts[0])
    rank_command = ["env", f"LD_LIBRARY_PATH={mounts[0]}", program]
    for mode in ("contiguous", "collective"):
        output = subprocess.check_output(
            [*LDFS_RUN, *make_launcher("mpich", 8), *rank_command, mode, "checkpoint"],
            cwd=mounts[0],
            env={**os.environ, "PWD": str(mounts[0])},
            stdin=subprocess.DEVNULL,
            text=True,
            timeout=DEFAULT_TIMEOUT,
        )
        assert "wrong_bytes=0 " in output


def test_running_program_can_be_replaced_but_not_overwritten(mounts):
    program = mounts[0] / "cat"
    shutil.copy("/bin/cat", program)
    with subprocess.Popen([program], stdin=subprocess.PIPE) as process:
        with pytest.raises(OSError, match="Text file busy"):
            program.write_bytes(b"new")
        with pytest.raises(OSError, match="Text file busy"):
            os.truncate(program, 0)
        program.unlink()
        shutil.copy("/bin/true", program)
    assert process.returncode == 0
    with program.open("r+b"), pytest.raises(OSError, match="Text file busy"):
        subprocess.call([program])
    assert subprocess.call([program]) == 0
