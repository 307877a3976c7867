#!/bin/bash
# Installs missing packages, then lints, builds and tests everything. Each stage's output is in
# build/test-results.
set -euo pipefail
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

core_count=$(nproc)
# In seconds. A call on a deadlocked mount cannot be interrupted, so no timeout in a test ends it.
system_test_timeout=$((core_count >= 32 ? 2400 : 2400 * 32 / core_count))
results=$PWD/build/test-results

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
build_preset() {
  run_stage "build-$1" nice cmake --build "build/$1" --parallel "$core_count"
}

# run_unit_tests PRESET [CTEST_OPTION...]
run_unit_tests() {
  run_stage "unit-$1" nice -n 5 ctest --test-dir "build/$1" --parallel "$core_count" \
    --timeout 900 --no-tests=error --output-on-failure --output-junit "$results/unit-$1.xml" "${@:2}"
}

# run_system_tests PRESET [PYTEST_OPTION...]
run_system_tests() {
  run_stage "system-$1" env LDFS_BUILD_DIR="build/$1" LDFS_LIBRARY_DIR=build/release/lib \
    timeout --foreground --verbose --kill-after 10 "$system_test_timeout" \
    /usr/bin/python3 -m pytest tests/system --numprocesses $(((core_count + 3) / 4)) \
    --durations 10 --junitxml "$results/system-$1.xml" "${@:2}"
}

test_release() {
  build_preset release || return
  run_system_tests release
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

install_package_lists scripts/packages/*.txt
install_openmpi5
rm -rf "$results"
mkdir -p "$results"
touch "$results/failed-stages"
for preset in release asan tsan; do
  cmake --preset "$preset" -DBUILD_TESTING=ON >/dev/null
done

for pipeline in test_release test_asan test_tsan lint_sources; do
  { "$pipeline" || true; } &
  ((core_count >= 16)) || wait
done
wait
# A cluster under a sanitizer needs at least one whole core, which the stages above do not leave.
for preset in asan tsan; do
  grep -qx "build-$preset" "$results/failed-stages" && continue
  { run_system_tests "$preset" -m sanitizer || true; } &
  ((core_count >= 16)) || wait
done
wait
/usr/bin/python3 scripts/summarize_tests.py "$results"
