"""Locations of the programs and libraries under test."""

import os
from pathlib import Path

REPOSITORY_ROOT = Path(__file__).resolve().parents[3]
SYSTEM_TEST_DIRECTORY = REPOSITORY_ROOT / "tests/system"
BUILD_DIRECTORY = REPOSITORY_ROOT / os.environ.get("LDFS_BUILD_DIR", "build/release")
LDFS_PROGRAM = BUILD_DIRECTORY / "bin/ldfs"
# An uninstrumented process cannot load a sanitizer build's libraries, so they are set separately.
LIBRARY_DIRECTORY = REPOSITORY_ROOT / os.environ.get("LDFS_LIBRARY_DIR", BUILD_DIRECTORY / "lib")
