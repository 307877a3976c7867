#!/usr/bin/env python3
"""Writes, restores and overwrites a checkpoint on a new cluster of many hosts.

Run the same command on all hosts, with each host's --index and --role. The first host is a manager
and the coordinator, and prints the results. It sends the new cluster's keys to the others in the
clear, so use a private network. The cluster stays up for later commands, until `stop`.

  check       measures every host's speed and links, and leaves out the worst
  start       replaces the cluster with an empty one, and mounts it on the clients
  checkpoint  writes the file
  restart     kills every server and manager, and starts them again
  upgrade     restarts them and the mounts with --build and --env, and keeps the data
  restore     reads the file with another rank count, and compares it
  model       runs the traffic model, which bounds the checkpoint on this network
  limit       sends bare messages for as long as the last checkpoint took, and compares the two
  overwrite   overwrites a file with shifted ranks, and checks the history; inject faults meanwhile
  stop        ends all processes, and deletes the data
  recover     alone and on one host: starts its processes again after a power loss

STAGE:OPTION=VALUE,... overrides options for one stage, as in checkpoint:kill-at=20,probe.
"""

import argparse
import copy
import resource
import sys
from collections.abc import Callable
from functools import partial
from pathlib import Path

from cluster_job import benchmark_stages, cluster_stages, model_stages, overwrite_stage
from cluster_job.host import STAGE_PROCESSES, Host
from cluster_job.session import Session

STAGES: dict[str, Callable[[Session, argparse.Namespace], None]] = {
    "check": cluster_stages.check_hosts,
    "start": cluster_stages.start_cluster,
    "checkpoint": benchmark_stages.run_checkpoint,
    "restart": cluster_stages.restart_cluster,
    "upgrade": cluster_stages.upgrade_cluster,
    "restore": benchmark_stages.run_restore,
    "model": model_stages.run_model,
    "limit": model_stages.run_limit,
    "overwrite": overwrite_stage.run_overwrite,
    "stop": cluster_stages.stop_cluster,
}


def create_stage_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(add_help=False, allow_abbrev=False)
    add_option = parser.add_argument_group("check").add_argument
    add_option("--link-timeout", type=float, default=11, help="seconds for all echoes")
    add_option("--min-speed", type=float, default=60, help="percent of the median client's")
    add_option("--max-excluded", type=float, default=2, help="percent of each role, rounded up")

    add_option = parser.add_argument_group("start, restart and upgrade").add_argument
    add_option("--build", type=Path, help="the cluster's bin/ and lib/; default: --tools")
    add_option("--env", action="append", default=[], help="NAME=VALUE for its nodes and clients")
    add_option("--data", type=Path, help="where the nodes keep their data; default: --state")
    add_option("--servers", type=int, help="use only this many")
    add_option("--rack-size", type=int, help="consecutive servers in each failure domain")
    add_option("--clients", type=int, help="use only this many")
    add_option("--serve-timeout", type=float, default=60, help="seconds until the cluster serves")
    add_option("--ok-timeout", type=float, default=10, help="further seconds to wait for health ok")

    add_option = parser.add_argument_group("checkpoint, restore, model and limit").add_argument
    add_option("--interface", choices=["mount", "c-api"], default="mount")
    add_option("--writers", type=int, default=4000)
    add_option("--readers", type=int, default=3000)
    add_option("--size", default="2TB")
    add_option("--record-size", type=int, default=47008, help="bytes")
    add_option("--list-length", type=int, default=178, help="records in one call")
    add_option("--start-delay", type=float, default=1.5, help="seconds for the ranks to start")
    add_option("--time-limit", type=int, default=150, help="seconds after which no call starts")
    add_option("--kill-at", type=float, default=0, help="second at which one server is killed")
    add_option("--probe", action="store_true", help="time another job's 4 KiB writes meanwhile")
    add_option("--print-interval", type=float, default=5, help="seconds between progress lines")
    add_option("--model-duration", type=float, default=5, help="seconds")
    add_option("--model-setup-time", type=float, default=3, help="seconds for its connections")
    add_option("--model-partners", type=int, default=16, help="backups to choose from, or 0")
    add_option("--model-options", default="", help="further options of traffic_model")

    add_option = parser.add_argument_group("overwrite").add_argument
    add_option("--overwrite-ranks", type=int, default=256)
    add_option("--overwrite-size", default="8GB")
    add_option("--overwrite-duration", type=float, default=45, help="seconds")
    return parser


def parse_options() -> tuple[argparse.Namespace, list[tuple[str, argparse.Namespace]]]:
    """Return the common options, and each stage with its own."""
    stage_parser = create_stage_parser()
    parser = argparse.ArgumentParser(
        description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
        parents=[stage_parser],
    )
    add_option = parser.add_argument
    add_option("stages", nargs="+", metavar="STAGE")
    add_option("--hosts-file", type=Path, required=True, help="the names of all hosts")
    add_option("--index", type=int, required=True, help="of this host in that file, from 0")
    add_option("--role", choices=cluster_stages.ROLES, required=True)
    add_option("--output", type=Path, required=True, help="this host's directory for logs")
    add_option("--state", type=Path, default="/var/tmp/ldfs-job", help="for keys and mounts")
    add_option(
        "--tools",
        type=Path,
        default=Path(__file__).parents[1] / "build/release",
        help="the directory whose bin/ has the benchmark (ldfs) and traffic_model",
    )
    add_option("--join-timeout", type=float, default=90, help="seconds to wait for all hosts")
    add_option("--join-grace", type=float, default=8, help="seconds to wait for the last 2%%")
    add_option("--silence-timeout", type=float, default=20, help="seconds until a host is dropped")
    options = parser.parse_intermixed_args()
    options.build = options.build or options.tools
    stages = []
    for text in options.stages if options.stages != ["recover"] else []:
        name, _, overrides = text.partition(":")
        if name not in STAGES:
            parser.error(f"unknown stage {name!r}; the stages are {', '.join(STAGES)}")
        arguments = [f"--{override}" for override in overrides.split(",") if override]
        stages.append((text, stage_parser.parse_args(arguments, copy.copy(options))))
    return options, stages


def main() -> int:
    options, stages = parse_options()
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    host = Host(options)
    host.start_echo_server()
    if options.stages == ["recover"]:
        overwrite_stage.start_recorder(host)
        host.start_node()
        return 0
    # A new command ends the previous one.
    host.processes.replace_process("job")
    host.processes.kill_processes(*STAGE_PROCESSES)
    session = Session(host, " ".join(options.stages))
    for text, stage_options in stages:
        session.run_stage(text, partial(STAGES[text.partition(":")[0]], session, stage_options))
    session.finish()
    return int(session.has_failed)


if __name__ == "__main__":
    sys.exit(main())
