#!/bin/bash
# Usage: bench/run.sh [--help] [OPTION...] [SUITE...]
# Builds ldfs and measures it on this machine. Without a SUITE, compares its throughput with fio's.
set -euo pipefail
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/../scripts/common.sh"

install_packages fio fuse3 gfortran iproute2 libhdf5-openmpi-dev libpnetcdf-dev mpich nftables \
  openmpi-bin python3 >&2
scripts/build.sh >&2
PYTHONPATH=tests/system:bench exec /usr/bin/python3 bench/run_suites.py "$@"
