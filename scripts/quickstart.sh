#!/bin/bash
# Usage: scripts/quickstart.sh [SIZE]
# Builds ldfs, writes a checkpoint of SIZE (default 256MiB) to a local cluster, kills every process
# of the cluster, restarts it, and verifies every byte.
set -euo pipefail
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

size=${1:-256MiB}

print_step() {
  printf '\n== %s\n' "$1"
}

run_ldfs() {
  echo "\$ ldfs $*"
  build/release/bin/ldfs "$@"
}

# kill_nodes PID_FILE...: sends SIGKILL, and waits until the processes have exited.
kill_nodes() {
  local pid pids
  mapfile -t pids < <(grep -h . "$@")
  kill -KILL "${pids[@]}"
  for pid in "${pids[@]}"; do
    while grep -qs '^State:.[^Z]' "/proc/$pid"/task/*/status; do sleep 0.05; done
  done
}

remove_cluster() {
  [[ ! -f $LDFS_CONFIG ]] || build/release/bin/ldfs cluster down "$directory" >/dev/null
  rm -rf "$directory"
}

print_step "Build"
scripts/build.sh

directory=$(mktemp --directory build/quickstart.XXXXXX)
export LDFS_CONFIG=$directory/client.toml
trap remove_cluster EXIT

print_step "Start 4 servers and a manager; every byte gets two copies"
run_ldfs cluster up "$directory" --servers 4 --replicas 2

print_step "256 writers share one file, in 47,008-byte records"
run_ldfs bench checkpoint /checkpoint --writers 256 --size "$size"

print_step "Kill every process with SIGKILL, and restart the cluster"
kill_nodes "$directory"/*/pid
run_ldfs cluster up "$directory"

print_step "100 readers compare every byte"
run_ldfs bench restore /checkpoint --readers 100 --size "$size"

print_step "Kill one server, and compare every byte without it"
kill_nodes "$directory/server-0/pid"
run_ldfs bench restore /checkpoint --readers 100 --size "$size"

print_step "The checkpoint was restored byte for byte, twice. Removing the cluster."
