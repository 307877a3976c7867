"""A mount whose /proc does not show its callers."""

import errno
import os
import shutil
import subprocess

import pytest

from harness.mount import IN_PID_NAMESPACE, WITHOUT_TRACING
from harness.mount_scripts import run_script
from harness.mpi import LDFS_RUN

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can restrict a mount")

GROUP_ID = 77
# The mount's private /proc does not propagate, whereas its mount point does.
REPLACE_PROC = 'mount --make-private /proc && mount -t proc -o "$0" proc /proc && exec "$@"'
WITH_HIDEPID = (
    *("unshare", "--mount", "--propagation=unchanged"),
    *("sh", "-c", REPLACE_PROC, "hidepid=2,gid=12345"),
    *WITHOUT_TRACING,
)


@pytest.fixture
def start_hidden_mount(request, cluster, start_mount, tmp_path):
    def start(prefix):
        mount = start_mount(cluster.config_path, prefix=prefix)
        request.addfinalizer(mount.kill)  # unshare forwards no SIGTERM.
        return mount

    subprocess.run(["mount", "--bind", "--make-shared", tmp_path, tmp_path], check=True)
    request.addfinalizer(lambda: subprocess.run(["umount", "--lazy", tmp_path], check=True))
    return start


@pytest.mark.parametrize(
    ("prefix", "warning"),
    [(IN_PID_NAMESPACE, "outside its pid namespace"), (WITH_HIDEPID, "(hidepid)")],
    ids=["pid_namespace", "hidepid"],
)
def test_call_fails_only_if_it_depends_on_unknown_groups(start_hidden_mount, prefix, warning):
    def is_allowed(script):
        options = {"user": 1000, "group": 1000, "extra_groups": [GROUP_ID]}
        return subprocess.call(["sh", "-c", script], cwd=mount.path, **options) == 0

    mount = start_hidden_mount(prefix)
    assert warning in mount.read_log()
    for name, mode in {"others_only": 0o604, "group_only": 0o640, "public": 0o644}.items():
        (mount.path / name).write_bytes(b"data")
        os.chown(mount.path / name, 0, GROUP_ID)
        (mount.path / name).chmod(mode)
    assert is_allowed("cat public > copy && cat copy && rm copy")
    assert not is_allowed("cat others_only")
    assert not is_allowed("cat group_only")
    assert "supplementary groups are unknown" in mount.read_log()
    assert "run the mount in the host's pid namespace" in mount.read_log()


def test_copy_of_a_hidden_caller_returns_no_old_pages(
    cluster, start_hidden_mount, without_fanotify
):
    remote = cluster.connect().open("/file")
    remote.pwrite(b"old", 0)
    mount = start_hidden_mount([*IN_PID_NAMESPACE, *without_fanotify])
    with (
        (mount.path / "file").open("rb") as file,
        os.fdopen(os.memfd_create("copy"), "w+b") as copy,
    ):
        for data in (b"one", b"two"):
            remote.pwrite(data, 0)
            try:
                os.sendfile(copy.fileno(), file.fileno(), 0, 3)
            except OSError as error:
                assert error.errno == errno.EINVAL
                assert "may belong to sendfile" in mount.read_log()
            else:
                assert os.pread(copy.fileno(), 6, 0).endswith(data)


def test_hidden_caller_runs_programs_and_libraries_and_maps_under_ldfs_run(start_hidden_mount):
    source = """
        assert ctypes.CDLL(sys.argv[1] + "/library.so").zlibVersion() != 0
        descriptor = os.open(sys.argv[1] + "/file", os.O_RDONLY)
        for flags in (mmap.MAP_PRIVATE, mmap.MAP_SHARED):
            assert mmap.mmap(descriptor, 0, flags, mmap.PROT_READ)[:] == b"data"
    """
    path = start_hidden_mount(IN_PID_NAMESPACE).path
    shutil.copy("/bin/true", path)
    assert subprocess.call([path / "true"]) == 0
    library_path = subprocess.check_output(["gcc", "-print-file-name=libz.so.1"], text=True)
    shutil.copy(library_path.strip(), path / "library.so")
    (path / "file").write_bytes(b"data")
    run_script(LDFS_RUN, source, path)
