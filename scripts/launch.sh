# shellcheck shell=bash
# Starts the JVM of a command, from a checkout or from the archive. The script that sources this file provides
# JAVA_HOME, NODE_JVM_OPTIONS_FILE, and a function `find_jar_directory MODULE` that prints where the jars of the
# module tools, mcp or peers are.

# Prints the path of the jar of module $1. The jars of server and cli are among those of tools.
find_jar() {
  local directory
  case $1 in
    server | cli) directory=$(find_jar_directory tools) ;;
    *) directory=$(find_jar_directory "$1") ;;
  esac
  printf '%s\n' "$directory/relaymem-$1"-*.jar
}

# Prints the heap options for this machine on one line. The arguments are the jar and the user's JVM options.
choose_heap_options() {
  local line
  "$JAVA_HOME/bin/java" -XX:TieredStopAtLevel=1 -XX:+UseSerialGC -XX:-UsePerfData -cp "$1" \
    io.relaymem.server.launch.NodeFootprint "${@:2}" | while read -r line; do
    # The JVM also writes its warnings to standard output.
    [[ $line != -X* ]] || printf '%s ' "$line"
  done
}

# Writes the parsed classes of a node beside the server's jar, and prints that file's path. See journal/restart-time.md.
build_class_archive() (
  local jar_file archive_file directory java=("$JAVA_HOME/bin/java" "@$NODE_JVM_OPTIONS_FILE")
  if (($# > 0)); then
    echo "Usage: relaymem class-archive"
    echo "Stores the parsed classes beside the jar, so that nodes start sooner."
    [[ $1 == --help || $1 == -h ]]
    return
  fi
  jar_file=$(find_jar server)
  archive_file=${jar_file%.jar}.jsa
  if [[ ! -w $(dirname "$jar_file") ]]; then
    echo "relaymem: cannot write to $(dirname "$jar_file"); run this command as its owner" >&2
    return 1
  fi
  directory=$(mktemp --directory --tmpdir=/dev/shm relaymem-training.XXXXXX)
  trap 'rm -rf "$directory" "$archive_file.$$"' EXIT
  cd "$directory" || return
  if ! {
    "${java[@]}" -XX:DumpLoadedClassList=classes -Dlogback.configurationFile=io/relaymem/server/launch/node-logback.xml \
      -cp "$jar_file:$(find_jar cli)" io.relaymem.cluster.process.ClassListTraining &&
      "${java[@]}" -Xshare:dump -XX:SharedClassListFile=classes "-XX:SharedArchiveFile=$archive_file.$$" -cp "$jar_file"
  } &>output; then
    echo "relaymem: cannot build the class archive: $(tail -n 1 output)" >&2
    return 1
  fi
  # The JVM would refuse a partly written file.
  mv --force "$archive_file.$$" "$archive_file"
  printf '%s\n' "$archive_file"
)

launch_node() {
  local config_file=$1 jar_file user_options heap_options
  jar_file=$(find_jar server)
  read -ra user_options <<<"${RELAYMEM_NODE_JVM_OPTIONS:-}"
  read -ra heap_options <<<"$(choose_heap_options "$jar_file" "${user_options[@]}")"
  [[ ! -f ${jar_file%.jar}.jsa ]] || heap_options+=("-XX:SharedArchiveFile=${jar_file%.jar}.jsa")
  exec "$JAVA_HOME/bin/java" "@$NODE_JVM_OPTIONS_FILE" "${heap_options[@]}" "${user_options[@]}" \
    -cp "$jar_file" io.relaymem.server.NodeMain --config "$config_file"
}

# Prints the module that runs the command $1. Only the jar of tools can list all commands, as help and errors do.
select_module() {
  case $1 in
    mcp | peers) echo "$1" ;;
    node | cluster | fleet | remember | recall | forget | namespaces | export | import | migrate | leader | recover | \
      usage | quota | compact | backup | token | certificate) echo cli ;;
    *) echo tools ;;
  esac
}

launch_command() {
  local command=${1:-} jar_file jvm_options=()
  # Arguments and paths are UTF-8. With no locale, or one that is not installed, the JVM would decode them as ASCII.
  export LC_ALL=C.UTF-8
  case $command in
    class-archive)
      build_class_archive "${@:2}"
      return
      ;;
    # The jar of cli answers all other arguments, with the help text or an error.
    node)
      [[ $# != 3 || $2 != --config || ! -e $3 ]] || launch_node "$3"
      [[ $# != 2 || $2 != --config=* || ! -e ${2#*=} ]] || launch_node "${2#*=}"
      ;;
    # A recompilation or a concurrent collector on the generator's CPUs would count as latency of the cluster.
    # See journal/tail-at-high-rates.md.
    bench | peers | soak)
      local heap_size=${RELAYMEM_GENERATOR_HEAP_SIZE:-$(($(nproc) < 32 ? 1 : 4))g}
      jvm_options=(-XX:+UseParallelGC -XX:ParallelGCThreads=4 "-Xms$heap_size" -XX:NewRatio=1 -XX:-UseAdaptiveSizePolicy
        -XX:MaxTenuringThreshold=1 -XX:+UseTransparentHugePages -XX:+AlwaysPreTouch -XX:+UseCompactObjectHeaders
        -XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0 -XX:-ProfileExceptionHandlers -XX:-UseTypeSpeculation
        -Dio.netty.leakDetection.level=disabled)
      ;;
    # The demo's rate is low, so C2 would cost more CPU than it saves.
    demo) jvm_options=(-XX:TieredStopAtLevel=1 -XX:+UseSerialGC) ;;
    simulate) jvm_options=(--add-modules=jdk.incubator.vector -XX:+UseParallelGC) ;;
    # These commands are short, so start-up time matters most.
    cluster | fleet | migrate | leader | recover | compact | token | remember | recall | forget | namespaces)
      jvm_options=(-XX:TieredStopAtLevel=1 -XX:+UseSerialGC)
      ;;
    # The default buffers of 16 KiB slow the copy.
    backup) jvm_options=(-Djdk.httpclient.bufsize=262144) ;;
    mcp) jvm_options=(-XX:TieredStopAtLevel=1 -XX:+UseSerialGC -Xms32m) ;;
  esac
  jar_file=$(find_jar "$(select_module "$command")")
  [[ $command != mcp && $command != peers ]] || shift
  # By default, the JVM writes its warnings among the data on standard output.
  jvm_options=(-Xlog:all=off:stdout -Xlog:all=warning:stderr "${jvm_options[@]}")
  exec "$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
    --add-opens=java.base/jdk.internal.misc=ALL-UNNAMED "${jvm_options[@]}" -jar "$jar_file" "$@"
}
