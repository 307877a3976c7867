"""Servers on file systems that another program fills.

LDFS_TEST_FILE_SYSTEMS="ext4 xfs" selects other types than tmpfs. They need root and loop devices.
"""

import os
import subprocess
import sys

import pytest

from faults.full_file_systems import TRIALS
from faults.network import ISOLATION_COMMAND
from harness.build import SYSTEM_TEST_DIRECTORY
from harness.process import DEFAULT_TIMEOUT

FILE_SYSTEM_TYPES = os.environ.get("LDFS_TEST_FILE_SYSTEMS", "tmpfs").split()


@pytest.mark.parametrize("file_system_type", FILE_SYSTEM_TYPES)
@pytest.mark.parametrize("trial", TRIALS)
def test_full_file_system(tmp_path, trial, file_system_type):
    command = [*ISOLATION_COMMAND, sys.executable, "-m", "faults.full_file_systems"]
    if file_system_type != "tmpfs":
        command.remove("--map-root-user")  # A user namespace cannot mount a block device.
    subprocess.run(
        [*command, trial, file_system_type, tmp_path],
        env={**os.environ, "PYTHONPATH": str(SYSTEM_TEST_DIRECTORY)},
        check=True,
        timeout=3 * DEFAULT_TIMEOUT,
    )
