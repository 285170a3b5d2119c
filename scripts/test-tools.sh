# shellcheck shell=bash
# The programs that the tests need. `.ci/run` installs the missing ones, and `./relaymem test` names them.

declare -rA DEBIAN_PACKAGE_BY_PROGRAM=(
  [chromium]=chromium
  [curl]=curl
  [faketime]=faketime
  [ip]=iproute2
  [mvn]=maven
  [node]=nodejs
  [npm]=npm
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
}
