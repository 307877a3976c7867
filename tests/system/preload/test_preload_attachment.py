"""How the preload library and a mount agree on a version and share memory."""

import errno
import fcntl
import os
import struct
import subprocess
from pathlib import Path

import pytest

from harness.mount import WITHOUT_TRACING
from harness.mount_scripts import make_command
from harness.mpi import LDFS_RUN
from harness.process import DEFAULT_TIMEOUT, run_ldfs, wait_until

IN_NETWORK_NAMESPACE = ("unshare", "--net")
IN_CONTAINER = (
    *("unshare", "--map-root-user", "--net", "--ipc", "--pid", "--mount-proc", "--kill-child"),
)
WRITER_SOURCE = """
descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
for offset in (0, 4):
    assert os.pwrite(descriptor, b"data", offset) == 4
regions = [line for line in open("/proc/self/maps") if "memfd:ldfs-preload" in line]
print([ctypes.string_at(int(line.split("-")[0], 16) + 16, 4) for line in regions] == [b"data"])
"""
# Makes the mount appear as another release. NEGOTIATE is a statement that can change `versions`.
OTHER_RELEASE_SOURCE = """
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>
int ioctl(int descriptor, unsigned long command, unsigned* versions) {
  if ((command & 0xffff) == 0xd772) { NEGOTIATE }
  return syscall(SYS_ioctl, descriptor, command, versions);
}
"""
REGION_SIZE = 32 * (12 << 20)


def run_writer(prefix, mount):
    """Return whether the writes used shared memory, and the messages."""
    command = make_command([*prefix, *LDFS_RUN], WRITER_SOURCE, [mount.path / "file"])
    result = subprocess.run(
        command, capture_output=True, text=True, timeout=DEFAULT_TIMEOUT, check=True
    )
    assert (mount.path / "file").read_bytes() == b"datadata"
    return result.stdout == "True\n", result.stderr


def preload_other_release(directory, statement):
    library = directory / "other_release.so"
    command = ["cc", "-shared", "-fPIC", f"-DNEGOTIATE={statement}", "-xc", "-o", library, "-"]
    subprocess.run(command, input=OTHER_RELEASE_SOURCE, text=True, check=True)
    return ["env", f"LD_PRELOAD={library}"]


def run_ioctl(file, number, argument, direction=3):
    buffer = bytearray(argument)
    command = direction << 30 | len(buffer) << 16 | 0xD700 | number
    return fcntl.ioctl(file, command, buffer), bytes(buffer)


@pytest.mark.parametrize(
    ("prefix", "mount_prefix"),
    [
        (IN_CONTAINER, ()),
        ((), WITHOUT_TRACING),
        (("prlimit", f"--fsize={1 << 20}"), ()),
    ],
    ids=["container", "untraceable", "size_limit"],
)
def test_process_shares_memory_with_the_mount(cluster, start_mount, prefix, mount_prefix):
    mount = start_mount(cluster.config_path, prefix=mount_prefix)
    assert run_writer(prefix, mount) == (True, "")
    maps = Path(f"/proc/{mount.process.pid}/maps")
    wait_until(lambda: "ldfs-preload" not in maps.read_text(), "the mount has freed the region")


def test_fallback_to_the_kernel_is_reported_once(cluster, start_mount):
    mount = start_mount(cluster.config_path, prefix=WITHOUT_TRACING)
    uses_region, messages = run_writer(IN_NETWORK_NAMESPACE, mount)
    assert not uses_region
    assert messages.count("shares no memory") == messages.count("Run the mount as root") == 1


def test_library_uses_the_kernel_on_a_mount_of_version_4(cluster, start_mount, tmp_path):
    prefix = preload_other_release(tmp_path, "errno = ENOTTY; return -1;")
    uses_region, messages = run_writer(prefix, start_mount(cluster.config_path))
    assert not uses_region
    assert "Install the client of ldfs 0.4.0 or older" in messages


def test_version_mismatch_names_the_release_to_install(cluster, start_mount, tmp_path):
    statement = "versions[0] = versions[1] = 90; syscall(SYS_ioctl, descriptor, command, versions);"
    statement += "versions[0] = versions[1] = 99; return 0;"
    mount = start_mount(cluster.config_path)
    uses_region, messages = run_writer(preload_other_release(tmp_path, statement), mount)
    release = run_ldfs("--version").stdout.strip()
    assert not uses_region
    assert f"and the mount 99 to 99. Install the client of {release}," in messages
    assert "versions 90 to 90" in mount.read_log()
    assert f"install the client of {release}" in mount.read_log()


def test_arguments_can_have_more_or_fewer_fields(mounts):
    with (mounts[0] / "file").open("wb") as file:
        version, greeting = run_ioctl(file, 0x72, struct.pack("II32x", 1, 1000))
        min_version, max_version = struct.unpack_from("II", greeting)
        assert min_version <= 6 <= version == max_version
        longer_greeting = struct.pack("II32x", 1, 6) + b"new field"
        assert run_ioctl(file, 0x72, longer_greeting) == (6, greeting + bytes(9))
        assert run_ioctl(file, 0x72, struct.pack("II", 6, 6)) == (6, greeting[:8])
        assert run_ioctl(file, 0x72, struct.pack("II", 4, 5)) == (0, greeting[:8])  # Release 0.5.0.


def test_mount_maps_only_a_sealed_memfd_with_its_token(mounts, tmp_path):
    def offer_region(descriptor, offered_token):
        try:
            run_ioctl(file, 0x73, offered_token + struct.pack("q", descriptor), direction=1)
        except OSError as error:
            return error.errno
        return 0

    token = bytes(range(16))
    memory = os.memfd_create("region", os.MFD_ALLOW_SEALING)
    with (
        (mounts[0] / "file").open("wb") as file,
        (tmp_path / "local").open("wb") as local_file,
        os.fdopen(memory),
    ):
        assert offer_region(-1, token) == errno.ENOENT
        assert offer_region(file.fileno(), token) == errno.EINVAL
        assert offer_region(local_file.fileno(), token) == errno.EINVAL
        os.write(memory, token)
        os.ftruncate(memory, REGION_SIZE)
        assert offer_region(memory, token) == errno.EINVAL
        os.ftruncate(memory, REGION_SIZE - 1)
        fcntl.fcntl(memory, fcntl.F_ADD_SEALS, fcntl.F_SEAL_SHRINK)
        assert offer_region(memory, token) == errno.EINVAL
        os.ftruncate(memory, REGION_SIZE)
        assert offer_region(memory, bytes(16)) == errno.EINVAL
        assert offer_region(memory, token) == 0
