"""Fixtures that mount clusters; a pytest plugin."""

import itertools
import os
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.mount import Mount


@pytest.fixture
def start_mount(request: pytest.FixtureRequest, tmp_path: Path) -> Callable[..., Mount]:
    """Return a function that takes a client configuration's path and options of `ldfs mount`."""
    if not os.access("/dev/fuse", os.R_OK | os.W_OK):
        pytest.skip("/dev/fuse is not accessible")
    indexes = itertools.count()

    def start(config_path: Path, *options: str, prefix: Sequence[str] = ()) -> Mount:
        mount = Mount(config_path, tmp_path / f"mount-{next(indexes)}", *options, prefix=prefix)
        request.addfinalizer(mount.unmount)
        return mount

    return start


@pytest.fixture
def mounts(cluster: Cluster, start_mount: Callable[..., Mount]) -> list[Path]:
    """Two mount points of `cluster`. A single mount hides the effects of the kernel's caches."""
    return [start_mount(cluster.config_path).path for _ in range(2)]


@pytest.fixture
def descriptors(mounts: list[Path]) -> Iterator[tuple[int, int]]:
    """Descriptors of one empty file on two mounts. A write to one outdates the other's size."""
    with (mounts[0] / "file").open("w+b") as local, (mounts[1] / "file").open("r+b") as remote:
        yield local.fileno(), remote.fileno()
