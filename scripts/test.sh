#!/bin/bash
# Usage: scripts/test.sh [--quick | COMPONENT...]
# Installs missing packages, then lints, builds and tests everything. Each stage's output is in
# build/test-results. These run only a part of the release build's tests, and no linter:
#   --quick    The unit tests, one seed of each scenario, 200 swarm seeds, and the system tests that
#              the sanitizer builds also run.
#   COMPONENT  The tests in tests/COMPONENT, tests/unit/COMPONENT and tests/system/COMPONENT.
set -euo pipefail
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

core_count=${LDFS_JOBS:-$(nproc)}
# In seconds. A call on a deadlocked mount cannot be interrupted, so no timeout in a test ends it.
system_test_timeout=$((core_count >= 32 ? 2400 : 2400 * 32 / core_count))
results=$PWD/build/test-results
# The unit tests that --quick omits.
slow_test_regex='^(Seed[0-9]+\.|Model\.|Swarm\.(SeedsFrom[2-9]|Small[BS]|Degradation|KnownFailure))'

# run_stage NAME COMMAND...: runs COMMAND with its output in NAME.log, and reports the result.
run_stage() {
  local name=$1 start_time=$SECONDS
  shift
  if "$@" >"$results/$name.log" 2>&1; then
    echo "ok      $name ($((SECONDS - start_time)) s)"
  else
    echo "FAILED  $name ($((SECONDS - start_time)) s)"
    echo "$name" >>"$results/failed-stages"
    return 1
  fi
}

# Builds and the linters run at low priority, so that they do not starve concurrent tests.
# build_preset PRESET [BUILD_OPTION...]
build_preset() {
  run_stage "build-$1" nice cmake --build "build/$1" --parallel "$core_count" "${@:2}"
}

# run_unit_tests PRESET [CTEST_OPTION...]
run_unit_tests() {
  local timeout=900 # It ends a hang. The simulator is about 22 times slower under ThreadSanitizer.
  [[ $1 != tsan ]] || timeout=2700
  run_stage "unit-$1" nice -n 5 ctest --test-dir "build/$1" --parallel "$core_count" \
    --timeout "$timeout" --no-tests=error --output-on-failure --output-junit "$results/unit-$1.xml" "${@:2}"
}

# run_system_tests PRESET DIRECTORY... [PYTEST_OPTION...]
run_system_tests() {
  run_stage "system-$1" env LDFS_BUILD_DIR="build/$1" LDFS_LIBRARY_DIR=build/release/lib \
    timeout --foreground --verbose --kill-after 10 "$system_test_timeout" \
    /usr/bin/python3 -m pytest --numprocesses $(((core_count + 3) / 4)) \
    --durations 10 --junitxml "$results/system-$1.xml" "${@:2}"
}

test_release() {
  build_preset release || return
  run_system_tests release tests/system
  run_unit_tests release
}

test_asan() {
  build_preset asan || return
  # UBSan's vptr check opens a pipe, and reports a false error when no descriptor is left.
  run_unit_tests asan --exclude-regex ResumesAcceptingAfterDescriptorExhaustion
}

test_tsan() {
  build_preset tsan || return
  run_unit_tests tsan
}

test_client_archive() {
  if ! command -v micromamba >/dev/null; then
    echo "Skipping the client archive: install micromamba" >&2
    return 0
  fi
  run_stage build-client-archive nice scripts/build_client.sh || return
  run_stage client-archive /usr/bin/python3 -m pytest tests/system/check_client_archive.py \
    --junitxml "$results/client-archive.xml"
}

lint_sources() {
  run_stage lint nice -n 15 scripts/lint.sh
}

# Debian 12 has only Open MPI 4, which lacks the sessions model.
install_openmpi5() {
  export OPENMPI5_PREFIX=${OPENMPI5_PREFIX:-$PWD/build/openmpi5}
  [[ ! -x $OPENMPI5_PREFIX/bin/mpiexec ]] || return 0
  if command -v micromamba >/dev/null; then
    micromamba create --quiet --yes --prefix "$OPENMPI5_PREFIX" --channel conda-forge openmpi=5
  else
    echo "Skipping the tests with Open MPI 5: install micromamba, or set OPENMPI5_PREFIX" >&2
  fi
}

configure_preset() {
  cmake --preset "$1" -DBUILD_TESTING=ON >/dev/null
}

test_everything() {
  local preset pipeline
  for preset in release asan tsan; do configure_preset "$preset"; done
  for pipeline in test_release test_asan test_tsan lint_sources; do
    { "$pipeline" || true; } &
    ((core_count >= 16)) || wait
  done
  wait
  test_client_archive || true
  # A cluster under a sanitizer needs at least one whole core, which the stages above do not leave.
  for preset in asan tsan; do
    grep -qx "build-$preset" "$results/failed-stages" && continue
    { run_system_tests "$preset" tests/system -m sanitizer || true; } &
    ((core_count >= 16)) || wait
  done
  wait
}

test_quickly() {
  configure_preset release
  build_preset release || return 0
  run_system_tests release tests/system -m sanitizer &
  ((core_count >= 16)) || wait
  run_unit_tests release --exclude-regex "$slow_test_regex" &
  wait
}

# test_components COMPONENT...
test_components() {
  local component directory targets=() system_directories=()
  for component in "$@"; do
    for directory in "tests/$component" "tests/unit/$component"; do
      [[ ! -f $directory/CMakeLists.txt ]] || targets+=("$directory/all")
    done
    if compgen -G "tests/system/$component/test_*.py" >/dev/null; then
      system_directories+=("tests/system/$component")
      targets+=(product)
    fi
  done
  configure_preset release
  build_preset release --target "${targets[@]}" || return 0
  if [[ ${targets[*]} == */all* ]]; then
    run_unit_tests release --label-regex "^($(IFS='|' && echo "$*"))\$" || true
  fi
  ((${#system_directories[@]} == 0)) || run_system_tests release "${system_directories[@]}" || true
}

list_components() {
  dirname tests/*/CMakeLists.txt tests/unit/*/CMakeLists.txt tests/system/*/test_*.py |
    xargs basename --multiple | sort --unique
}

if (($# == 0)); then
  test_command=test_everything
elif [[ $* == --quick ]]; then
  test_command=test_quickly
elif ! printf '%s\n' "$@" | grep -vxFf <(list_components) >/dev/null; then
  test_command=test_components
else
  echo "Usage: scripts/test.sh [--quick | COMPONENT...]" >&2
  echo "Components: $(list_components | xargs)" >&2
  exit 2
fi

install_package_lists scripts/packages/*.txt
install_openmpi5
rm -rf "$results"
mkdir -p "$results"
touch "$results/failed-stages"
"$test_command" "$@"
/usr/bin/python3 scripts/summarize_tests.py "$results"
