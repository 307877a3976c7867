"""Hard links and extended attributes, through two mounts and the standard tools."""

import errno
import os
import subprocess

import pytest


def test_hard_links_share_a_file_until_the_last_is_removed(mounts):
    local, remote = mounts
    (local / "latest").write_bytes(b"step 1")
    os.link(local / "latest", local / "step-1")
    statuses = [(remote / name).stat() for name in ("latest", "step-1")]
    assert os.path.samestat(*statuses)
    assert (statuses[1].st_nlink, statuses[1].st_size) == (2, 6)
    with (remote / "step-1").open("ab") as file:
        file.write(b" done")
    (remote / "latest").rename(remote / "step-1")  # Both names stay.
    assert (remote / "latest").read_bytes() == b"step 1 done"

    (local / "partial").write_bytes(b"step 2")
    (local / "partial").replace(local / "latest")
    with (remote / "step-1").open("rb") as file:
        assert os.fstat(file.fileno()).st_nlink == 1
        (local / "step-1").unlink()
        assert os.fstat(file.fileno()).st_nlink == 0
        assert file.read() == b"step 1 done"


def test_extended_attributes_are_visible_on_another_mount(mounts):
    local, remote = (mount / "file" for mount in mounts)
    local.touch()
    values = {"user.empty": b"", "user.large": bytes(range(256)) * 256}
    for name, value in values.items():
        os.setxattr(local, name, value, os.XATTR_CREATE)
    assert {name: os.getxattr(remote, name) for name in os.listxattr(remote)} == values
    os.removexattr(local, "user.large")
    with pytest.raises(OSError, match=os.strerror(errno.ENODATA)):
        os.setxattr(remote, "user.large", b"", os.XATTR_REPLACE)
    with pytest.raises(OSError, match=os.strerror(errno.EOPNOTSUPP)):
        os.setxattr(remote, "trusted.name", b"")


@pytest.mark.parametrize(
    "script",
    [
        'cp -a "$0" "$1"',
        'rsync -aHXS "$0/" "$1"',
        'mkdir "$1" && tar --xattrs -C "$0" -c . | tar --xattrs -C "$1" -x',
    ],
)
def test_tools_copy_links_and_attributes(mounts, script):
    source = mounts[0] / "source"
    (source / "run").mkdir(parents=True)
    (source / "run/state").write_bytes(b"state")
    os.setxattr(source / "run/state", "user.checksum", b"0123")
    subprocess.run(["cp", "-al", source / "run", source / "rotated"], check=True)
    subprocess.run(["bash", "-ec", script, source, mounts[0] / "copy"], check=True)
    copy = mounts[1] / "copy"
    assert (copy / "run/state").samefile(copy / "rotated/state")
    assert (copy / "run/state").stat().st_nlink == 2
    assert (copy / "rotated/state").read_bytes() == b"state"
    assert os.getxattr(copy / "rotated/state", "user.checksum") == b"0123"


@pytest.mark.parametrize("mode", ["rb", "r+b"])
@pytest.mark.parametrize("linking_mount", [0, 1], ids=["local", "remote"])
def test_open_file_can_be_linked_after_its_first_name_is_removed(mounts, mode, linking_mount):
    (mounts[0] / "first").write_bytes(b"data")
    with (mounts[0] / "first").open(mode):
        (mounts[linking_mount] / "second").hardlink_to(mounts[linking_mount] / "first")
        (mounts[0] / "first").unlink()
        (mounts[0] / "third").hardlink_to(mounts[0] / "second")
    assert (mounts[1] / "third").stat().st_nlink == 2
