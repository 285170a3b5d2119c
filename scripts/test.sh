# shellcheck shell=bash
# `./relaymem test`: installs the tools that live in the checkout, checks format and lint, and runs all tests.

# shellcheck source=scripts/test-tools.sh
source "$PROJECT_DIRECTORY/scripts/test-tools.sh"

readonly PYTHON_DIRECTORY=$PROJECT_DIRECTORY/target/python

require_packages() {
  local packages
  mapfile -t packages < <(list_missing_packages)
  ((${#packages[@]} == 0)) ||
    exit_with_error "the tests need programs that are not on PATH; on Debian or Ubuntu, run: sudo apt-get install ${packages[*]}"
}

install_python_tools() {
  [[ -x $PYTHON_DIRECTORY/bin/python && $PYTHON_DIRECTORY/conda-meta/history -nt python/environment.yml ]] && return
  command -v micromamba >/dev/null ||
    exit_with_error "micromamba, which installs the Python tools of python/environment.yml, is not on PATH.
Install it from https://mamba.readthedocs.io, or create the environment with conda:
  conda env create --yes --prefix '$PYTHON_DIRECTORY' --file python/environment.yml"
  echo "relaymem: installing the Python tools into $PYTHON_DIRECTORY" >&2
  rm -rf "$PYTHON_DIRECTORY"
  micromamba create --yes --quiet --prefix "$PYTHON_DIRECTORY" --file python/environment.yml
}

install_javascript_tools() {
  [[ node_modules/.package-lock.json -nt package-lock.json ]] || npm ci --no-audit --no-fund
}

check_shell_scripts() {
  find . \( -name target -o -name node_modules \) -prune -o -name '*.sh' -print0 |
    xargs -0 shellcheck --external-sources relaymem packaging/relaymem .ci/run
}

check_python() {
  "$PYTHON_DIRECTORY/bin/ruff" format --check --quiet
  "$PYTHON_DIRECTORY/bin/ruff" check --quiet
  (cd python && "$PYTHON_DIRECTORY/bin/python" -m mypy --no-error-summary)
}

check_javascript() {
  node_modules/.bin/biome check --error-on-warnings
}

# Assembles the input of DistributionTest, unless the Maven options in $1 select other tests.
prepare_distribution() {
  rm -rf target/distribution
  if [[ $1 != *-Dtest=* || $1 == *DistributionTest* ]]; then
    assemble_distribution target/distribution
  fi
}

# Prints how many test classes run at once. A cluster mostly waits, but uses several cores while its nodes start.
count_test_jvms() {
  echo $(($(nproc) >= 8 ? 2 : 1))
}

run_tests() {
  if [[ ${1:-} == --help || ${1:-} == -h ]]; then
    echo "Usage: relaymem test [MAVEN_OPTION]..."
    echo "Checks the format, lints, and runs all tests. To run one class, add -Dtest=NAME."
    return
  fi
  require_packages
  cd "$PROJECT_DIRECTORY" || exit
  install_python_tools
  install_javascript_tools
  check_shell_scripts
  check_python
  check_javascript
  prepare_distribution "$*"
  lock_build
  run_maven --quiet spotless:check
  # The linters run inside the compiler, which skips the classes that an earlier build left.
  rm -rf ./*/target/classes ./*/target/test-classes ./*/target/maven-status
  run_maven --quiet --threads 1C -Plint test-compile
  # One module at a time, because the simulator's tests use every core and would delay the replies of real nodes.
  run_maven -DforkCount="$(count_test_jvms)" test "$@"
}
