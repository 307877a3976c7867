#!/bin/bash
# Installs missing packages and builds the ldfs program and libraries in build/release.
set -euo pipefail
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

install_package_lists scripts/packages/build.txt
[[ -f build/release/build.ninja ]] || cmake --preset release -DBUILD_TESTING=OFF
cmake --build build/release --target product
