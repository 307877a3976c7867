#!/bin/bash
# Usage: scripts/lint.sh [FILE...]
# Runs the formatters in check mode and the linters on FILEs or directories; by default on all.
set -euo pipefail
paths=()
(($# == 0)) || mapfile -t paths < <(realpath -m -- "$@")
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

# Debian 12 has no ruff package.
install_ruff() {
  local version=0.16 prefix=$PWD/build/ruff
  PATH=$PATH:$prefix/bin
  if command -v ruff >/dev/null; then
    return
  elif command -v micromamba >/dev/null; then
    micromamba create --yes --quiet --prefix "$prefix" --channel conda-forge "ruff=$version"
  else
    install_packages python3-venv
    /usr/bin/python3 -m venv "$prefix"
    "$prefix/bin/pip" install --quiet "ruff==$version.*"
  fi
}

# list_files REGEX: prints the selected files that match REGEX and that git does not ignore.
list_files() {
  git ls-files --cached --others --exclude-standard -- "${paths[@]}" |
    grep -vxFf <(git ls-files --deleted) | grep -E "$1" || true
}

# run_linter [XARGS_OPTION...] COMMAND...: runs COMMAND on the files named on standard input.
run_linter() {
  xargs --no-run-if-empty --delimiter '\n' "$@" || status=1
}

# Two headers that define one type name break the one-definition rule, which no compiler reports.
check_type_names() {
  local headers
  mapfile -t headers < <(find src tests -name '*.h')
  awk '
    /^namespace .* \{/ { scope = $2 }
    /^(class|struct|enum class) [A-Za-z0-9_]+( final)?( :| \{)/ {
      name = scope "::" ($1 == "enum" ? $3 : $2)
      if (name in files) {
        print FILENAME ":" FNR ": error: " name " is also defined in " files[name]
        status = 1
      }
      files[name] = FILENAME
    }
    END { exit status }' "${headers[@]}"
}

status=0
check_type_names || status=1
python_files=$(list_files '\.py$')
translation_units=$(list_files '\.cpp$')

run_linter clang-format-19 --dry-run --Werror < <(list_files '\.(c|cpp|h)$')
run_linter shellcheck --external-sources < <(list_files '\.(sh|bash)$|^\.ci/run$')
if [[ -n $python_files ]]; then
  install_ruff
  run_linter ruff check --quiet <<<"$python_files"
  run_linter ruff format --quiet --diff <<<"$python_files"
  run_linter /usr/bin/python3 -m mypy --no-error-summary \
    < <(grep -Ev '/(test_[^/]*|conftest)\.py$' <<<"$python_files")
fi
if [[ -n $translation_units ]]; then
  # Precompiled headers would hide a missing #include.
  cmake --preset release -B build/lint -DCMAKE_DISABLE_PRECOMPILE_HEADERS=ON >/dev/null
  run_linter --max-args 1 --max-procs "${LDFS_JOBS:-$(nproc)}" \
    clang-tidy-19 -p build/lint --quiet --extra-arg=-fno-caret-diagnostics <<<"$translation_units"
fi
exit "$status"
