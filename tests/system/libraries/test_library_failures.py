"""Each library and mode meets each failure. It gives the right bytes or an error."""

import contextlib
import errno
import itertools
import os
import re
import shutil
import signal
import socket
import subprocess
import sysconfig
import tempfile
import tomllib
from pathlib import Path

import pytest

from harness.build import LIBRARY_DIRECTORY
from harness.cluster import set_config_value
from harness.mount import APPLICATION_DIRECTORY, Mount, build_application
from harness.mpi import ALLOW_WITHOUT_PRELOAD, LDFS_RUN, make_launcher
from harness.process import DEFAULT_TIMEOUT, wait_until

# As in library_steps.py.
NEW_VALUES = b"n" * 2000
WRONG_RESULT_STATUS = 99


OPERATIONS = ("read", "write")
STEPS_COMMAND = [*LDFS_RUN, APPLICATION_DIRECTORY / "library_steps.py"]

# These return the command of each case by its name.


def copy_netcdf_with_unknown_version(directory):
    """The preload library does not replace the buffer of the resulting library."""
    path = Path("/usr/lib", sysconfig.get_config_var("MULTIARCH"), "libnetcdf.so")
    contents, count = re.subn(rb"4(\.\d+\.\d+ of )", rb"9\1", path.read_bytes())
    assert count > 0
    (directory / path.name).write_bytes(contents)
    return directory / path.name


def list_python_commands(directory):
    netcdf_modes = [f"netcdf-{mode}" for mode in ("buffered", "share", "diskless", "hdf5")]
    unknown_netcdf = copy_netcdf_with_unknown_version(directory)
    variants = {
        "default": ([], [*netcdf_modes, "numpy", "npy", "stdio", "python"]),
        "profiled": ([f"LD_PRELOAD={build_application('stdio_profiler.so')}"], ["numpy"]),
        "unknown": ([f"NETCDF_LIBRARY={unknown_netcdf}"], ["netcdf-buffered"]),
        "limited": (["REACHES_DESCRIPTOR_LIMIT=1"], ["netcdf-share"]),
    }
    return {
        f"{variant}-{case}": ["env", *variables, *STEPS_COMMAND, case]
        for variant, (variables, libraries) in variants.items()
        for case in map("-".join, itertools.product(libraries, OPERATIONS))
    }


def list_fortran_commands(_directory, linkages=("shared", "static_runtime", "flang")):
    cases = [*itertools.product(OPERATIONS, ("stream", "direct", "sequential", "formatted"))]
    cases += [("exist", "stream"), ("size", "stream")]
    commands = {}
    for linkage in linkages:
        program = build_application(f"fortran_steps_{linkage}")
        commands |= {"-".join([linkage, *case]): [*LDFS_RUN, program, *case] for case in cases}
    return commands


def list_static_fortran_commands(directory):
    return list_fortran_commands(directory, ("static", "static_flang"))


def list_parallel_commands(_directory):
    interfaces = {
        "mpich": ["independent", "nonblocking", "shared", "ordered", "split", "hdf5"],
        "openmpi": [
            "collective",
            "hdf5-collective",
            "pnetcdf",
            "pnetcdf-nonblocking",
            "netcdf4",
            "netcdf4-collective",
        ],
    }
    commands = {}
    for mpi, names in interfaces.items():
        command = [*make_launcher(mpi, 2), *LDFS_RUN, build_application("parallel_steps", mpi)]
        for case in itertools.product(names, OPERATIONS):
            commands["-".join(case)] = [*command, *case]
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
    elif fault == "paused_servers":
        cluster.pause(*cluster.get_node_names("server"))
    elif fault == "all_nodes":
        cluster.kill(*cluster.get_node_names())
    elif fault == "full":
        fill_cluster(cluster)
    elif fault == "detached_mount":
        subprocess.run(["fusermount3", "-uz", mount.path], check=True)
        cluster.kill(*cluster.get_node_names())
    elif fault == "dead_mount":
        mount.process.kill()
        mount.process.wait()
    elif fault in ("removed_mount", "remount"):
        mount.kill()


def run_steps(cluster, mount, commands, fault):
    """Return the exit status of each case by its name."""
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
            stack.callback(processes[name].terminate)
        for name, process in processes.items():
            assert process.stdout.readline(), name
        if callable(fault):
            fault()
        else:
            start_fault(cluster, mount, fault)
        if fault == "dead_mount":
            stack.callback(mount.kill)
        elif fault == "remount":
            mount.path.rmdir()
            stack.callback(Mount(cluster.config_path, mount.path).unmount)
        for process in processes.values():
            process.stdin.write(b"\n")
        return {name: process.wait(DEFAULT_TIMEOUT) for name, process in processes.items()}


def find_wrong_results(cluster, mount, commands, fault):
    statuses = run_steps(cluster, mount, commands, fault)
    assert any(statuses.values()) == (fault != "none"), statuses
    cluster.up()
    client = cluster.connect()
    return [
        name
        for name, status in statuses.items()
        if status == WRONG_RESULT_STATUS
        or (status == 0 and NEW_VALUES not in client.open(f"/{name}").pread(1 << 16, 0))
    ]


LIVE_MOUNT_FAULTS = ("none", "server", "manager", "full", "detached_mount")
DEAD_MOUNT_FAULTS = ("dead_mount", "removed_mount", "remount")
# Only a live mount guards a static program; see test_unguarded_library_hides_no_failure.
LIBRARY_GROUPS = {
    "python": (list_python_commands, LIVE_MOUNT_FAULTS + DEAD_MOUNT_FAULTS),
    "fortran": (list_fortran_commands, LIVE_MOUNT_FAULTS + DEAD_MOUNT_FAULTS),
    "parallel": (list_parallel_commands, LIVE_MOUNT_FAULTS + DEAD_MOUNT_FAULTS),
    "static_fortran": (list_static_fortran_commands, LIVE_MOUNT_FAULTS),
}


@pytest.mark.parametrize(
    ("list_commands", "fault"),
    [
        pytest.param(list_commands, fault, id=f"{name}-{fault}")
        for name, (list_commands, faults) in LIBRARY_GROUPS.items()
        for fault in faults
    ],
)
def test_library_hides_no_failure(start_cluster, start_mount, tmp_path, list_commands, fault):
    commands = list_commands(tmp_path)
    cluster = start_cluster(servers=2, capacity="64MiB")
    mount = start_mount(cluster.config_path, "--timeout=4s")
    assert find_wrong_results(cluster, mount, commands, fault) == []


@pytest.mark.parametrize("fault", ["none", "server", "manager"])
def test_static_fortran_inquire_hides_no_failure(cluster, start_mount, fault):
    """Only INQUIRE runs, so no other failure can satisfy the assertion in find_wrong_results()."""
    command = [*LDFS_RUN, build_application("fortran_steps_static")]
    commands = {operation: [*command, operation, "stream"] for operation in ("exist", "size")}
    mount = start_mount(cluster.config_path, "--timeout=4s")
    assert find_wrong_results(cluster, mount, commands, fault) == []


def build_static_c_program(directory):
    """It exits with 0 if its last call fails: a read of the file "read", or else a lookup."""
    source = b"""#include <fcntl.h>
        #include <unistd.h>
        int main(int count, char** arguments) {
          char byte;
          const int file = open(arguments[1], O_CREAT | O_RDWR, 0600);
          return write(file, "x", 1) < 0 || access("absent", 0) == 0 || write(1, "\\n", 1) < 0 ||
                 read(0, &byte, 1) < 0 ||
                 (*arguments[1] == 'r' ? pread(file, &byte, 1, 0) : access("absent", 0)) >= 0;
        }"""
    program = directory / "program"
    subprocess.run(["cc", "-static", "-xc", "-o", program, "-"], input=source, check=True)
    return program


@pytest.mark.parametrize("is_on_other_mount", [False, True])
def test_failed_call_returns_to_a_static_c_program_on_the_mount(
    cluster, start_mount, is_on_other_mount
):
    mount = start_mount(cluster.config_path, "--timeout=4s")
    program_mount = start_mount(cluster.config_path, "--timeout=4s") if is_on_other_mount else mount
    program = shutil.copy(build_static_c_program(cluster.directory), program_mount.path)
    commands = {name: [*LDFS_RUN, program] for name in ("lookup", "read")}
    assert run_steps(cluster, mount, commands, "all_nodes") == {"lookup": 0, "read": 0}


@pytest.mark.parametrize("is_on_other_mount", [False, True])
def test_failed_lookup_ends_a_static_fortran_program_on_the_mount(
    cluster, start_mount, is_on_other_mount
):
    """gfortran would report an absent file, and flang would delete it."""
    mount = start_mount(cluster.config_path, "--timeout=4s")
    program_mount = start_mount(cluster.config_path, "--timeout=4s") if is_on_other_mount else mount
    commands = {}
    for linkage, operation in (("static", "exist"), ("static_flang", "open")):
        program = shutil.copy(build_application(f"fortran_steps_{linkage}"), program_mount.path)
        commands[operation] = [*LDFS_RUN, program, operation, "stream"]
    statuses = run_steps(cluster, mount, commands, "manager")
    assert statuses == dict.fromkeys(commands, -signal.SIGBUS)


def test_failed_open_or_create_ends_a_static_flang_program(cluster, start_mount):
    """The lookups succeed. With a file size limit, the mount's open needs the servers."""
    mount = start_mount(cluster.config_path, "--timeout=4s")
    command = ["prlimit", "--fsize=1000000000", *LDFS_RUN]
    command.append(build_application("fortran_steps_static_flang"))
    commands = {operation: [*command, operation, "stream"] for operation in ("append", "create")}
    assert run_steps(cluster, mount, commands, "server") == dict.fromkeys(commands, -signal.SIGBUS)


def test_failed_truncate_ends_a_static_flang_program(cluster, start_mount):
    """Without servers, the lookups succeed."""
    mount = start_mount(cluster.config_path, "--timeout=4s")
    command = [*LDFS_RUN, build_application("fortran_steps_static_flang"), "replace", "stream"]
    assert run_steps(cluster, mount, {"control": command}, "none") == {"control": 0}
    assert run_steps(cluster, mount, {"file": command}, "server") == {"file": -signal.SIGBUS}


@pytest.mark.parametrize(("name", "fault"), [("readlink", "manager"), ("unlink", "paused_servers")])
def test_failed_call_on_a_link_ends_a_static_fortran_program(
    cluster, start_mount, tmp_path, name, fault
):
    """No lookup fails first: readlinkat() needs none, and only the unlink waits for the servers."""
    source = b"""#include <fcntl.h>
        #include <unistd.h>
        const char marker[] = "fatal Fortran runtime error";
        int main(int count, char** arguments) {
          char byte;
          if (symlink("target", arguments[1]) < 0) return 1;
          const int link = open(arguments[1], O_PATH | O_NOFOLLOW);
          return write(1, "\\n", 1) < 0 || read(0, &byte, 1) < 0 ||
                 (*arguments[1] == 'r' ? readlinkat(link, "", &byte, 1) : unlink(arguments[1])) < 0;
        }"""
    compiler = ["cc", "-D_GNU_SOURCE", "-static", "-xc", "-o", tmp_path / "program", "-"]
    subprocess.run(compiler, input=source, check=True)
    cluster.terminate("manager-0")
    set_config_value(cluster.directory / "manager-0/manager.toml", "failure_timeout", "20s")
    cluster.start("manager-0")
    cluster.wait_until_health()
    mount = start_mount(cluster.config_path, "--timeout=3s")
    statuses = run_steps(cluster, mount, {name: [*LDFS_RUN, tmp_path / "program"]}, fault)
    cluster.resume(*cluster.get_node_names("server"))
    assert statuses == {name: -signal.SIGBUS}


def test_overwritten_static_program_is_examined_again(cluster, start_mount, tmp_path):
    mount = start_mount(cluster.config_path, "--timeout=4s")
    program = build_static_c_program(tmp_path)
    assert run_steps(cluster, mount, {"read": [*LDFS_RUN, program]}, "server") == {"read": 0}
    cluster.up()
    cluster.wait_until_health()
    shutil.copy(build_application("fortran_steps_static_flang"), program)
    commands = {"file": [*LDFS_RUN, program, "open", "stream"]}
    assert run_steps(cluster, mount, commands, "manager") == {"file": -signal.SIGBUS}


@pytest.mark.parametrize(
    "kind",
    [
        "program",
        "library",
        pytest.param(
            "library_with_ftruncate",
            marks=pytest.mark.xfail(
                reason="N202: the guard reads the library", strict=True, raises=AssertionError
            ),
        ),
    ],
)
def test_failed_call_returns_to_dynamic_c_code_on_the_mount(cluster, start_mount, tmp_path, kind):
    source = b"""#include <fcntl.h>
        #include <sys/stat.h>
        #include <unistd.h>
        const char constants[8 << 20] = {1};
        int main(int count, char** arguments) {
          char byte, *name = arguments[1];
          const int file = open(name, O_CREAT | O_RDWR, 0600);
          return file < 0 || write(1, "\\n", 1) < 0 || read(0, &byte, 1) < 0 ||
                 (*name == 'o'   ? open(name, O_RDONLY)
                  : *name == 'l' ? lstat(name, &(struct stat){0})
                  : *name == 's' ? lseek(file, 0, SEEK_END)
                                 : write(file, &byte, 1)) >= 0;
        }"""
    if kind == "library_with_ftruncate":
        source += b"int clear_file(int file) { return ftruncate(file, 0); }"
    is_library = kind != "program"
    compiler = ["cc", "-fPIC", "-shared" if is_library else "-pie", "-o", tmp_path / "code"]
    subprocess.run([*compiler, "-xc", "-"], input=source, check=True)
    mount = start_mount(cluster.config_path, "--timeout=4s")
    commands = {}
    for name in ("open", "lstat", "seek", "write"):
        program = shutil.copy(tmp_path / "code", mount.path / f"{name}_code")
        if is_library:
            subprocess.run(["cc", "-o", tmp_path / name, program], check=True)
            program = tmp_path / name
        commands[name] = [*LDFS_RUN, program]
    assert run_steps(cluster, mount, commands, "all_nodes") == dict.fromkeys(commands, 0)


def test_revoked_credential_does_not_pass_for_an_absent_file(cluster, start_mount, tmp_path):
    config_path = tmp_path / "revoked.toml"
    cluster.run("credential", "issue", "--role=node", "--output", config_path)
    mount = start_mount(config_path)

    def revoke_credential():
        credential = tomllib.loads(config_path.read_text())["credential"]
        cluster.run("credential", "revoke", credential["id"])
        wait_until(lambda: not os.access(mount.path / "shared", os.F_OK), "the mount is refused")

    expected = {"shared": 1, "flang": 1, "static": -signal.SIGBUS}
    commands = {
        linkage: [*LDFS_RUN, build_application(f"fortran_steps_{linkage}"), "exist", "stream"]
        for linkage in expected
    }
    assert run_steps(cluster, mount, commands, revoke_credential) == expected
    with pytest.raises(PermissionError):
        (mount.path / "shared").stat()


@pytest.mark.parametrize("options", [[], ["-static"]], ids=["shared", "static"])
def test_missing_permission_returns_to_a_fortran_program(mounts, tmp_path, options):
    source = b"""interface
          subroutine setuid(uid) bind(c)
            integer, value :: uid
          end
        end interface
        character(200) message
        call setuid(65534)
        open(10, file='public', action='read')
        open(11, file='private', action='read', iostat=istatus, iomsg=message)
        if (istatus == 0 .or. index(message, 'Permission denied') == 0) stop 2
        end"""
    compiler = ["gfortran", "-ffree-form", *options, "-o", tmp_path / "program", "-xf95", "-"]
    subprocess.run(compiler, input=source, check=True)
    for name, mode in (("public", 0o644), ("private", 0o600)):
        (mounts[0] / name).touch()
        (mounts[0] / name).chmod(mode)
    command = [*LDFS_RUN, tmp_path / "program"]
    assert subprocess.call(command, cwd=mounts[0], timeout=DEFAULT_TIMEOUT) == 0


def test_failed_lookup_ends_a_dynamic_fortran_program_on_the_mount(cluster, start_mount):
    mount = start_mount(cluster.config_path, "--timeout=4s")
    program_mount = start_mount(cluster.config_path)
    commands = {}
    for linkage, operation in (("static_runtime", "exist"), ("flang", "open")):
        program = shutil.copy(build_application(f"fortran_steps_{linkage}"), program_mount.path)
        commands[operation] = [*LDFS_RUN, program, operation, "stream"]
    assert run_steps(cluster, mount, commands, "removed_mount") == dict.fromkeys(commands, 1)


@pytest.mark.parametrize("options", [[], ["-static-libasan"]], ids=["shared", "static"])
def test_failed_open_returns_to_a_program_with_address_sanitizer(tmp_path, options):
    source = b"""#include <errno.h>
        #include <fcntl.h>
        int main(void) { return open("fifo", O_WRONLY | O_NONBLOCK) >= 0 || errno != ENXIO; }"""
    compiler = ["cc", "-fsanitize=address", *options, "-o", tmp_path / "program"]
    subprocess.run([*compiler, "-xc", "-"], input=source, check=True)
    os.mkfifo(tmp_path / "fifo")
    command = ["env", "ASAN_OPTIONS=detect_leaks=0", *LDFS_RUN, tmp_path / "program"]
    subprocess.run(command, cwd=tmp_path, timeout=DEFAULT_TIMEOUT, check=True)


def test_failed_open_or_unlink_ends_a_flang_program(cluster, start_mount):
    """It would delete the file after a failed OPEN, and report a failed deletion as success."""
    command = [*LDFS_RUN, build_application("fortran_steps_flang")]
    commands = {operation: [*command, operation, "stream"] for operation in ("open", "delete")}
    mount = start_mount(cluster.config_path, "--timeout=4s")
    assert run_steps(cluster, mount, commands, "removed_mount") == {"open": 1, "delete": 1}


def test_failed_write_of_pnetcdf_aborts_the_job(cluster, start_mount):
    """The program ignores the write's result, and would exit with 2 after its close."""
    command = [*make_launcher("openmpi", 2), *LDFS_RUN]
    command += [build_application("parallel_steps", "openmpi"), "pnetcdf", "write"]
    mount = start_mount(cluster.config_path, "--timeout=4s")
    assert run_steps(cluster, mount, {"file": command}, "removed_mount") == {"file": 1}


def list_unguarded_commands(case):
    netcdf_case = "netcdf-share-write"
    open_mpi = [*make_launcher("openmpi", 2), build_application("parallel_steps", "openmpi")]
    deep_binding = ["env", f"NETCDF_DLOPEN_MODE={os.RTLD_DEEPBIND}"]
    commands = {
        "open_mpi": [*ALLOW_WITHOUT_PRELOAD, *open_mpi, "independent", "read"],
        "netcdf": [STEPS_COMMAND[-1], netcdf_case],
        "deep_binding": [*deep_binding, *STEPS_COMMAND, netcdf_case],
        "static_fortran": [*LDFS_RUN, build_application("fortran_steps_static"), "exist", "stream"],
    }
    return {case: commands[case], "guarded": [*STEPS_COMMAND, netcdf_case]}


@pytest.mark.xfail(reason="K11, K12: no guard sees the calls", strict=True, raises=AssertionError)
@pytest.mark.parametrize(
    ("case", "fault"),
    [
        ("open_mpi", "dead_mount"),
        ("netcdf", "full"),
        ("deep_binding", "full"),
        ("static_fortran", "dead_mount"),
    ],
)
def test_unguarded_library_hides_no_failure(start_cluster, start_mount, case, fault):
    cluster = start_cluster(servers=2, capacity="64MiB")
    mount = start_mount(cluster.config_path, "--timeout=4s")
    assert find_wrong_results(cluster, mount, list_unguarded_commands(case), fault) == []


GAP_WRITERS = {
    "python": """if True:
        with open(sys.argv[1], "r+b") as file:
            file.peek()
            for offset in (0, 8):
                file.seek(os.path.getsize(sys.argv[1]) - 12 + offset)
                file.write(b"xxxx")
            input("\\n")""",
    "netcdf": """if True:
        dataset = Dataset(sys.argv[1], creates=False)
        for index in (0, 2):
            dataset.transfer_values("nc_put_vara_int", 0, [range(index, index + 1)], b"xxxx")
        input("\\n")
        call_netcdf("nc_close", dataset.id)""",
}
REWRITES_GAP = pytest.mark.xfail(
    reason="K13: the library writes its whole buffer", strict=True, raises=AssertionError
)


@pytest.mark.parametrize(
    ("library", "has_unknown_version"),
    [
        ("netcdf", False),
        pytest.param("netcdf", True, marks=REWRITES_GAP),
        pytest.param("python", False, marks=REWRITES_GAP),
    ],
)
def test_library_keeps_another_writers_bytes_in_a_gap(
    mounts, tmp_path, library, has_unknown_version
):
    source = """if True:
        from netcdf_operations import Dataset, call_netcdf, os, sys
        dataset = Dataset(sys.argv[1], creates=True)
        dataset.define_variable(3, has_records=False)
        call_netcdf("nc_close", dataset.id)\n"""
    command = ["env", f"PYTHONPATH={APPLICATION_DIRECTORY}"]
    if has_unknown_version:
        command.append(f"NETCDF_LIBRARY={copy_netcdf_with_unknown_version(tmp_path)}")
    command += [
        *LDFS_RUN,
        "/usr/bin/python3",
        "-c",
        source + GAP_WRITERS[library],
        mounts[0] / "file",
    ]
    command = ["timeout", str(DEFAULT_TIMEOUT), *command]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as writer:
        writer.stdout.readline()
        with (mounts[1] / "file").open("r+b", buffering=0) as file:
            file.seek(-8, os.SEEK_END)
            file.write(b"peer")
        writer.communicate(b"\n")
    if writer.returncode != 0:
        pytest.fail(f"the writer's exit status is {writer.returncode}")
    assert (mounts[1] / "file").read_bytes()[-12:] == b"xxxxpeerxxxx"


@pytest.mark.parametrize(
    "linkage",
    [
        "shared",
        pytest.param(
            "static_runtime",
            marks=pytest.mark.xfail(reason="K21: the call counts as the runtime's", strict=True),
        ),
    ],
)
def test_own_failed_call_of_a_fortran_program_returns(cluster, start_mount, linkage):
    mount = start_mount(cluster.config_path)
    command = [*LDFS_RUN, build_application(f"fortran_steps_{linkage}"), "own_call", "stream"]
    assert run_steps(cluster, mount, {"file": command}, "removed_mount") == {"file": 0}


def test_own_failed_open_of_a_gfortran_program_returns(cluster, start_mount):
    mount = start_mount(cluster.config_path)
    command = [*LDFS_RUN, build_application("fortran_steps_static_runtime"), "own_open", "stream"]
    assert run_steps(cluster, mount, {"file": command}, "removed_mount") == {"file": 0}


@pytest.mark.parametrize(
    ("options", "reuses_descriptor"),
    [
        pytest.param([], False, id="shared"),
        pytest.param(["-static-libgfortran"], False, id="static_runtime"),
        pytest.param([], True, id="shared-reused"),
        pytest.param(["-static-libgfortran"], True, id="static_runtime-reused"),
    ],
)
def test_gfortran_is_guarded_with_closed_standard_input(
    mounts, tmp_path, options, reuses_descriptor
):
    source = f"""
        interface
        integer function dup(number) bind(c); integer, value :: number; end
        end interface
        open(10, file='file', access='stream')
        {"if (dup(1) /= 0) stop 2" if reuses_descriptor else ""}
        write(10) 'x'; close(10); end""".encode()
    compiler = ["gfortran", "-ffree-form", *options, "-o", tmp_path / "program", "-xf95", "-"]
    subprocess.run(compiler, input=source, check=True)
    command = ["strace", "-o", tmp_path / "trace", "-P", mounts[0] / "file"]
    command += ["--inject=ioctl:error=ENOTTY", "--inject=write:error=ETIMEDOUT", *LDFS_RUN]
    command += ["sh", "-c", 'exec "$0" <&-', tmp_path / "program"]
    result = subprocess.run(
        command, cwd=mounts[0], capture_output=True, timeout=DEFAULT_TIMEOUT, check=False
    )
    assert result.returncode == 1
    assert b"Fortran write" in result.stderr


@pytest.mark.parametrize(
    "options",
    [
        pytest.param([], id="shared"),
        pytest.param(
            ["-static-libgfortran"],
            id="static_runtime",
            marks=pytest.mark.xfail(
                reason="N280: no guard sees mkostemp", strict=True, raises=AssertionError
            ),
        ),
    ],
)
def test_scratch_file_of_gfortran_is_guarded_with_closed_standard_input(mounts, tmp_path, options):
    source = b"""
        interface
        integer function dup(number) bind(c); integer, value :: number; end
        end interface
        open(10, status='scratch', access='stream')
        if (dup(1) /= 0) stop 2
        write(10) 'x'; rewind(10); end"""
    compiler = ["gfortran", "-ffree-form", *options, "-o", tmp_path / "program", "-xf95", "-"]
    subprocess.run(compiler, input=source, check=True)
    command = ["strace", "-o", tmp_path / "trace", "--inject=ioctl:error=ENOTTY"]
    command += ["--inject=write:error=ETIMEDOUT:when=1", *LDFS_RUN]
    command += ["env", f"TMPDIR={mounts[0]}"]
    command += ["sh", "-c", 'exec "$0" <&-', tmp_path / "program"]
    result = subprocess.run(command, capture_output=True, timeout=DEFAULT_TIMEOUT, check=False)
    assert result.returncode == 1
    assert b"Fortran write" in result.stderr


def test_netcdf_does_not_replace_a_file_after_a_failed_existence_test(mounts, tmp_path):
    """netCDF4-python makes these calls for the modes "a" and "r+"."""
    source = """if True:
        import ctypes, errno, os
        def create_dataset(path):
            return ctypes.CDLL(None).nc_create(path, 0, ctypes.byref(ctypes.c_int()))
        ctypes.CDLL("libnetcdf.so")
        assert not os.path.exists("file")
        assert create_dataset(b"other") == 0
        assert create_dataset(b"file") == errno.ETIMEDOUT
        assert os.read(os.open("file", os.O_RDONLY), 9) == b"old"
        assert not os.path.exists("file") and os.path.exists("file")
        assert create_dataset(b"file") == 0"""
    (mounts[0] / "file").write_bytes(b"old")
    command = ["strace", "-o", tmp_path / "trace", "-P", "file"]
    command += ["--inject=newfstatat:error=ETIMEDOUT:when=1..2", *LDFS_RUN]
    command += ["/usr/bin/python3", "-c", source]
    assert subprocess.call(command, cwd=mounts[0], timeout=DEFAULT_TIMEOUT) == 0


@pytest.mark.xfail(reason="N279: no guard sees the calls", strict=True, raises=AssertionError)
def test_unguarded_netcdf_keeps_a_file_after_a_failed_existence_test(mounts, tmp_path):
    source = """if True:
        import ctypes, os
        if not os.path.exists("file"):
            ctypes.CDLL("libnetcdf.so").nc_create(b"file", 0, ctypes.byref(ctypes.c_int()))"""
    (mounts[0] / "file").write_bytes(b"old")
    command = ["strace", "-o", tmp_path / "trace", "-P", "file"]
    command += ["--inject=newfstatat:error=ETIMEDOUT:when=1", "/usr/bin/python3", "-c", source]
    subprocess.run(command, cwd=mounts[0], timeout=DEFAULT_TIMEOUT, check=True)
    assert (mounts[0] / "file").read_bytes() == b"old"


@pytest.mark.parametrize("option", ["-A", "-O"])
def test_nco_appends_or_fails_after_a_failed_existence_test(mounts, tmp_path, option):
    """To append to an absent file, NCO moves a new file with a longer name over it."""

    def list_variables():
        header = subprocess.check_output(["ncks", "-m", mounts[1] / "file"], text=True)
        return re.findall(r"int (old|new)", header)

    for name, path in [("old", mounts[0] / "file"), ("new", tmp_path / "source")]:
        subprocess.run(["ncap2", "-h", "-3", "-s", f"{name}=1", path], check=True)
    command = ["strace", "-o", tmp_path / "trace", "-P", "file"]
    command += ["--inject=newfstatat:error=ETIMEDOUT:when=1", *LDFS_RUN]
    command += ["ncks", "-h", option, tmp_path / "source", "file"]
    exit_status = subprocess.call(command, cwd=mounts[0], timeout=DEFAULT_TIMEOUT)
    assert (exit_status, list_variables()) == ((1, ["old"]) if option == "-A" else (0, ["new"]))


def test_nco_append_fails_after_a_failed_existence_test_through_a_local_link(mounts, tmp_path):
    for name, path in [("old", mounts[0] / "file"), ("new", tmp_path / "source")]:
        subprocess.run(["ncap2", "-h", "-3", "-s", f"{name}=1", path], check=True)
    (tmp_path / "link").symlink_to(mounts[0] / "file")
    command = ["strace", "-o", "trace", "-P", "link", "--inject=newfstatat:error=ETIMEDOUT:when=1"]
    command += [*LDFS_RUN, "ncks", "-h", "-A", "source", "link"]
    assert subprocess.call(command, cwd=tmp_path, timeout=DEFAULT_TIMEOUT) == 1
    assert b"old" in (tmp_path / "link").read_bytes()


def test_nco_append_keeps_the_old_values_after_a_failed_copy(mounts, tmp_path):
    for record_count, path in [(20, mounts[0] / "file"), (1, tmp_path / "source")]:
        script = f'defdim("time",{record_count},0);defdim("x",20000);value[time,x]=1.5'
        subprocess.run(["ncap2", "-h", "-3", "-s", script, path], check=True)
    last_value = (mounts[0] / "file").read_bytes()[-8:]
    old_count = (mounts[0] / "file").read_bytes().count(last_value)
    command = ["strace", "-f", "-o", tmp_path / "trace", "-P", mounts[0] / "file"]
    command += ["--inject=copy_file_range:error=ENOSYS", "--inject=read:error=ETIMEDOUT:when=2+"]
    command += [*LDFS_RUN, "ncrcat", "-h", "--rec_apn", tmp_path / "source", mounts[0] / "file"]
    assert subprocess.call(command, timeout=DEFAULT_TIMEOUT) != 0
    assert "INJECTED" in (tmp_path / "trace").read_text()
    assert (mounts[1] / "file").read_bytes().count(last_value) == old_count


@pytest.mark.parametrize("target", ["copy", "./file"])
def test_nco_edits_no_incomplete_copy(mounts, tmp_path, target):
    """The copy to `./file` fails too, because that is its source."""
    script = 'defdim("x",400000);value[x]=1.5'
    subprocess.run(["ncap2", "-h", "-3", "-s", script, mounts[0] / "file"], check=True)
    command = ["strace", "-f", "-o", tmp_path / "trace", "-P", mounts[0] / "copy"]
    command += ["--inject=copy_file_range:error=ENOSYS", "--inject=write:error=ETIMEDOUT:when=2+"]
    command += [*LDFS_RUN, "ncrename", "-h", "-O", "-v", "value,renamed", "file", target]
    status = subprocess.call(command, cwd=mounts[0], timeout=DEFAULT_TIMEOUT)
    assert (status != 0) == (target == "copy")
    assert (b"renamed" in (mounts[1] / target).read_bytes()) == (status == 0)


def test_unlink_clears_a_failed_existence_test(mounts, tmp_path):
    source = """if True:
        import ctypes, os
        ctypes.CDLL("libnetcdf.so")
        assert not os.path.exists("file")
        os.unlink("file")
        assert ctypes.CDLL(None).nc_create(b"file", 0, ctypes.byref(ctypes.c_int())) == 0"""
    (mounts[0] / "file").touch()
    command = ["strace", "-o", tmp_path / "trace", "-P", "file"]
    command += ["--inject=newfstatat:error=ETIMEDOUT:when=1", *LDFS_RUN]
    command += ["/usr/bin/python3", "-c", source]
    assert subprocess.call(command, cwd=mounts[0], timeout=DEFAULT_TIMEOUT) == 0


@pytest.mark.parametrize(
    ("function", "null_argument_count"),
    [("nc_create", 0), ("nc__create_mp", 3), ("nc_create_par", 2), ("nc_create_par_fortran", 2)],
)
def test_failed_existence_test_stops_only_a_clobbering_netcdf_create(
    mounts, tmp_path, function, null_argument_count
):
    source = f"""if True:
        import ctypes, errno, os, sys
        NC_CLOBBER, NC_NOCLOBBER, NC_EEXIST, NC_ENOPAR = 0, 4, -35, -114
        is_parallel = "_par" in sys.argv[1]  # The serial library ignores MPI handles.
        arguments = [None] * {null_argument_count} + [ctypes.byref(ctypes.c_int())]
        ctypes.CDLL("libnetcdf.so", ctypes.RTLD_GLOBAL)
        create_dataset = ctypes.CDLL(None)[sys.argv[1]]
        assert not os.path.exists("file")
        assert create_dataset(b"file", NC_CLOBBER, *arguments) == errno.ETIMEDOUT
        assert not os.path.exists("file")
        expected = NC_ENOPAR if is_parallel else NC_EEXIST
        assert create_dataset(b"file", NC_NOCLOBBER, *arguments) == expected"""
    (mounts[0] / "file").write_bytes(b"old")
    command = ["strace", "-o", tmp_path / "trace", "-P", "file"]
    command += ["--inject=newfstatat:error=ETIMEDOUT:when=1..2", *LDFS_RUN]
    command += ["/usr/bin/python3", "-c", source, function]
    assert subprocess.call(command, cwd=mounts[0], timeout=DEFAULT_TIMEOUT) == 0
    assert (mounts[1] / "file").read_bytes() == b"old"


def test_denied_local_lookup_fits_a_small_stack(tmp_path):
    source = b"""logical exists
        !$omp parallel private(exists) num_threads(2)
        inquire(file='file', exist=exists)
        !$omp end parallel
        end"""
    compiler = ["gfortran", "-ffree-form", "-fopenmp", "-o", tmp_path / "program", "-xf95", "-"]
    subprocess.run(compiler, input=source, check=True)
    command = ["strace", "-f", "-P", "file", "--inject=%file:error=EACCES", *LDFS_RUN]
    command += ["env", "OMP_STACKSIZE=32K", "./program"]
    assert subprocess.call(command, cwd=tmp_path, timeout=DEFAULT_TIMEOUT) == 0


@pytest.mark.parametrize(
    ("redirection", "flags", "is_log"),
    [
        ("2>&-", os.O_RDWR, False),
        ("2>&-", os.O_WRONLY, False),
        ("2>&-", os.O_WRONLY | os.O_APPEND, False),
        ("", os.O_RDWR, False),
        ("", os.O_WRONLY, False),
        ("", os.O_WRONLY | os.O_APPEND | os.O_CLOEXEC, False),
        ("", os.O_WRONLY | os.O_APPEND, True),
        ("2<>file", os.O_RDWR, False),
        ("2>>file", os.O_WRONLY, True),
    ],
)
def test_fatal_message_overwrites_no_data_file(tmp_path, redirection, flags, is_log):
    source = f"""if True:
        import ctypes, os
        ctypes.CDLL(None).close(2)
        assert ctypes.CDLL(None).open(b"file", {flags}) == 2
        print("opened", flush=True)
        ctypes.CDLL(None).nc_open(b"other", 0, None)  # This is fatal without netCDF."""
    (tmp_path / "file").write_bytes(b"values")
    (tmp_path / "dev").mkdir()
    # In a private mount namespace, /dev/log is this test's socket.
    script = f'mount --bind dev /dev && exec /usr/bin/python3 -c "$0" {redirection}'
    command = ["unshare", "--mount", *LDFS_RUN, "sh", "-c", script, source]
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as syslog:
        with contextlib.chdir(tmp_path):  # The path of a socket is short.
            syslog.bind("dev/log")
        result = subprocess.run(
            command, cwd=tmp_path, capture_output=True, timeout=DEFAULT_TIMEOUT, check=False
        )
        assert (result.returncode, result.stdout) == (1, b"opened\n")
        message = b"ldfs: no loaded library defines nc__open\n"
        assert (tmp_path / "file").read_bytes() == b"values" + message * is_log
        assert is_log or syslog.recv(100) == b"<11>" + message


def make_run_prefix(library_path):
    """Return `ldfs run` with `library_path` after the preload library."""
    return [*LDFS_RUN, "sh", "-c", 'LD_PRELOAD="$LD_PRELOAD $0" exec "$@"', library_path]


@pytest.mark.parametrize("mode", ["clobber", "noclobber"])
def test_pnetcdf_create_reports_a_failed_lookup(mounts, mode):
    path = mounts[0] / "file"
    path.write_bytes(NEW_VALUES)
    command = [*make_launcher("openmpi", 2), "env", f"FAILING_PATH={path}"]
    command += make_run_prefix(build_application("failed_lookup.so"))
    command += [build_application("pnetcdf_create", "openmpi"), mode, path]
    subprocess.run(command, stdin=subprocess.DEVNULL, timeout=DEFAULT_TIMEOUT, check=True)
    assert path.read_bytes().count(b"n") == (0 if mode == "clobber" else len(NEW_VALUES))


@pytest.mark.parametrize(("marker", "expected_status"), [("ncmpio_", errno.ETIMEDOUT), ("", 0)])
def test_failed_lstat_fails_only_the_next_create_of_pnetcdf(
    mounts, tmp_path, marker, expected_status
):
    """PnetCDF 1.14 calls lstat(), where Debian's calls access()."""
    source = b"""#include <errno.h>
        #include <fcntl.h>
        #include <sys/stat.h>
        const char marker[] = MARKER;
        int main(void) {
          if (lstat("file", &(struct stat){0}) == 0 || open("other", O_CREAT, 0600) < 0) return 1;
          const int error_number = open("file", O_CREAT, 0600) < 0 ? errno : 0;
          return open("file", O_CREAT, 0600) < 0 ? 2 : error_number;
        }"""
    compiler = ["cc", f'-DMARKER="{marker}"', "-xc", "-o", tmp_path / "program", "-"]
    subprocess.run(compiler, input=source, check=True)
    command = ["env", "FAILING_PATH=file", *make_run_prefix(build_application("failed_lookup.so"))]
    command.append(tmp_path / "program")
    result = subprocess.run(command, cwd=mounts[0], timeout=DEFAULT_TIMEOUT, check=False)
    assert result.returncode == expected_status


@pytest.mark.parametrize("name", ["open", "stat", "lstat"])
def test_later_library_receives_the_name_that_it_wraps(tmp_path, name):
    library_path = tmp_path / "wrapper.so"
    compiler = ["cc", "-shared", "-xc", "-o", library_path, "-"]
    subprocess.run(compiler, input=f"int {name}64(void) {{ return 42; }}", text=True, check=True)
    source = f"""int {name}(const char*, long), {name}64(const char*, long);
        int main(void) {{ return {name}("", 0) != -1 || {name}64("", 0) != 42; }}"""
    program = tmp_path / "program"
    subprocess.run(["cc", "-xc", "-o", program, "-"], input=source, text=True, check=True)
    subprocess.run([*make_run_prefix(library_path), program], timeout=DEFAULT_TIMEOUT, check=True)


@pytest.mark.parametrize(("error_name", "expected_status"), [("ETIMEDOUT", 1), ("EINTR", 0)])
def test_flang_keeps_its_file_after_a_failed_seek(mounts, tmp_path, error_name, expected_status):
    """Only the lseek() of OPEN fails, as if an outage ended before the next call."""
    source = b"""#include <errno.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        long lseek64(int descriptor, long offset, int whence) {
          static int call_count;
          const long result = syscall(SYS_lseek, descriptor, offset, whence);
          if (whence != SEEK_END || result <= 0 || call_count++ > 0) return result;
          errno = ERROR_NUMBER;
          return -1;
        }"""
    library_path = tmp_path / "failed_seek.so"
    compiler = ["cc", f"-DERROR_NUMBER={error_name}", "-shared", "-fPIC", "-o", library_path]
    subprocess.run([*compiler, "-xc", "-"], input=source, check=True)
    command = [*make_run_prefix(library_path), build_application("fortran_steps_flang")]
    command += ["append", "stream", mounts[0] / "file"]
    result = subprocess.run(command, input=b"\n", timeout=DEFAULT_TIMEOUT, check=False)
    assert (mounts[0] / "file").read_bytes() == NEW_VALUES
    assert result.returncode == expected_status


def test_fortran_inquire_repeats_an_interrupted_lookup(mounts):
    command = make_run_prefix(build_application("interrupted_lookups.so"))
    command += [build_application("fortran_steps_shared"), "exist", "stream", mounts[0] / "file"]
    subprocess.run(command, input=b"\n", timeout=DEFAULT_TIMEOUT, check=True)


@pytest.mark.parametrize("library", ["libldfs_preload.so", "libldfs.so"])
def test_loaded_library_keeps_dlerror_and_small_stacks(library):
    command = ["env", f"LD_PRELOAD={LIBRARY_DIRECTORY / library}"]
    command.append(build_application("unrelated_calls"))
    subprocess.run(command, timeout=DEFAULT_TIMEOUT, check=True)


def build_open_profiler(directory, hash_style="gnu"):
    source = b"""#include <dlfcn.h>
        int open(const char* path, int flags, int mode) {
          return ((int (*)(const char*, int, ...))dlsym(RTLD_NEXT, "open"))(path, flags, mode);
        }"""
    library_path = directory / f"profiler_{hash_style}.so"
    compiler = ["cc", "-D_GNU_SOURCE", "-shared", "-fPIC", f"-Wl,--hash-style={hash_style}"]
    subprocess.run([*compiler, "-o", library_path, "-xc", "-"], input=source, check=True)
    return library_path


def test_failed_open_ends_a_flang_program_behind_profilers(cluster, start_mount, tmp_path):
    profilers = ":".join(str(build_open_profiler(tmp_path, style)) for style in ("gnu", "sysv"))
    command = ["env", f"LD_PRELOAD={profilers}", *LDFS_RUN]
    command += [build_application("fortran_steps_flang"), "open", "stream"]
    mount = start_mount(cluster.config_path)
    assert run_steps(cluster, mount, {"file": command}, "removed_mount") == {"file": 1}


@pytest.mark.parametrize("case", ["stack", "allocation"])
@pytest.mark.parametrize("has_profiler", [False, True])
def test_failed_open_of_a_c_program_is_signal_safe(tmp_path, case, has_profiler):
    environment = dict(os.environ)
    if has_profiler:
        environment["LD_PRELOAD"] = str(build_open_profiler(tmp_path))
    # Only a file system without a device makes the guard read the mount table.
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        os.mkfifo(f"{directory}/fifo")
        command = [*LDFS_RUN, build_application("failed_open"), case, f"{directory}/fifo"]
        subprocess.run(command, env=environment, timeout=DEFAULT_TIMEOUT, check=True)


def move_program_headers(path):
    """Copy them to the end of the file, and change e_phoff."""
    contents = path.read_bytes()
    offset = len(contents).to_bytes(8, "little")
    path.write_bytes(contents[:32] + offset + contents[40:] + contents[64:4096])


@pytest.mark.parametrize(
    "case", ["program", "library", "old_glibc", "moved_headers", "old_glibc_moved_headers"]
)
def test_failed_open_after_fork_needs_no_loader_lock(tmp_path, case):
    """The child inherits the lock of dl_iterate_phdr() from another thread."""
    source = b"""#include <errno.h>
        #include <fcntl.h>
        #include <link.h>
        #include <pthread.h>
        #include <sys/wait.h>
        #include <unistd.h>
        static _Atomic int is_locked;
        static int hold_lock(struct dl_phdr_info* object, size_t size, void* data) {
          for (is_locked = 1;;) pause();
        }
        static void* run_thread(void* data) { return dl_iterate_phdr(hold_lock, data), data; }
        int main(void) {
          int status = 1;
          pthread_create(&(pthread_t){0}, NULL, run_thread, NULL);
          while (!is_locked) usleep(1000);
          if (fork() == 0) {
            alarm(10);
            _exit(open("fifo", O_WRONLY | O_NONBLOCK) >= 0 || errno != ENXIO);
          }
          _exit(wait(&status) < 0 || status != 0);
        }"""
    program, is_library = tmp_path / "code", case != "program"
    compiler = ["cc", "-D_GNU_SOURCE", "-pthread", "-fPIC", "-shared" if is_library else "-pie"]
    subprocess.run([*compiler, "-o", program, "-xc", "-"], input=source, check=True)
    prefix = LDFS_RUN
    if "old_glibc" in case:
        linker = ["cc", "-shared", "-Wl,--defsym=_dl_find_object=0", "-o", tmp_path / "old.so"]
        subprocess.run([*linker, "-xc", "-"], input=b"int dlinfo() { return -1; }", check=True)
        prefix = make_run_prefix(tmp_path / "old.so")
    if "moved_headers" in case:
        move_program_headers(program)
    if is_library:
        subprocess.run(["cc", "-o", tmp_path / "program", program], check=True)
        program = tmp_path / "program"
    os.mkfifo(tmp_path / "fifo")
    subprocess.run([*prefix, program], cwd=tmp_path, timeout=DEFAULT_TIMEOUT, check=True)


def test_gfortran_open_reports_the_descriptor_limit(mounts, tmp_path):
    source = b"""character(8) :: name
        do index = 100, 200
          write (name, '(i0)') index
          open (index, file=name, iostat=io_status)
          if (io_status /= 0) stop 7
        end do
        end"""
    program = tmp_path / "program"
    compiler = ["gfortran", "-ffree-form", "-xf95", "-o", program, "-"]
    subprocess.run(compiler, input=source, check=True)
    command = [*LDFS_RUN, "prlimit", "--nofile=32", program]
    result = subprocess.run(command, cwd=mounts[0], timeout=DEFAULT_TIMEOUT, check=False)
    assert result.returncode == 7
