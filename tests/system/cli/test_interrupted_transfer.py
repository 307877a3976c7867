"""Signals to `ldfs put`, and destinations that `ldfs get` must not replace."""

import contextlib
import os
import signal
import subprocess

import pytest

from harness.build import LDFS_PROGRAM
from harness.process import DEFAULT_TIMEOUT, is_stopped, wait_until


def list_temporary_files(cluster):
    return [name for name in cluster.run("ls").stdout.split() if name.startswith(".ldfs")]


@contextlib.contextmanager
def start_put(cluster, *arguments, **options):
    command = [str(LDFS_PROGRAM), *arguments, "put", "-", "/file"]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, env=cluster.environment, **options
    ) as process:
        wait_until(lambda: list_temporary_files(cluster), "put has created its file")
        yield process


def test_signal_with_end_of_input_preserves_destination(cluster):
    cluster.run("put", "-", "/file", input="old")
    for signal_number in [signal.SIGINT, signal.SIGTERM] * 10:
        with start_put(cluster) as process:
            os.kill(process.pid, signal.SIGSTOP)
            wait_until(lambda: is_stopped(process.pid), "put is stopped")
            process.stdin.close()
            process.send_signal(signal_number)
            process.send_signal(signal.SIGCONT)
            assert process.wait(DEFAULT_TIMEOUT) == 1
        assert cluster.run("get", "/file", "-").stdout == "old"
        assert list_temporary_files(cluster) == []


@pytest.mark.parametrize("is_ignored", [False, True])
def test_hangup_leaves_no_temporary_file(cluster, is_ignored):
    cluster.run("put", "-", "/file", input="old")
    action = signal.SIG_IGN if is_ignored else signal.SIG_DFL
    with start_put(cluster, preexec_fn=lambda: signal.signal(signal.SIGHUP, action)) as process:
        process.send_signal(signal.SIGHUP)
        process.communicate(b"new", DEFAULT_TIMEOUT)
        assert process.returncode == (0 if is_ignored else 1)
    assert cluster.run("get", "/file", "-").stdout == ("new" if is_ignored else "old")
    assert list_temporary_files(cluster) == []


def test_get_past_the_file_size_limit_leaves_no_temporary_file(cluster, tmp_path):
    cluster.run("put", "-", "/file", input="data")
    command = ["prlimit", "--fsize=2", LDFS_PROGRAM, "get", "/file", tmp_path / "copy"]
    result = subprocess.run(
        command, env=cluster.environment, capture_output=True, timeout=DEFAULT_TIMEOUT, check=False
    )
    assert result.returncode == 1
    assert b"File too large" in result.stderr
    assert list(tmp_path.glob(".ldfs*")) == []


def test_signal_after_the_copy_preserves_destination(cluster):
    cluster.run("put", "-", "/file", input="old")
    with start_put(cluster) as process:
        cluster.pause("manager-0")
        process.stdin.close()
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(0.5)  # The copy ends, and `put` waits for the manager.
        process.terminate()
        cluster.resume("manager-0")
        assert process.wait(DEFAULT_TIMEOUT) == 1
    assert cluster.run("get", "/file", "-").stdout == "old"
    assert list_temporary_files(cluster) == []


def test_failed_put_says_that_it_may_have_replaced_the_destination(start_cluster):
    cluster = start_cluster(servers=2)
    cluster.run("put", "-", "/file", input="old")
    with start_put(cluster, stderr=subprocess.PIPE) as process:
        # The rename waits for this server's copy of the namespace.
        cluster.pause("server-1")
        process.stdin.close()
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(2)
        process.terminate()
        assert process.wait(DEFAULT_TIMEOUT) == 1
        message = process.stderr.read()
    cluster.resume("server-1")
    if cluster.run("get", "/file", "-").stdout != "old":
        assert b"replaced the destination" in message
    else:
        assert b"has replaced" not in message


def test_put_reports_an_unknown_outcome_when_its_credential_expires(start_cluster, tmp_path):
    cluster = start_cluster(servers=2)
    cluster.run("put", "-", "/file", input="old")
    config_path = tmp_path / "expiring.toml"
    cluster.run("credential", "issue", "--role=node", "--expires=10s", "--output", config_path)
    with start_put(cluster, "--config", config_path, stderr=subprocess.PIPE) as process:
        cluster.pause("server-1")
        process.stdin.close()
        assert process.wait(DEFAULT_TIMEOUT) == 1
        message = process.stderr.read()
    cluster.resume("server-1")
    assert cluster.run("get", "/file", "-").stdout == "old" or b"may have replaced" in message


def test_get_refuses_a_dangling_link(cluster, tmp_path):
    cluster.run("put", "-", "/file", input="data")
    link = tmp_path / "link"
    link.symlink_to("missing")
    assert "dangling" in cluster.run("get", "/file", link, expected_status=1).stderr
    assert link.is_symlink()


def test_get_reports_a_deferred_write_error(cluster, tmp_path):
    cluster.run("put", "-", "/file", input="data")
    strace = ["strace", "-f", "--trace=fsync", "--inject=fsync:error=EDQUOT"]
    command = [*strace, LDFS_PROGRAM, "get", "/file", tmp_path / "copy"]
    result = subprocess.run(command, env=cluster.environment, capture_output=True, check=False)
    assert result.returncode == 1
    assert not (tmp_path / "copy").exists()


def test_transfer_with_a_closed_standard_stream_fails(cluster):
    cluster.run("put", "-", "/file", input="12345678")  # An eventfd accepts 8 bytes.
    for arguments in (
        "get /file - <&- >&-",
        "get /file /dev/fd/1 <&- >&-",
        "get /missing - <&- >&- 2>&-",
        "put - /file <&-",
        "put /dev/stdin /file <&-",
    ):
        command = ["sh", "-c", f'exec "$0" {arguments}', LDFS_PROGRAM]
        result = subprocess.run(
            command, env=cluster.environment, timeout=DEFAULT_TIMEOUT, check=False
        )
        assert result.returncode == 1, arguments
    assert cluster.run("get", "/file", "-").stdout == "12345678"
