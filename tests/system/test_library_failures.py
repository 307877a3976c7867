"""Each serial library and mode meets each failure. It gives the right bytes or an error."""

import contextlib
import errno
import itertools
import subprocess

import pytest

from harness.build import LIBRARY_DIRECTORY
from harness.mount import APPLICATION_DIRECTORY, build_application
from harness.mpi import LDFS_RUN
from harness.process import DEFAULT_TIMEOUT

# As in library_steps.py.
NEW_VALUES = b"n" * 2000
WRONG_RESULT_STATUS = 99


def list_commands():
    """Return the command of each case by its name."""
    commands = {}
    profiler = ["env", f"LD_PRELOAD={build_application('stdio_profiler.so')}"]
    for operation in ("read", "write"):
        for library in ("netcdf-buffered", "netcdf-share", "netcdf-diskless", "numpy"):
            name = f"{library}-{operation}"
            commands[name] = [*LDFS_RUN, APPLICATION_DIRECTORY / "library_steps.py", name]
        commands[f"profiled-numpy-{operation}"] = [*profiler, *commands[f"numpy-{operation}"]]
    for linkage in ("shared", "static_runtime", "flang"):
        program = build_application(f"fortran_steps_{linkage}")
        for operation in ("read", "write", "exist", "size"):
            commands[f"{linkage}-{operation}"] = [*LDFS_RUN, program, operation]
    return commands


def fill_cluster(cluster):
    """Write until each length fails in several stripes."""
    file = cluster.connect().open("/filler")
    offsets = itertools.count(step=1 << 20)
    for length in (1 << 20, 1 << 14, 1 << 8, 1 << 8):
        with pytest.raises(OSError, match=f"Errno {errno.ENOSPC}"):
            for offset in offsets:
                file.pwrite(bytes(length), offset)


def start_fault(cluster, mount, fault):
    if fault in ("server", "manager"):
        cluster.kill(*cluster.get_node_names(fault))
    elif fault == "full":
        fill_cluster(cluster)
    elif fault == "detached_mount":
        subprocess.run(["fusermount3", "-uz", mount.path], check=True)
        cluster.kill(*cluster.get_node_names())
    elif fault == "dead_mount":
        mount.process.kill()
        mount.process.wait()
    elif fault == "removed_mount":
        mount.kill()


def find_wrong_results(cluster, mount, commands, fault):
    with contextlib.ExitStack() as stack:
        processes = {}
        for name, command in commands.items():
            processes[name] = subprocess.Popen(
                [*command, name],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                cwd=mount.path,
                bufsize=0,
            )
            stack.callback(processes[name].kill)
            assert processes[name].stdout.readline(), name
        start_fault(cluster, mount, fault)
        if fault == "dead_mount":
            stack.callback(mount.kill)
        for process in processes.values():
            process.stdin.write(b"\n")
        statuses = {name: process.wait(DEFAULT_TIMEOUT) for name, process in processes.items()}
    assert any(statuses.values()) == (fault != "none"), statuses
    cluster.up()
    client = cluster.connect()
    return [
        name
        for name, status in statuses.items()
        if status == WRONG_RESULT_STATUS
        or (status == 0 and NEW_VALUES not in client.open(f"/{name}").pread(1 << 16, 0))
    ]


@pytest.mark.parametrize(
    "fault", ["none", "server", "manager", "full", "detached_mount", "dead_mount", "removed_mount"]
)
def test_library_hides_no_failure(start_cluster, start_mount, fault):
    commands = list_commands()
    cluster = start_cluster(servers=2, capacity="64MiB")
    mount = start_mount(cluster.config_path, "--timeout=4s")
    assert find_wrong_results(cluster, mount, commands, fault) == []


@pytest.mark.parametrize("library", ["libldfs_preload.so", "libldfs.so"])
def test_loaded_library_keeps_dlerror_and_small_stacks(library):
    command = ["env", f"LD_PRELOAD={LIBRARY_DIRECTORY / library}"]
    command.append(build_application("unrelated_calls"))
    subprocess.run(command, timeout=DEFAULT_TIMEOUT, check=True)
