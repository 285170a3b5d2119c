#!/usr/bin/env bash
# Migrates a fleet on this machine under load and faults, and checks every answer. See docs/internals/resources.md.
# Usage: [CLUSTER_COUNT=80] [BASE_PORT=7400] bench/fleet-migration.sh NEW_DIRECTORY RATE [BENCH_OPTION]...
set -euo pipefail

readonly directory=${1:?the first argument must be a new directory} rate=${2:?the second argument must be requests/s}
relaymem=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/../relaymem
mkdir "$directory"

# All nodes map one archive of their classes, at the same address, instead of each loading its own copy.
"$relaymem" class-archive
export RELAYMEM_NODE_JVM_OPTIONS="-XX:+UnlockDiagnosticVMOptions -XX:ArchiveRelocationMode=0"

trap '"$relaymem" fleet down --dir "$directory/fleet"' EXIT
"$relaymem" fleet up --dir "$directory/fleet" --clusters "${CLUSTER_COUNT:-80}" --base-port "${BASE_PORT:-7400}" --max-memory 48m

# The expected state of 3 million namespaces would keep the generator collecting garbage in its default heap.
export RELAYMEM_GENERATOR_HEAP_SIZE=${RELAYMEM_GENERATOR_HEAP_SIZE:-6g}

# Linux gives each session an equal share of the CPU. With one share in 401, the generator would measure its own delay.
setsid --wait sh -c 'echo -20 >/proc/self/autogroup || echo "run as root to prioritize the generator" >&2; exec "$@"' sh \
  "$relaymem" bench --dir "$directory/fleet" --workload "${relaymem%/*}/bench/workloads/fleet-migration.json" \
  --rate "$rate" --threads 4 --keep-data "${@:3}"
