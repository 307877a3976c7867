# shellcheck shell=bash
# Functions that the other scripts share. Sourcing this file changes to the repository root.

cd "$(dirname "${BASH_SOURCE[0]}")/.." || exit

run_as_root() {
  if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}

# install_packages PACKAGE...: installs the Debian packages that are missing.
install_packages() {
  local package missing=()
  for package in "$@"; do
    if [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) != installed* ]]; then
      missing+=("$package")
    fi
  done
  ((${#missing[@]} > 0)) || return 0
  echo "Installing ${missing[*]}" >&2
  run_as_root apt-get update -qq
  run_as_root env DEBIAN_FRONTEND=noninteractive \
    apt-get install -y -qq --no-install-recommends "${missing[@]}"
  # Managers launch their own etcd members, so the service that the package starts is not needed.
  if [[ " ${missing[*]} " == *" etcd-server "* && -d /run/systemd/system ]]; then
    run_as_root systemctl disable --now etcd.service
  fi
}

# install_package_lists FILE...: as install_packages, for files with one package on each line.
install_package_lists() {
  local packages
  mapfile -t packages < <(grep -hv -e '^#' -e '^$' "$@")
  install_packages "${packages[@]}"
}
