"""Known differences from the permission checks of a local file system."""

import os
import subprocess

import pytest

from harness.process import DEFAULT_TIMEOUT

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can change its user")


def expect_failure(reason):
    return pytest.mark.xfail(reason=reason, strict=False, raises=AssertionError)


def start_as_user(directory, source, **options):
    command = ["/usr/bin/python3", "-c", f"import os; {source}"]
    return subprocess.Popen(command, user=1000, group=1000, cwd=directory, **options)


@expect_failure("N992: the kernel resolves `..` without a request")
def test_parent_component_needs_search_permission(mounts):
    (mounts[0] / "private").mkdir(mode=0o700)
    (mounts[0] / "file").touch()
    assert start_as_user(mounts[0], "os.stat('private/../file')").wait(DEFAULT_TIMEOUT) != 0


@expect_failure("N993: the close clears the bits, whatever the age of the write")
def test_close_keeps_set_id_bits_that_another_node_set_after_the_write(mounts):
    (mounts[0] / "file").touch()
    os.chown(mounts[0] / "file", 1000, 1000)
    source = "file = os.open('file', os.O_WRONLY); os.write(file, b'x'); print(flush=True); input()"
    with start_as_user(mounts[0], source, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as writer:
        writer.stdout.readline()
        (mounts[1] / "file").chmod(0o4755)
        writer.communicate(b"\n", DEFAULT_TIMEOUT)
    assert (mounts[1] / "file").stat().st_mode & 0o7777 == 0o4755


@expect_failure("N994: the target's lookup returns another node id")
def test_refused_rename_between_links_keeps_a_bind_mount(mounts, tmp_path):
    directory = mounts[0] / "directory"
    directory.mkdir(mode=0o755)
    (directory / "source").write_text("covered")
    os.link(directory / "source", directory / "target")
    (tmp_path / "cover").write_text("cover")
    script = """mount --bind "$1" target
        setpriv --reuid 1000 --regid 1000 --clear-groups \
            /usr/bin/python3 -c 'import os; os.rename("source", "target")'
        cat target"""
    command = ["unshare", "--mount", "sh", "-c", script, "sh", tmp_path / "cover"]
    output = subprocess.check_output(command, cwd=directory, text=True, timeout=DEFAULT_TIMEOUT)
    assert output == "cover"
