# shellcheck shell=bash
# The programs that the tests need. `./relaymem test` installs the missing ones.

declare -rA DEBIAN_PACKAGE_BY_PROGRAM=(
  [chromium]=chromium
  [curl]=curl
  [faketime]=faketime
  [git]=git
  [ip]=iproute2
  [nft]=nftables
  [mvn]=maven
  [node]=nodejs
  [npm]=npm
  [openssl]=openssl
  [promtool]=prometheus
  [redis-cli]=redis-tools
  [shellcheck]=shellcheck
)

# Prints the Debian package of each program that is not on PATH, one per line.
list_missing_packages() {
  local program
  for program in "${!DEBIAN_PACKAGE_BY_PROGRAM[@]}"; do
    command -v "$program" >/dev/null || printf '%s\n' "${DEBIAN_PACKAGE_BY_PROGRAM[$program]}"
  done | sort
  command -v micromamba >/dev/null || python3 -c 'import ensurepip' 2>/dev/null || echo python3-venv
}

# Installs the missing packages, through sudo unless this is root.
install_packages() {
  local packages command=(env DEBIAN_FRONTEND=noninteractive apt-get -qq)
  mapfile -t packages < <(list_missing_packages)
  ((${#packages[@]} > 0)) || return 0
  ((EUID == 0)) || command=(sudo "${command[@]}")
  echo "relaymem: installing the packages that the tests need: ${packages[*]}" >&2
  if ! { command -v apt-get >/dev/null && "${command[@]}" update && "${command[@]}" install -y --no-install-recommends "${packages[@]}"; }; then
    exit_with_error "cannot install them with apt-get; install these Debian packages, or their equivalents: ${packages[*]}"
  fi
}
