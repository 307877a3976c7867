"""A private file against clients with no credential, another cluster's, and another user's."""

import os
import shutil
import subprocess

import pytest

from harness.client import Client
from harness.metrics import scrape_metrics

SECRET = b"private contents"


def issue_config(cluster, name, *options):
    path = cluster.directory / f"{name}.toml"
    cluster.run("credential", "issue", "--output", path, *options)
    return path


def issue_user_config(cluster, uid):
    return issue_config(cluster, f"user-{uid}", "--uid", uid, "--gid", uid)


@pytest.fixture(autouse=True)
def private_file(cluster):
    """Create /secret for uid 1000 with mode 0600, and check after the test that it is unchanged."""
    with Client(issue_user_config(cluster, 1000)) as owner:
        with owner.open("/secret", mode=0o600) as file:
            file.pwrite(SECRET, 0)
        yield
        assert owner.open("/secret", os.O_RDONLY).pread(100, 0) == SECRET


def check_commands_fail(cluster, config_path, expected_text):
    copy_path = config_path.with_suffix(".copy")
    for command in (
        ["get", "/secret", copy_path],
        ["put", __file__, "/secret"],
        ["mv", "/secret", "/moved"],
        ["rm", "/secret"],
    ):
        result = cluster.run("--config", config_path, *command, expected_status=1)
        assert expected_text in result.stderr
    assert not copy_path.exists()


def test_no_credential(cluster, tmp_path):
    path = tmp_path / "anonymous.toml"
    path.write_text(cluster.config_path.read_text().partition("[credential]")[0])
    check_commands_fail(cluster, path, "credential")


def test_admin_credential_of_another_cluster(cluster, start_cluster, tmp_path):
    other = start_cluster(servers=1, replicas=1)
    addresses, separator, _ = cluster.config_path.read_text().partition("[credential]")
    path = tmp_path / "foreign.toml"
    path.write_text(addresses + separator + other.config_path.read_text().partition(separator)[2])
    check_commands_fail(cluster, path, "cluster")
    cluster.run("--config", path, "mount", tmp_path, expected_status=1)


def test_credential_of_another_user(cluster):
    path = issue_user_config(cluster, 2000)
    check_commands_fail(cluster, path, "uid 1000")
    with Client(path) as other:
        for flags in (os.O_RDONLY, os.O_WRONLY, os.O_RDWR | os.O_CREAT | os.O_TRUNC):
            with pytest.raises(PermissionError):
                other.open("/secret", flags)
        other.open("/own").pwrite(b"other contents", 0)
        with pytest.raises(PermissionError):
            other.rename("/own", "/secret")
    for command in (["server", "drain", "server-0"], ["scrub"]):
        assert "admin" in cluster.run("--config", path, *command, expected_status=1).stderr


def test_edited_credential(cluster, tmp_path):
    text = issue_user_config(cluster, 2000).read_text()
    path = tmp_path / "edited.toml"
    for old, new in (("uid = 2000", "uid = 1000"), ('"user"', '"admin"'), ('"user"', '"server"')):
        assert old in text
        path.write_text(text.replace(old, new))
        check_commands_fail(cluster, path, "credential")


def test_mount_with_user_credential_acts_as_that_user(cluster, start_mount):
    mount = start_mount(issue_user_config(cluster, 2000)).path
    with pytest.raises(PermissionError):
        (mount / "secret").read_bytes()
    (mount / "own").touch()
    assert (mount / "own").stat().st_uid == 2000


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can run processes as other users")
def test_node_mount_checks_each_local_user(cluster, start_mount):
    mount = start_mount(issue_config(cluster, "node", "--role", "node")).path

    def is_allowed(script, uid, extra_groups=()):
        options = {"user": uid, "group": uid, "extra_groups": extra_groups}
        return subprocess.call(script, shell=True, cwd=mount, **options) == 0

    for script in ("cat", "echo x >", "truncate -s 0", "chmod 666", "chown 2000", "rm -f"):
        assert not is_allowed(f"{script} secret", 2000)
    assert is_allowed("cat secret && chmod 640 secret", 1000)
    assert is_allowed("cat secret && ! test -w secret", 2000, extra_groups=range(900, 1001))
    assert not is_allowed("cat secret", 2000)
    assert is_allowed("touch program && chmod 6777 program", 1000)
    assert is_allowed("{ echo x && test ! -u program -a ! -g program; } 1<> program", 2000)


def test_close_keeps_a_mode_that_was_set_after_the_last_write(mounts):
    source = """
import os
for name in ("kept", "cleared"):
    with open(name, "wb", buffering=0) as file:
        file.write(b"data")
        os.chmod(name, 0o2755)
        if name == "cleared":
            file.write(b"data")
"""
    command = ["/usr/bin/python3", "-Ic", source]
    subprocess.run(command, user=1000, group=1000, cwd=mounts[0], check=True, timeout=60)
    modes = [(mounts[1] / name).stat().st_mode & 0o7777 for name in ("kept", "cleared")]
    assert modes == [0o2755, 0o755]


@pytest.mark.xfail(reason="N267: the managers check them", strict=True, raises=PermissionError)
def test_relative_path_needs_no_permission_on_ancestors(cluster, start_mount, monkeypatch):
    mount = start_mount(issue_user_config(cluster, 2000)).path
    (mount / "parent/child").mkdir(parents=True)
    with monkeypatch.context() as patch:
        patch.chdir(mount / "parent/child")
        (mount / "parent").chmod(0)
        os.close(os.open("file", os.O_WRONLY | os.O_CREAT))


@pytest.mark.xfail(reason="X5: each node has cluster.key", strict=True, raises=AssertionError)
def test_files_of_a_server_cannot_issue_a_credential(cluster):
    config_path = shutil.copy(cluster.config_path, cluster.directory / "server-0")
    cluster.run("--config", config_path, "credential", "issue", "--role=node", expected_status=1)


@pytest.mark.xfail(reason="X7: the endpoint checks none", strict=True, raises=AssertionError)
def test_metrics_need_a_credential(cluster):
    assert not scrape_metrics(cluster.directory / "server-0")
