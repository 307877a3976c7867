"""Revocation, expiry and key rotation end a credential's access, and no other's."""

import errno
import fcntl
import os
import shutil
import tomllib
from datetime import UTC, datetime

import pytest

from harness.client import Client
from harness.etcd import MANAGERS, call_etcd, check_files, create_file
from harness.process import wait_until

STRIPE_SIZE = 2**20


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(servers=3, managers=3, capacity="64MiB")


def issue_config(cluster, name, *options):
    path = cluster.directory / f"{name}.toml"
    output = cluster.run("credential", "issue", "--role=node", "--output", path, *options).stdout
    assert read_credential(path)["id"] in output
    return path


def read_credential(config_path):
    return tomllib.loads(config_path.read_text())["credential"]


def check_command_fails(cluster, config_path, expected_text):
    result = cluster.run("--config", config_path, "ls", "/", expected_status=1)
    assert expected_text in result.stderr
    status = cluster.run_json("--config", config_path, "status", expected_status=1)
    assert {manager["state"] for manager in status["managers"]} == {"unknown"}
    assert status["problems"]
    for problem in status["problems"]:
        assert expected_text in problem["description"]
        assert "ldfs credential issue" in problem["remedy"]


def is_write_refused(file, stripe_index):
    try:
        file.pwrite(b"x", stripe_index * STRIPE_SIZE)
    except OSError as error:
        return error.errno == errno.EIO
    return False


def is_refused_by_all_servers(file):
    return all(is_write_refused(file, index) for index in range(8))


@pytest.mark.sanitizer
def test_revocation_ends_connections_and_survives_restarts(cluster):
    path = issue_config(cluster, "revoked")
    create_file(cluster, "/file")
    with Client(path) as client, Client(issue_config(cluster, "other")) as other_client:
        file, other_file = client.open("/shared"), other_client.open("/shared")
        file.pwrite(8 * STRIPE_SIZE * b"a", 0)
        cluster.kill("server-2", "manager-2")
        output = cluster.run("credential", "revoke", read_credential(path)["id"]).stdout
        assert "server-2, the manager at" in output
        for restarted_names in ([], cluster.get_node_names()):
            assert is_refused_by_all_servers(file)
            with pytest.raises(PermissionError):
                client.unlink("/file")
            cluster.kill(*restarted_names)
            cluster.up()
        assert is_refused_by_all_servers(file)
        check_command_fails(cluster, path, "is revoked")
        assert other_file.pread(8 * STRIPE_SIZE, 0) == 8 * STRIPE_SIZE * b"a"
    check_files(cluster, "/file")


@pytest.mark.parametrize("restarts_servers", [False, True])
def test_revocation_survives_the_loss_of_the_managers_data(start_cluster, restarts_servers):
    cluster = start_cluster(servers=2, capacity="64MiB")
    path = issue_config(cluster, "revoked")
    cluster.run("credential", "revoke", read_credential(path)["id"])
    if restarts_servers:
        cluster.kill(*cluster.get_node_names())
        cluster.start(*cluster.get_node_names("server"))
    else:
        cluster.kill(MANAGERS[0])
    cluster.wipe_disk(MANAGERS[0])
    cluster.run("manager", "recover", "--config", cluster.directory / "manager-0/manager.toml")
    cluster.up()
    check_command_fails(cluster, path, "is revoked")


def test_revocation_fails_until_enough_servers_have_stored_it(start_cluster):
    """N920: a recovery of the managers could undo it."""
    cluster = start_cluster(servers=2, capacity="64MiB")
    path = issue_config(cluster, "revoked")
    arguments = "credential", "revoke", read_credential(path)["id"]
    cluster.kill("server-0")
    assert "repeat the command" in cluster.run(*arguments, expected_status=1).stderr
    check_command_fails(cluster, path, "is revoked")
    cluster.up()
    cluster.run(*arguments)


def test_invalid_requests_change_nothing(start_cluster):
    cluster = start_cluster(servers=2, capacity="64MiB")
    path = issue_config(cluster, "node")
    admin_id = read_credential(cluster.config_path)["id"]
    result = cluster.run("--config", path, "credential", "revoke", admin_id, expected_status=1)
    assert "admin" in result.stderr
    assert "itself" in cluster.run("credential", "revoke", admin_id, expected_status=1).stderr
    for text in ("", admin_id[1:], "0" * 16, "g" * 16):
        assert "16 hex" in cluster.run("credential", "revoke", text, expected_status=2).stderr
    for text in ("", "0s", "2001-01-01", "2100-02-30", "9999-01-01", "tomorrow"):
        cluster.run("credential", "issue", "--role=node", "--expires", text, expected_status=2)
    cluster.run("ls", "/")


def test_an_expired_credential_loses_its_connections(start_cluster):
    cluster = start_cluster(servers=2, capacity="64MiB")
    lasting_path = issue_config(cluster, "lasting", "--expires=2100-01-01T02:00:00+02:00")
    assert read_credential(lasting_path)["expires"] == "2100-01-01T00:00:00Z"
    path = issue_config(cluster, "spaced", "--expires=2100-01-01 02:00:00+02:00")
    assert read_credential(path)["expires"] == "2100-01-01T00:00:00Z"
    path = issue_config(cluster, "expiring", "--expires=8s")
    expiry_text = read_credential(path)["expires"]
    with Client(path) as client:
        file = client.open("/file")
        file.pwrite(8 * STRIPE_SIZE * b"a", 0)
        wait_until(lambda: is_refused_by_all_servers(file), "the credential has expired")
        assert datetime.now(UTC) >= datetime.fromisoformat(expiry_text)
    check_command_fails(cluster, path, f"expired at {expiry_text}")
    cluster.run("--config", lasting_path, "stat", "/file")

    text = path.read_text()
    for old, new in ((expiry_text, "2100-01-01"), ("expires =", "# expires =")):
        path.write_text(text.replace(old, new))
        check_command_fails(cluster, path, "the credential was modified")


def test_waiting_flock_fails_with_eacces_when_the_credential_expires(start_cluster):
    cluster = start_cluster(servers=2, capacity="64MiB")
    with cluster.connect() as holder, holder.open("/file") as locked_file:
        locked_file.flock(fcntl.LOCK_EX)
        with Client(issue_config(cluster, "expiring", "--expires=6s")) as client:
            file = client.open("/file")
            for operation in (fcntl.LOCK_EX, fcntl.LOCK_SH | fcntl.LOCK_NB):
                with pytest.raises(PermissionError):
                    file.flock(operation)


def test_key_rotation_keeps_the_files_and_invalidates_the_old_keys(cluster, tmp_path):
    create_file(cluster, "/file")
    old_path = issue_config(cluster, "old")
    cluster.down()
    old_directory = tmp_path / MANAGERS[0]
    manager_directory = cluster.directory / MANAGERS[0]
    shutil.copytree(manager_directory, old_directory, ignore=shutil.ignore_patterns("data"))
    cluster.run("credential", "rotate-keys", cluster.directory)
    cluster.up()

    check_files(cluster, "/file")
    with Client(issue_config(cluster, "new")) as client:
        assert client.open("/file", os.O_RDONLY).pread(100, 0) == b"/file"
    check_command_fails(cluster, old_path, "not issued with the peer's cluster key")
    assert call_etcd(manager_directory, "maintenance/status")["version"]
    shutil.copy(manager_directory / "etcd-ca.crt", old_directory)
    with pytest.raises(OSError, match=r"certificate|EOF|reset|pipe|closed"):
        call_etcd(old_directory, "maintenance/status")
