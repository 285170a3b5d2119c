# shellcheck shell=bash
# `./relaymem archive`: packages the jars, a Java runtime and the documentation.

# What jdeps reports for the jars, and the tools jcmd and jfr for diagnosing a running node.
readonly RUNTIME_MODULES=java.base,java.compiler,java.desktop,java.naming,java.net.http,java.sql,jdk.incubator.vector,\
jdk.jcmd,jdk.jfr,jdk.management,jdk.net,jdk.unsupported

# The documentation, the files that it links to, and the clients with the inputs of their builds.
readonly DISTRIBUTED_PATHS=(
  CHANGELOG.md LICENSE README.md docs journal monitoring python
  typescript package.json package-lock.json server/src/main/resources/io/relaymem/server/http/openapi.json
  cluster/src/main/resources/io/relaymem/cluster/relaymem.service
  server/src/main/resources/io/relaymem/server/launch/node-jvm.options
  simulator/src/test/resources/mutations
)

# Creates the directory $1 with the contents of the archive.
assemble_distribution() {
  local output_directory=$1 module jar_directory
  mkdir -p "$output_directory"/{bin,lib}
  for module in tools mcp; do
    jar_directory=$(find_jar_directory "$module")
    cp "$jar_directory"/*.jar "$output_directory/lib"
  done
  "$JAVA_HOME/bin/jlink" --add-modules "$RUNTIME_MODULES" --no-header-files --no-man-pages --generate-cds-archive \
    --output "$output_directory/runtime" >&2 ||
    exit_with_error "jlink of $JAVA_HOME failed. conda-forge's JDK cannot create a runtime; set JAVA_HOME to Temurin."
  cp "$PROJECT_DIRECTORY/packaging/relaymem" "$output_directory/bin"
  cp "$PROJECT_DIRECTORY/scripts/launch.sh" "$NODE_JVM_OPTIONS_FILE" "$output_directory/lib"
  tar --create --directory "$PROJECT_DIRECTORY" --exclude=typescript/dist --exclude=typescript/src/openapi.ts \
    "${DISTRIBUTED_PATHS[@]}" | tar --extract --no-same-owner --directory "$output_directory"
}

build_archive() {
  if (($# > 0)); then
    echo "Usage: relaymem archive"
    echo "Builds an archive with its own Java runtime under target/, and prints its path."
    [[ $1 == --help || $1 == -h ]]
    return
  fi
  local version_line name staging_directory=$PROJECT_DIRECTORY/target/archive
  version_line=$(launch_command --version)
  name=${version_line// /-}-linux-$(uname -m)
  rm -rf "$staging_directory"
  assemble_distribution "$staging_directory/$name"
  "$staging_directory/$name/bin/relaymem" class-archive >/dev/null
  tar --create --gzip --owner=0 --group=0 --exclude=__pycache__ --file "$PROJECT_DIRECTORY/target/$name.tar.gz" \
    --directory "$staging_directory" "$name"
  printf '%s\n' "$PROJECT_DIRECTORY/target/$name.tar.gz"
}
