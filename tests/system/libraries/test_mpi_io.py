"""The MPI-IO library that `ldfs run` loads, under both MPI ABIs and on two mounts."""

import array
import fcntl
import os
import subprocess
from pathlib import Path

import pytest

from harness.cluster import set_config_value
from harness.mount import APPLICATION_DIRECTORY, WITHOUT_TRACING, build_application
from harness.mpi import LAUNCHERS, LDFS_RUN, OPENMPI5_PREFIX, make_launcher
from harness.process import DEFAULT_TIMEOUT, wait_until

GET_OPEN_GRANT = 0x8200D76E  # kGetOpenGrant of src/preload/protocol.h
TIMEOUT_STATUS = 124  # Of the command `timeout`.

needs_openmpi5 = pytest.mark.skipif(
    not Path(OPENMPI5_PREFIX, "bin/mpiexec").exists(), reason="OPENMPI5_PREFIX has no Open MPI"
)
OPENMPI5 = pytest.param("openmpi5", marks=needs_openmpi5)
for_each_mpi = pytest.mark.parametrize("mpi", [*LAUNCHERS, OPENMPI5])


def run_ranks(mpi, *command, rank_count=4, **variables):
    """Run `command` on each rank, check that it succeeds, and return its standard error."""
    result = subprocess.run(
        [*make_launcher(mpi, rank_count), *LDFS_RUN, *command],
        env={**os.environ, **variables},
        stdin=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        text=True,
        timeout=DEFAULT_TIMEOUT,
        check=False,
    )
    assert result.returncode == 0, result.stderr
    return result.stderr


def check_semantics(mpi, case, directories, program="mpiio_semantics", **variables):
    paths = [f"{directory}/file" for directory in directories]
    return run_ranks(mpi, build_application(program, mpi), case, *paths, **variables)


@pytest.mark.parametrize(
    ("mpi", "first_seed"),
    [("mpich", 0), ("openmpi", 1000), pytest.param("openmpi5", 2000, marks=needs_openmpi5)],
)
def test_random_calls_match_a_model(mounts, mpi, first_seed):
    paths = [mount / "file" for mount in mounts]
    run_ranks(mpi, build_application("mpiio_property", mpi), str(first_seed), "25", *paths)
    assert not list(mounts[0].iterdir())


@for_each_mpi
def test_results_and_errors(mounts, mpi):
    for case in ("open", "shared_pointer", "memory_limit"):
        check_semantics(mpi, case, mounts)
    assert "write failed: No space" in check_semantics(mpi, "failure_of_one_rank", mounts)
    messages = check_semantics(mpi, "refusals", mounts)
    assert "atomic mode is not supported" in messages
    assert '"external32" is not supported' in messages
    assert not list(mounts[0].iterdir())


@for_each_mpi
@pytest.mark.parametrize("case", ["library_datatypes", "handler_result", "threads"])
def test_calls_behave_as_in_the_library(mounts, mpi, case):
    check_semantics(mpi, case, mounts)


@for_each_mpi
def test_nonblocking_calls(mounts, mpi):
    for case in ("completion", "threads", "order"):
        check_semantics(mpi, case, mounts, "mpiio_nonblocking")
    assert "write failed: No space" in check_semantics(mpi, "errors", mounts, "mpiio_nonblocking")


@for_each_mpi
def test_nonblocking_calls_return_while_the_servers_are_paused(cluster, start_mount, mpi):
    mount = start_mount(cluster.config_path)
    pids = " ".join(str(cluster.get_pid(name)) for name in cluster.get_node_names())
    commands = {"PAUSE_COMMAND": f"kill -STOP {pids}", "RESUME_COMMAND": f"kill -CONT {pids}"}
    try:
        check_semantics(mpi, "overlap", [mount.path], "mpiio_nonblocking", **commands)
    finally:
        cluster.resume(*cluster.get_node_names())


@for_each_mpi
@pytest.mark.parametrize(
    "case",
    [
        "write_after_failed_read",
        "repetition_of_failed_read",
        "pointer_after_failure",
        "removed_pointer_log",
        "failed_shared_write",
        "shared_pointer_after_rename",
        "removed_directory_with_log",
        "delete_after_rename",
        "delete_of_link",
        "different_files",
        "request_memory",
    ],
)
def test_failures_and_renames(mounts, mpi, case):
    check_semantics(mpi, case, mounts, "mpiio_failures")


def test_delete_on_close_keeps_a_file_that_arrives_meanwhile(mounts):
    check_semantics("mpich", "delete_during_rename", mounts, "mpiio_failures")


def test_shared_pointer_ignores_the_umask(cluster, start_mount):
    config_path = cluster.directory / "user.toml"
    cluster.run("credential", "issue", "--uid=1000", "--gid=1000", "--output", config_path)
    check_semantics("mpich", "umask", [start_mount(config_path).path], "mpiio_failures")


def test_ranks_open_the_same_file_during_renames(mounts):
    check_semantics("mpich", "open_during_renames", mounts, "mpiio_failures")


@pytest.mark.parametrize("mpi", LAUNCHERS)
def test_open_after_a_lazy_unmount(mounts, mpi):
    command = f"fusermount3 -uz {mounts[0]}"
    check_semantics(mpi, "detached_mount", mounts[:1], "mpiio_failures", DETACH_COMMAND=command)


def test_list_without_a_slot_combines_short_vectors(cluster, start_mount):
    mount = start_mount(cluster.config_path, prefix=WITHOUT_TRACING)
    command = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    command += [*make_launcher("mpich", 1), *LDFS_RUN, build_application("mpiio_failures")]
    command += ["short_vectors", mount.path / "file"]
    subprocess.run(command, stdin=subprocess.DEVNULL, timeout=DEFAULT_TIMEOUT, check=True)


def make_outage_command(cluster):
    pids = [str(cluster.get_pid(name)) for name in cluster.get_node_names("server")]
    return f"kill -KILL {' '.join(pids)}"


def test_queued_requests_share_one_timeout(cluster, start_mount):
    """A timeout for each list would add up to 1,500 s."""
    path = start_mount(cluster.config_path, "--timeout=3s").path / "file"
    command = [build_application("mpiio_failures"), "queue_during_outage", path]
    run_ranks("mpich", *command, rank_count=1, OUTAGE_COMMAND=make_outage_command(cluster))


@pytest.mark.parametrize("mpi", LAUNCHERS)
def test_failed_independent_call_of_hdf5_aborts_the_job(cluster, start_mount, tmp_path, mpi):
    path = start_mount(cluster.config_path, "--timeout=3s").path / "file"
    # A launcher may discard the output of an aborted job.
    command = ["sh", "-c", 'exec "$@" 2>>"$0"', tmp_path / "log"]
    command += [build_application("hdf5_partial_read_shared", mpi), path]
    with pytest.raises(AssertionError):
        run_ranks(mpi, *command, OUTAGE_COMMAND=make_outage_command(cluster))
    assert "aborting the job" in (tmp_path / "log").read_text()


@pytest.mark.parametrize(
    ("mpi", "linkage", "operation", "rank_count"),
    [
        ("mpich", "shared", "write", 1),
        ("mpich", "static", "read", 2),
        ("openmpi", "shared", "read", 2),
        ("openmpi", "static", "write", 2),
    ],
)
def test_failed_collective_call_of_hdf5_aborts_the_job(
    mounts, tmp_path, mpi, linkage, operation, rank_count
):
    command = ["sh", "-c", 'exec "$@" 2>>"$0"', tmp_path / "log"]
    command += [build_application(f"hdf5_failures_{linkage}", mpi), operation, mounts[0] / "file"]
    with pytest.raises(AssertionError):
        run_ranks(mpi, *command, rank_count=rank_count)
    messages = (tmp_path / "log").read_text()
    assert "aborting the job" in messages
    assert "exit handler" not in messages


def test_read_only_open_modifies_nothing(mounts):
    """So it also works while the cluster accepts no writes."""
    (mounts[0] / "file").write_text("0123")
    initial_time = mounts[0].stat().st_mtime_ns
    check_semantics("mpich", "read_only_open", mounts, "mpiio_failures")
    assert mounts[0].stat().st_mtime_ns == initial_time


def test_writable_open_does_not_wait_for_a_writable_cluster(start_cluster, start_mount):
    cluster = start_cluster(servers=3, replicas=3)
    mount = start_mount(cluster.config_path, "--timeout=5s").path
    (mount / "file").write_text("0123")
    cluster.kill("server-0")
    check_semantics("mpich", "writable_open", [mount], "mpiio_failures")
    assert [path.name for path in mount.iterdir()] == ["file"]


def test_shared_reads_after_the_removal_of_their_log(mounts):
    (mounts[0] / "file").write_text("0123")
    check_semantics("mpich", "shared_reads_after_removal", mounts, "mpiio_failures")


def test_close_leaves_no_record_of_its_log(mounts):
    check_semantics("mpich", "unrecorded_close", mounts, "mpiio_failures")


def test_close_reports_a_second_log_if_the_record_is_lost(mounts):
    (mounts[0] / "file").write_text("0123")
    check_semantics("mpich", "lost_log_removal", mounts, "mpiio_failures")


@pytest.mark.xfail(reason="N110: the record of removed logs ends with the directory", strict=True)
def test_unused_shared_pointer_outlasts_its_directory(mounts):
    check_semantics("mpich", "removed_directory_without_log", mounts, "mpiio_failures")


def test_shared_pointer_outlasts_the_leases(cluster, start_mount):
    cluster.terminate("manager-0")
    set_config_value(cluster.directory / "manager-0/manager.toml", "lease_duration", "4s")
    cluster.start("manager-0")
    mount = start_mount(cluster.config_path)
    pid = mount.process.pid
    command = f"kill -STOP {pid}; sleep 9; kill -CONT {pid}; sleep 2"
    check_semantics("mpich", "lease_expiry", [mount.path], "mpiio_failures", PAUSE_COMMAND=command)
    assert [path.name for path in mount.path.iterdir()] == ["file"]


def test_open_mpi_uses_no_semaphore_of_another_job(mounts):
    """In a private /dev/shm, directories take the place of another user's semaphores."""
    script = "mount -t tmpfs tmpfs /dev/shm && mkdir $(seq -f /dev/shm/sem.OMPIO_%g 0 200)"
    # That hides a mount below /dev/shm, and mpiexec would then start the ranks in $HOME.
    script += " && mkdir /dev/shm/mount && mount --no-canonicalize --bind . /dev/shm/mount"
    script += " && cd /dev/shm/mount"
    command = ["unshare", "--mount", "sh", "-c", f'{script} && exec "$@"', "sh"]
    command += [*make_launcher("openmpi"), *LDFS_RUN]
    command += [build_application("mpiio_semantics", "openmpi"), "shared_pointer", "file"]
    environment = {**os.environ, "TMPDIR": "/dev/shm", "OMPI_MCA_sharedfp": "sm"}
    subprocess.run(command, cwd=mounts[0], env=environment, timeout=DEFAULT_TIMEOUT, check=True)


def test_exchange_in_several_steps(mounts):
    program = build_application("fortran_mpiio", "openmpi")
    run_ranks("openmpi", program, mounts[0] / "file", rank_count=19)
    assert array.array("i", (mounts[1] / "file").read_bytes()).tolist() == list(range(1, 19001))


def test_files_share_the_descriptor_of_their_directory(mounts):
    check_semantics("mpich", "descriptor_count", mounts, "mpiio_failures")


def test_a_file_takes_one_communicator(mounts):
    check_semantics("mpich", "many_files", mounts)


@needs_openmpi5
def test_second_session(mounts):
    # With several ranks, Open MPI's own reconnection through shared memory fails now and then.
    program = build_application("mpiio_session", "openmpi5")
    run_ranks("openmpi5", program, mounts[0] / "file", "repeat", rank_count=1)
    assert (mounts[1] / "file").read_bytes() == bytes(4)


@needs_openmpi5
def test_sessions_model(mounts):
    run_ranks("openmpi5", build_application("mpiio_session", "openmpi5"), mounts[0] / "file")
    assert array.array("i", (mounts[1] / "file").read_bytes()).tolist() == [0, 1, 2, 3]


def test_shared_pointer_through_links(mounts, tmp_path):
    (mounts[0] / "directory").mkdir()
    (mounts[0] / "link").symlink_to("directory/file")
    targets = [mounts[0] / "link", mounts[1] / "link", mounts[1] / "directory/file"]
    directories = [tmp_path / f"node-{index}" for index in range(len(targets))]
    for directory, target in zip(directories, targets, strict=True):
        directory.mkdir()
        (directory / "file").symlink_to(target)
    check_semantics("mpich", "link", directories)
    assert [path.name for path in (mounts[0] / "directory").iterdir()] == ["file"]


@pytest.mark.parametrize("mpi", LAUNCHERS)
@pytest.mark.parametrize("linkage", ["shared", "static"])
def test_hdf5_read_past_the_end_of_the_file(mounts, mpi, linkage):
    run_ranks(mpi, build_application(f"hdf5_partial_read_{linkage}", mpi), mounts[0] / "file")


@pytest.mark.parametrize(("kind", "mount_call_count"), [("pmpi", 4), ("darshan", 4), ("opaque", 0)])
def test_linked_profiler_receives_calls(mounts, tmp_path, kind, mount_call_count):
    program = f"profiler_{kind}"
    messages = check_semantics("mpich", "pass_through", [tmp_path], program)
    assert messages.count("profiled MPI_File_close") == 4
    messages = check_semantics("mpich", "refusals", mounts, program)
    assert messages.count("profiled MPI_File_close") == mount_call_count
    assert not list(mounts[0].iterdir())  # Only the close of ldfs deletes the file.


@for_each_mpi
def test_job_with_only_some_ranks_under_ldfs_run_names_the_cause(tmp_path, mpi):
    command = [build_application("mpiio_semantics", mpi), "pass_through", tmp_path / "file"]
    log_path = tmp_path / "log"
    with log_path.open("w") as log:
        job = subprocess.Popen(
            [*make_launcher(mpi, 1), *command, ":", "-n", "1", *LDFS_RUN, *command],
            stdin=subprocess.DEVNULL,
            stderr=log,
        )
    try:
        wait_until(lambda: "under `ldfs run`" in log_path.read_text(), "a rank has warned")
    finally:
        job.terminate()
        job.wait()


@pytest.mark.xfail(reason="K18: a missing rank looks like a slow one", strict=True)
def test_job_with_only_some_ranks_under_ldfs_run_ends(tmp_path):
    command = [build_application("mpiio_semantics"), "pass_through", tmp_path / "file"]
    job = [*make_launcher("mpich", 1), *command, ":", "-n", "1", *LDFS_RUN, *command]
    result = subprocess.run(["timeout", "15", *job], stdin=subprocess.DEVNULL, check=False)
    assert result.returncode != TIMEOUT_STATUS


@for_each_mpi
def test_calls_fail_on_every_rank_while_servers_are_down(cluster, start_mount, mpi):
    mounts = [start_mount(cluster.config_path, "--timeout=3s").path for _ in range(2)]
    check_semantics(mpi, "outage", mounts, OUTAGE_COMMAND=make_outage_command(cluster))


def test_collective_write_past_a_quota_fails_on_every_rank(cluster, mounts):
    (mounts[0] / "file").write_bytes(b"x")
    cluster.run("quota", "set", "--directory=/", "--bytes=1")
    check_semantics("mpich", "quota", mounts)


@for_each_mpi
def test_the_resolved_path_selects_the_implementation(mounts, tmp_path, mpi):
    (tmp_path / "absolute").symlink_to(mounts[0])
    (tmp_path / "relative").symlink_to("absolute")
    (mounts[0] / "outside").symlink_to(tmp_path)
    for directory in (tmp_path / "relative", os.path.relpath(mounts[0]), f"ufs:{mounts[0]}"):
        check_semantics(mpi, "refusals", [directory])
    for directory in (tmp_path, mounts[0] / "outside"):
        check_semantics(mpi, "pass_through", [directory])


def test_preloaded_mpi_library_does_not_take_the_calls(mounts):
    check_semantics("mpich", "refusals", mounts, LD_PRELOAD="libm.so.6 libmpich.so.12")


@for_each_mpi
def test_language_bindings(mounts, mpi):
    programs = [
        build_application(f"fortran_{name}{binding}", mpi)
        for name in ("mpiio", "nonblocking")
        for binding in ("", "_f08")
    ]
    if mpi == "openmpi":  # Debian builds mpi4py for no other.
        programs.append(APPLICATION_DIRECTORY / "python_mpiio.py")
    for program in programs:
        run_ranks(mpi, program, mounts[0] / program.name)
        values = array.array("i", (mounts[1] / program.name).read_bytes())
        assert values.tolist() == list(range(1, 4001))


def test_error_message_overwrites_no_data_file(mounts):
    source = """if True:
        import contextlib, os, sys
        from mpi4py import MPI
        file = MPI.File.Open(MPI.COMM_WORLD, sys.argv[1], MPI.MODE_RDWR)
        with contextlib.suppress(MPI.Exception): file.Set_atomicity(True)
        os.close(2)
        assert os.open(sys.argv[1], os.O_RDWR) == 2
        with contextlib.suppress(MPI.Exception): file.Set_atomicity(True)
        file.Close()"""
    (mounts[0] / "file").write_bytes(b"values")
    command = ["/usr/bin/python3", "-c", source, mounts[0] / "file"]
    assert "atomic mode is not supported" in run_ranks("openmpi", *command, rank_count=1)
    assert (mounts[1] / "file").read_bytes() == b"values"


def test_unknown_mpi_library_is_refused_only_on_a_mount(mounts, tmp_path):
    library_path = tmp_path / "libmpi.so"
    compiler = ["cc", "-shared", "-xc", "-o", library_path, "-"]
    subprocess.run(compiler, input=b"int MPI_File_open(void) { return 42; }", check=True)
    source = (
        "import ctypes, sys; ctypes.CDLL(sys.argv[1]);"
        "sys.exit(ctypes.CDLL(None).MPI_File_open(0, sys.argv[2].encode()))"
    )
    command = [*LDFS_RUN, "/usr/bin/python3", "-c", source, library_path]
    assert subprocess.run([*command, tmp_path / "file"], check=False).returncode == 42
    result = subprocess.run([*command, mounts[0] / "file"], capture_output=True, check=False)
    assert result.returncode == 1
    assert b"neither the MPICH nor the Open MPI ABI" in result.stderr


def test_grant_opens_the_same_file_only_with_its_credential_and_rights(cluster, start_mount):
    config_paths = [cluster.directory / f"user-{index}.toml" for index in range(2)]
    for config_path in config_paths:
        cluster.run("credential", "issue", "--uid=1000", "--gid=1000", "--output", config_path)
    first, second, other = (start_mount(config_paths[index]).path for index in (0, 0, 1))
    (first / "file").write_bytes(b"contents")
    with (first / "file").open("rb") as file:
        name = fcntl.ioctl(file, GET_OPEN_GRANT, bytes(512))[4:].rstrip(b"\0").decode()
        (first / "file").chmod(0)  # A manager would now refuse the open.
        assert (second / name).read_bytes() == b"contents"
        with pytest.raises(PermissionError):
            os.open(second / name, os.O_RDWR)
        assert not (other / name).exists()
        for index in range(len(".ldfs-grant-"), len(name)):
            digit = "1" if name[index] == "0" else "0"
            assert not (second / f"{name[:index]}{digit}{name[index + 1 :]}").exists()


def test_grant_on_a_node_mount_needs_the_openers_uid_and_gids_and_expires(mounts):
    def run_python(source, uid=1000, extra_groups=(77,), **options):
        return subprocess.run(
            ["/usr/bin/python3", "-Ic", f"import fcntl, os; os.write(1, {source})"],
            user=uid,
            group=1000,
            extra_groups=extra_groups,
            cwd=mounts[0],
            capture_output=True,
            text=True,
            check=False,
            **options,
        )

    def request_grant(descriptor, **options):
        return run_python(f"fcntl.ioctl({descriptor}, {GET_OPEN_GRANT}, bytes(512))[4:]", **options)

    path = mounts[0] / "file"
    path.write_text("contents")
    os.chown(path, 0, 77)
    path.chmod(0o640)
    with path.open() as file:
        assert "PermissionError" in request_grant(0, stdin=file).stderr
    name = request_grant("open('file')").stdout.rstrip("\0")
    path.chmod(0o600)
    source = f"open('{name}', 'rb').read()"
    assert run_python(source).stdout == "contents"
    assert "FileNotFoundError" in run_python(source, extra_groups=()).stderr
    assert "FileNotFoundError" in run_python(source, uid=2000).stderr
    wait_until(lambda: "FileNotFoundError" in run_python(source).stderr, "the grant has expired")
