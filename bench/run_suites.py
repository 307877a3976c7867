"""Runs benchmark suites repeatedly, and prints each figure's median and range."""

import argparse
import json
import statistics
import sys
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

from suites import (
    applications,
    disk,
    failover,
    job_start,
    large_server,
    leases,
    lists,
    longevity,
    many_nodes,
    metadata,
    mount,
    node,
    opens,
    parity,
    partition,
    pipeline,
    quotas,
    rack,
    roofline,
    scale,
    server,
    throughput,
)
from suites.measurement import Figures

SUITES: dict[str, Callable[[Path], Figures]] = {
    "checkpoint": throughput.measure_checkpoint,
    "disk-costs": disk.measure_disk_costs,
    "light-load": disk.measure_light_load,
    "patterns": throughput.measure_patterns,
    "overwrite": throughput.measure_overwrite,
    "ingest": throughput.measure_ingest,
    "roofline": roofline.measure_modeled_device,
    "roofline-directory": roofline.measure_directory,
    "large-server": large_server.measure_large_server,
    "server": server.measure_server,
    "cores": server.measure_cores,
    "mount": mount.measure_mount,
    "one-mount": mount.measure_one_mount,
    "node-records": node.measure_records,
    "node-patterns": node.measure_patterns,
    "node-libraries": node.measure_libraries,
    "opens": mount.measure_opens,
    "shared-file": opens.measure_shared_file,
    "job-start": job_start.measure_job_start,
    "mpi-io": applications.measure_mpi_io,
    "call-sizes": applications.measure_call_sizes,
    "fortran": applications.measure_fortran,
    "names": mount.measure_names,
    "metadata": metadata.measure_metadata,
    "lists": lists.measure_lists,
    "list-rate": pipeline.measure_list_rate,
    "list-client": pipeline.measure_list_client,
    "list-pauses": pipeline.measure_list_pauses,
    "leases": leases.measure_leases,
    "quotas": quotas.measure_quotas,
    "parity": parity.measure_parity,
    "failover": failover.measure_failover,
    "partition": partition.measure_partition,
    "slow-server": failover.measure_slow_server,
    "pauses": failover.measure_pauses,
    "overlaps": failover.measure_overlaps,
    "saturation": failover.measure_saturation,
    "retention": longevity.measure_retention,
    "compaction": longevity.measure_compaction,
    "extents": longevity.measure_extents,
    "growth": longevity.measure_growth,
    "scale": scale.measure_scale,
    "many-nodes": many_nodes.measure_many_nodes,
    "many-nodes-modeled": many_nodes.measure_modeled_device,
    "rack": rack.measure_rack_loss,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/run.sh", description=__doc__)
    parser.add_argument(
        "suites",
        nargs="*",
        default=["checkpoint", "patterns", "overwrite"],
        help=f"any of {', '.join(SUITES)}; the default is the first three",
    )
    parser.add_argument("--directory", type=Path, default=Path("build"), help="on the disk to use")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--output", type=Path, help="a JSON file for the values of all runs")
    arguments = parser.parse_args()
    if unknown_suites := set(arguments.suites) - set(SUITES):
        parser.error(f"unknown suites {sorted(unknown_suites)}; expected any of {list(SUITES)}")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    results: dict[str, list[float]] = defaultdict(list)
    for _ in range(arguments.repeats):
        for suite in arguments.suites:
            for name, value in SUITES[suite](arguments.directory.resolve()):
                print(f"{name} {value:.5g}", file=sys.stderr)
                results[name].append(value)
    for name, values in results.items():
        print(f"{name}: {statistics.median(values):.4g} ({min(values):.4g}-{max(values):.4g})")
    if arguments.output:
        arguments.output.write_text(json.dumps(results) + "\n")


if __name__ == "__main__":
    main()
