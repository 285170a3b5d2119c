# shellcheck shell=bash
# `./relaymem test` and `./relaymem lint`: install the missing tools, check format and lint, and run the tests.

# shellcheck source=scripts/test-tools.sh
source "$PROJECT_DIRECTORY/scripts/test-tools.sh"

readonly PYTHON_DIRECTORY=$PROJECT_DIRECTORY/target/python

install_python_tools() {
  local stamp_file=$PYTHON_DIRECTORY/installed
  [[ -d $PYTHON_DIRECTORY/conda-meta ]] && stamp_file=$PYTHON_DIRECTORY/conda-meta/history
  [[ -x $PYTHON_DIRECTORY/bin/python && $stamp_file -nt python/environment.yml ]] && return
  echo "relaymem: installing the Python tools into $PYTHON_DIRECTORY" >&2
  rm -rf "$PYTHON_DIRECTORY"
  if command -v micromamba >/dev/null; then
    micromamba create --yes --quiet --prefix "$PYTHON_DIRECTORY" --file python/environment.yml
  else
    python3 -m venv "$PYTHON_DIRECTORY"
    "$PYTHON_DIRECTORY/bin/pip" install --quiet --requirement <(list_pip_requirements)
    touch "$PYTHON_DIRECTORY/installed"
  fi
}

# Prints the pinned packages of python/environment.yml under their names on PyPI.
list_pip_requirements() {
  sed -nE '/- python=/d; s/redis-py/redis/; s/^  - ([a-z-]+)=/\1==/p' python/environment.yml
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

check_java() {
  local output_option=-Doutput.directory=target/lint
  run_maven --quiet "$output_option" spotless:check
  # The linters run inside the compiler, which skips the classes that an earlier build left.
  rm -rf ./*/target/lint/{classes,test-classes,maven-status}
  run_maven --quiet --threads 1C "$output_option" -Plint test-compile
}

# The arguments are further commands to run meanwhile.
install_test_tools() {
  install_packages
  cd "$PROJECT_DIRECTORY" || exit
  run_concurrently install_python_tools install_javascript_tools "$@"
}

run_linters() {
  if (($# > 0)); then
    echo "Usage: relaymem lint"
    echo "Checks the format, lint and types of all code."
    [[ $1 == --help || $1 == -h ]]
    return
  fi
  install_test_tools
  check_shell_scripts
  check_python
  check_javascript
  check_java
}

# Assembles the input of DistributionTest, unless the Maven options in $1 select other tests.
prepare_distribution() {
  rm -rf target/distribution
  if [[ ${1:-} != *-Dtest=* || $1 == *DistributionTest* ]]; then
    assemble_distribution target/distribution
  fi
}

# Runs each argument as a command, all at the same time, and fails if one does.
run_concurrently() {
  local command process_id process_ids=() exit_status=0
  for command; do
    $command &
    process_ids+=($!)
  done
  for process_id in "${process_ids[@]}"; do
    wait "$process_id" || exit_status=$?
  done
  return "$exit_status"
}

prepare_jars() {
  find_jar tools >/dev/null
  find_jar mcp >/dev/null
}

prepare_class_archive() {
  local jar_file
  jar_file=$(find_jar server)
  [[ -f ${jar_file%.jar}.jsa ]] || build_class_archive >/dev/null
}

compile_tests() {
  lock_build
  run_maven --quiet --threads 1C test-compile dependency:build-classpath -Dmdep.outputFile=target/test-classpath
}

run_all_tests() {
  local modules jar_file
  install_test_tools prepare_jars
  jar_file=$(find_jar tools)
  run_concurrently prepare_distribution prepare_class_archive compile_tests
  lock_build
  # The modules that depend on the most others have the longest tests, so they start first. Those of cli cover tools.
  mapfile -t modules < <(sed -nE 's|.*<module>(.*)</module>|\1|p' pom.xml | grep -vx tools | tac)
  "$JAVA_HOME/bin/java" -XX:TieredStopAtLevel=1 -cp "test-runner/target/classes:$(<test-runner/target/test-classpath)" \
    "-Dtest.jar.cli=$jar_file" io.relaymem.testrunner.TestRunner "${modules[@]}" </dev/null 9>&-
}

run_tests() {
  if [[ ${1:-} == --help || ${1:-} == -h ]]; then
    echo "Usage: relaymem test [MAVEN_OPTION]..."
    echo "Checks the format, lints, and runs all tests in parallel."
    echo "With options, such as -Dtest=NAME, it only runs Maven's tests, one at a time."
    return
  fi
  if (($# > 0)); then
    install_test_tools
    prepare_distribution "$*"
    lock_build
    run_maven test "$@"
  else
    run_all_tests
  fi
}
