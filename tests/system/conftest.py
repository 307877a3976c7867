"""Fixtures that start real clusters. LDFS_BUILD_DIR selects the build; see harness/build.py."""

import itertools

import pytest

from harness.cluster import Cluster

pytest_plugins = ["harness.mount_fixtures"]

CLUSTERS = pytest.StashKey[list[Cluster]]()


@pytest.fixture
def adopt_cluster(request):
    """Return a function that has its Cluster argument destroyed after the test, and returns it.

    The test fails if a node logs a failed invariant or a sanitizer report.
    """
    clusters = request.node.stash.setdefault(CLUSTERS, [])

    def adopt(cluster):
        clusters.append(cluster)
        request.addfinalizer(lambda: destroy_cluster(cluster))
        return cluster

    return adopt


@pytest.fixture
def start_cluster(adopt_cluster, tmp_path):
    """Return a function that takes the options of `ldfs cluster up` and returns the Cluster."""
    numbers = itertools.count()

    def start(**options):
        cluster = adopt_cluster(Cluster(tmp_path / f"cluster-{next(numbers)}"))
        cluster.up(**options)
        return cluster

    return start


def destroy_cluster(cluster):
    cluster.destroy()
    assert not cluster.find_crash_reports(), cluster.format_log_tails()


@pytest.fixture
def cluster(start_cluster):
    """A cluster of its own for the test: 4 servers, 2 replicas and 1 manager."""
    return start_cluster()


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    """Attach the end of each node's log to the report of a failed test."""
    report = (yield).get_result()
    if report.failed:
        for cluster in item.stash.get(CLUSTERS, []):
            report.sections.append((f"logs in {cluster.directory}", cluster.format_log_tails()))
