"""A mount whose /proc does not show its callers."""

import os
import subprocess

import pytest

from harness.mount import WITHOUT_TRACING

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can restrict a mount")

GROUP_ID = 77
IN_PID_NAMESPACE = ("unshare", "--pid", "--kill-child")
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
