"""The Debian packages, extracted outside the checkout and used without root."""

import json
import os
import pwd
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness.build import BUILD_DIRECTORY, REPOSITORY_ROOT
from harness.process import DEFAULT_TIMEOUT

PROGRAM = r"""
#include <fcntl.h>
#include <ldfs/ldfs.h>
#include <stdio.h>

int main(void) {
  ldfs_client *client;
  ldfs_file *file;
  uint64_t size;
  if (ldfs_connect(NULL, &client) || ldfs_open(client, "/checkpoint", O_RDONLY, 0, &file) ||
      ldfs_get_size(file, &size)) return 1;
  printf("%lu\n", size);
}
"""

CMAKE_PROJECT = """
cmake_minimum_required(VERSION 3.25)
project(print_size C)
find_package(ldfs 0.1 REQUIRED)
add_executable(print_size print_size.c)
target_link_libraries(print_size ldfs::ldfs)
"""


class Installation:
    """The package's files under `root`, and a shell that runs as "nobody" if the test is root."""

    def __init__(self, root):
        config_path = BUILD_DIRECTORY / "CPackConfig.cmake"
        subprocess.run(["cpack", "-G", "DEB", "--config", config_path, "-B", root], check=True)
        self.dependencies = {}
        for package in root.glob("*.deb"):
            subprocess.run(["dpkg-deb", "--extract", package, root], check=True)
            self.dependencies[package.name.split("_")[0]] = subprocess.check_output(
                ["dpkg-deb", "--field", package, "Depends"], text=True
            )
        root.chmod(0o755)
        self.home = root / "home"
        self.home.mkdir()
        self.credentials = {}
        if os.geteuid() == 0:
            user = pwd.getpwnam("nobody")
            os.chown(self.home, user.pw_uid, user.pw_gid)
            self.credentials = {"user": user.pw_uid, "group": user.pw_gid, "extra_groups": []}
        self.environment = {
            "PREFIX": f"{root}/usr",
            "PATH": f"{root}/usr/bin:/usr/bin",
            "LD_LIBRARY_PATH": f"{root}/usr/lib",
            "PKG_CONFIG_PATH": f"{root}/usr/lib/pkgconfig",
            "CC": "clang-19",
            "LDFS_CONFIG": "demo/client.toml",
        }

    def run_shell(self, command):
        return subprocess.check_output(
            ["bash", "-ec", command],
            cwd=self.home,
            env=self.environment,
            text=True,
            timeout=DEFAULT_TIMEOUT,
            **self.credentials,
        )


def check_checkpoint_and_restore(installation):
    installation.run_shell("ldfs bench checkpoint /checkpoint --writers 16 --size 47008000")
    installation.run_shell("ldfs cluster down demo && ldfs cluster up demo")
    restore = "ldfs bench restore /checkpoint --readers 5 --size 47008000 --json"
    assert json.loads(installation.run_shell(restore))["wrong_bytes"] == 0


def check_c_program(installation):
    (installation.home / "print_size.c").write_text(PROGRAM)
    (installation.home / "CMakeLists.txt").write_text(CMAKE_PROJECT)
    installation.run_shell("$CC print_size.c -o print_size $(pkg-config --cflags --libs ldfs)")
    installation.run_shell("cmake -G Ninja -B build && cmake --build build")
    assert installation.run_shell("./print_size && build/print_size").split() == ["47008000"] * 2


def check_completion(installation):
    completions = installation.run_shell(
        """source $PREFIX/share/bash-completion/completions/ldfs
        COMP_WORDS=(ldfs cluster d) COMP_CWORD=2; _ldfs ldfs d cluster; echo ${COMPREPLY[*]}
        COMP_WORDS=(ldfs cluster up --s) COMP_CWORD=3; _ldfs ldfs --s up; echo ${COMPREPLY[*]}
        COMP_WORDS=('~/bin/ldfs' credential issue --role n) COMP_CWORD=4
        HOME=$PREFIX _ldfs '~/bin/ldfs' n --role && echo ${COMPREPLY[*]}"""
    )
    assert completions.split() == ["down", "--servers", "node"]


def test_the_package_runs_the_main_job_without_root():
    # Other users cannot enter pytest's own temporary directory.
    with tempfile.TemporaryDirectory(prefix="ldfs-package-") as root:
        installation = Installation(Path(root))
        assert "etcd" not in installation.dependencies["ldfs-client"]
        assert all(name in installation.dependencies["ldfs"] for name in ("etcd", "ldfs-client"))
        try:
            installation.run_shell("ldfs cluster up demo --capacity 256MiB")
            check_checkpoint_and_restore(installation)
            check_c_program(installation)
            check_completion(installation)
            paths = installation.run_shell("ldfs run -- printenv LD_PRELOAD ROMIO_HINTS").split()
            assert all(path.startswith(root) and Path(path).exists() for path in paths)
        finally:
            installation.run_shell("ldfs cluster down demo")


@pytest.mark.parametrize("exists", [False, True])
def test_server_package_creates_the_state_directory(tmp_path, exists):
    directory = tmp_path if exists else tmp_path / "ldfs"
    script = (REPOSITORY_ROOT / "packaging/server/postinst").read_text()
    mocks = 'adduser() { :; }; systemctl() { :; }; install() { echo "$@"; }\n'
    command = ["sh", "-c", mocks + script.replace("/var/lib/ldfs", str(directory))]
    output = subprocess.check_output([*command, "postinst", "configure"], text=True, timeout=60)
    assert output == ("" if exists else f"-d -o ldfs -g ldfs {directory}\n")
