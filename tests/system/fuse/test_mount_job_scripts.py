"""Mounts and commands that inherit the descriptors, limits and signals of a job script."""

import os
import resource
import signal
import subprocess

import pytest

from harness.build import LDFS_PROGRAM, LIBRARY_DIRECTORY
from harness.mount import is_mounted
from harness.mount_scripts import run_script, start_script
from harness.mpi import LDFS_RUN
from harness.process import DEFAULT_TIMEOUT, run_ldfs

MIB = 1 << 20
WITHOUT_CORE_DUMP = ("prlimit", "--core=0")
# pthread_create() fails as at RLIMIT_NPROC, while the file MARKER_PATH exists, after SPARE_COUNT
# more threads.
TASK_LIMIT_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <unistd.h>

int pthread_create(void* thread, void* attributes, void* function, void* argument) {
  static int count;
  if (access(getenv("MARKER_PATH"), F_OK) == 0 && count++ >= atoi(getenv("SPARE_COUNT")))
    return EAGAIN;
  int (*next)(void*, void*, void*, void*) = dlsym(RTLD_NEXT, "pthread_create");
  return next(thread, attributes, function, argument);
}
"""


@pytest.fixture
def mount_point(tmp_path):
    path = tmp_path / "detached"
    path.mkdir()
    yield path
    if is_mounted(path):
        subprocess.run(["fusermount3", "-uz", path], check=True)


def test_detached_mount_closes_an_inherited_pipe(cluster, mount_point):
    read_end, write_end = os.pipe2(os.O_NONBLOCK)
    with os.fdopen(read_end, "rb", buffering=0) as pipe:
        try:
            cluster.run("mount", mount_point, pass_fds=[write_end])
        finally:
            os.close(write_end)
        assert pipe.read() == b""
    (mount_point / "file").write_bytes(b"data")


def test_mount_that_inherits_the_preload_library_serves_calls(cluster, start_mount):
    prefix = [*WITHOUT_CORE_DUMP, "env", f"LD_PRELOAD={LIBRARY_DIRECTORY}/libldfs_preload.so"]
    source = """
        descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
        assert os.write(descriptor, b"da") == os.pwrite(descriptor, b"ta", 2) == 2
        assert mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)[:] == os.pread(descriptor, 9, 0)
    """
    path = start_mount(cluster.config_path, prefix=prefix).path / "file"
    run_script(LDFS_RUN, source, path)
    assert path.read_bytes() == b"data"


def test_mount_survives_its_file_size_limit(cluster, start_mount):
    limit = [*WITHOUT_CORE_DUMP, f"--fsize={100 * MIB}"]
    path = start_mount(cluster.config_path, prefix=limit).path / "file"
    source = "os.pwrite(os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT), b'data', 0)"
    run_script([*limit, *LDFS_RUN], source, path)
    assert path.read_bytes() == b"data"


def test_mount_under_nohup_survives_the_signals_of_a_job(cluster, start_mount):
    mount = start_mount(cluster.config_path, prefix=[*WITHOUT_CORE_DUMP, "nohup"])
    (mount.path / "first").touch()
    for name in ("SIGHUP", "SIGUSR1", "SIGUSR2", "SIGXCPU", "SIGPIPE"):
        mount.process.send_signal(signal.Signals[name])
        (mount.path / name).write_bytes(b"data")
        assert is_mounted(mount.path)


def test_mount_serves_calls_at_the_task_limit(cluster, start_mount, make_mock_prefix, tmp_path):
    marker_path = tmp_path / "marker"
    prefix = [*make_mock_prefix(TASK_LIMIT_SOURCE), f"MARKER_PATH={marker_path}", "SPARE_COUNT=0"]
    mount = start_mount(cluster.config_path, prefix=[*WITHOUT_CORE_DUMP, *prefix])
    mount.path.stat()
    marker_path.touch()
    source = """
        def write_file(name):
            descriptor = os.open(f"{sys.argv[1]}/{name}", os.O_RDWR | os.O_CREAT)
            os.write(descriptor, b"old")
            mapping = mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)
            assert mapping[:] == b"old"
            os.pwrite(descriptor, b"new", 0)
            assert mapping[:] == b"new"

        from concurrent.futures import ThreadPoolExecutor
        list(ThreadPoolExecutor(8).map(write_file, range(8)))
    """
    run_script(LDFS_RUN, source, mount.path)


def test_mount_that_cannot_start_its_threads_reports_that(cluster, mount_point, make_mock_prefix):
    prefix = [*make_mock_prefix(TASK_LIMIT_SOURCE), "MARKER_PATH=/", "SPARE_COUNT=10"]
    command = [LDFS_PROGRAM, "mount", "--io-threads=0", f"--config={cluster.config_path}"]
    result = subprocess.run(
        [*WITHOUT_CORE_DUMP, *prefix, *command, mount_point],
        capture_output=True,
        text=True,
        timeout=DEFAULT_TIMEOUT,
        check=False,
    )
    assert result.returncode == 1
    assert "ulimit -u" in result.stderr
    assert not is_mounted(mount_point)


def test_crashed_mount_ends_during_a_call_of_its_own_thread(cluster, start_mount, make_mock_prefix):
    # The process aborts once it has read the first request of its probe.
    source = """
        #define _GNU_SOURCE
        #include <linux/fuse.h>
        #include <signal.h>
        #include <stdlib.h>
        #include <sys/syscall.h>
        #include <unistd.h>

        ssize_t read(int descriptor, void* buffer, size_t length) {
          const ssize_t count = syscall(SYS_read, descriptor, buffer, length);
          const struct fuse_in_header* header = buffer;
          if (count >= (ssize_t)sizeof(*header) && header->len == count &&
              header->opcode == FUSE_GETATTR &&
              syscall(SYS_tgkill, getpid(), header->pid, 0) == 0) {
            abort();
          }
          return count;
        }
    """
    mount = start_mount(cluster.config_path, prefix=[*WITHOUT_CORE_DUMP, *make_mock_prefix(source)])
    try:
        with start_script([], "wait_for_test(); os.listdir(sys.argv[1])", mount.path) as script:
            script.resume()
            assert mount.process.wait(DEFAULT_TIMEOUT) == -signal.SIGABRT
            assert script.wait(DEFAULT_TIMEOUT) == 1
    finally:
        subprocess.run(["umount", "--force", "--lazy", mount.path], check=False)


def test_run_keeps_the_descriptor_limit():
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    command = ["prlimit", f"--nofile=100:{hard_limit}", *LDFS_RUN, "sh", "-c", "ulimit -Sn"]
    assert subprocess.check_output(command) == b"100\n"


def test_commands_ignore_the_openssl_configuration(cluster, tmp_path):
    path = tmp_path / "openssl.cnf"
    path.write_text(
        "openssl_conf = settings\n[settings]\nalg_section = algorithms\n"
        "[algorithms]\ndefault_properties = fips=yes\n"
    )
    environment = {**os.environ, "OPENSSL_CONF": str(path)}
    run_ldfs(f"--config={cluster.config_path}", "ls", "/", env=environment)
