"""Checkpoint and restore through `ldfs bench`."""

import json
import time
import zlib

import pytest

from harness.build import LDFS_PROGRAM
from harness.process import run_ldfs

MIB = 1024 * 1024


def write_checkpoint(cluster, path, *options, writers=16):
    result = cluster.run_json("bench", "checkpoint", path, "--writers", writers, *options)
    assert result["errors"] == 0
    assert 0 < result["p50_ms"] <= result["p99_ms"] <= result["max_ms"]
    return result


def restore_checkpoint(cluster, path, *options, readers=7, expected_status=0):
    arguments = ["bench", "restore", path, "--readers", readers, *options]
    return cluster.run_json(*arguments, expected_status=expected_status)


@pytest.mark.sanitizer
def test_records_of_all_sizes_cross_page_and_stripe_boundaries(cluster):
    for record_size, record_count, stripe_size in [
        (1, 9000, 8192),
        (47, 2000, 8192),
        (4700, 1000, MIB),
        (47008, 200, MIB),
        (5 * MIB, 5, MIB),
    ]:
        path, size = f"/records-{record_size}", record_size * record_count
        cluster.run("put", "/dev/null", path, "--stripe-size", stripe_size)
        options = ["--size", size + record_size - 1, "--record-size", record_size]
        assert write_checkpoint(cluster, path, *options)["records"] == record_count
        assert cluster.run_json("stat", path)["size"] == size
        result = restore_checkpoint(cluster, path, *options)
        assert (result["bytes"], result["wrong_bytes"]) == (size, 0)


def test_checkpoint_survives_sigkill_of_every_process(cluster):
    write_checkpoint(cluster, "/state", "--size=128MiB", writers=256)
    cluster.kill(*cluster.get_node_names())
    cluster.up()
    assert restore_checkpoint(cluster, "/state", "--size=128MiB", readers=100)["wrong_bytes"] == 0


def test_each_pattern_overwrites_the_whole_file(cluster):
    for seed, pattern in enumerate(["interleaved", "block", "uneven", "mixed"]):
        options = ["--size=10MB", f"--seed={seed}"]
        write_checkpoint(cluster, "/state", *options, "--pattern", pattern)
        assert restore_checkpoint(cluster, "/state", *options)["wrong_bytes"] == 0


@pytest.mark.parametrize("interface", ["c-api", "mount"])
def test_lists_write_and_compare_the_same_bytes_as_plain_calls(cluster, start_mount, interface):
    prefix, list_options = [], ["--list-length=7"]
    if interface == "mount":
        prefix = ["run", "--", LDFS_PROGRAM]
        list_options += ["--posix", start_mount(cluster.config_path).path]

    def run_lists(*arguments, expected_status=0):
        command = [*prefix, "bench", *arguments, "/state", *options, *list_options, "--json"]
        return json.loads(cluster.run(*command, expected_status=expected_status).stdout)

    options = ["--size=4700800", "--pattern=mixed"]
    result = run_lists("checkpoint", "--writers=4")
    assert result["records"] == 100
    assert result["allocation_cpu_ns"] > 0
    times = [result[f"{name}_unix_ns"] for name in ("start", "last_open", "last_call", "end")]
    assert times == sorted(times)
    assert sum(count for _, count in result["latency_histogram_ns"]) == 16
    assert sum(size for _, size in result["bytes_by_unix_second"]) == 4700800
    assert restore_checkpoint(cluster, "/state", *options)["wrong_bytes"] == 0
    assert run_lists("restore", "--readers=3")["compared_records"] == 100
    with cluster.connect().open("/state") as file:
        file.pwrite(bytes([file.pread(1, 500_000)[0] ^ 1]), 500_000)
        file.truncate(4700800 - 300_000)
    assert run_lists("restore", "--readers=3", expected_status=1)["wrong_bytes"] == 300_001


def test_lists_on_a_directory_require_the_preload_library(tmp_path):
    options = ["--writers=1", "--size=1MB", "--list-length=2", "--posix", tmp_path]
    assert "ldfs run" in run_ldfs("bench", "checkpoint", "/f", *options, expected_status=1).stderr


def test_time_limit_ends_a_checkpoint_early(cluster):
    result = write_checkpoint(cluster, "/state", "--size=1TB", "--time-limit=100ms", writers=2)
    size = result["min_rank_records"] * 2 * 47008
    assert restore_checkpoint(cluster, "/state", "--size", size)["wrong_bytes"] == 0


def test_file_per_writer(cluster):
    options = ["--size=10MB", "--pattern=file-per-writer"]
    write_checkpoint(cluster, "/state", *options, "--presize", writers=3)
    assert cluster.run("ls").stdout.split() == ["state.0", "state.1", "state.2"]
    assert restore_checkpoint(cluster, "/state", *options, readers=3)["wrong_bytes"] == 0


def test_zipf_writers_with_concurrent_readers(cluster):
    options = ["--size=10MB", "--pattern=zipf", "--duration=500ms", "--readers=4"]
    result = write_checkpoint(cluster, "/state", *options)
    assert len(result["records_by_rank"]) == 16
    assert result["compared_records"] >= 4
    assert result["wrong_bytes"] == 0


def test_restore_counts_changed_and_missing_bytes(cluster):
    options = ["--size=1MB", "--record-size=1000"]
    write_checkpoint(cluster, "/state", *options)
    with cluster.connect().open("/state") as file:
        file.pwrite(bytes([file.pread(1, 5000)[0] ^ 1]), 5000)
        file.truncate(1_000_000 - 10)
    assert restore_checkpoint(cluster, "/state", *options, expected_status=1)["wrong_bytes"] == 11
    assert restore_checkpoint(cluster, "/missing", *options, expected_status=1)["errors"] == 7


def test_rank_ranges_merge_into_one_result(tmp_path):
    options = ["/state", "--size=1MB", "--record-size=1000", "--posix", tmp_path, "--json"]
    start_time = int(time.time()) + 1
    for ranks in ("0-2", "3-7"):
        host_options = ["--writers=8", "--presize", "--ranks", ranks, "--start-at", start_time]
        output = run_ldfs("bench", "checkpoint", *options, *host_options).stdout
        (tmp_path / ranks).write_text(output)
    parts = [tmp_path / "0-2", tmp_path / "3-7"]

    merged = json.loads(run_ldfs("bench", "merge", *parts, "--json").stdout)
    assert merged["bytes"] == 1_000_000
    assert merged["start_unix_ns"] >= start_time * 10**9
    assert "3 of the job's 8" in run_ldfs("bench", "merge", parts[0], expected_status=1).stderr
    run_ldfs("bench", "restore", *options, "--readers=3")
    assert len(zlib.compress((tmp_path / "state").read_bytes())) >= 1_000_000


@pytest.mark.parametrize(
    "option",
    [
        "--record-size=0",
        "--record-size=2MB",
        "--ranks=2-4",
        "--readers=1",
        "--duration=1s",
        "--list-length=50000",
    ],
)
def test_invalid_option_is_a_usage_error(option):
    run_ldfs("bench", "checkpoint", "/f", "--writers=4", "--size=1MB", option, expected_status=2)
