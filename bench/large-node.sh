#!/usr/bin/env bash
# Measures a cluster of large nodes on this machine: latency through a handoff, a full snapshot, the recovery of a wiped
# node and a restart, and then a backup and its restore. See docs/large-nodes.md.
set -euo pipefail

if (($# < 2)) || [[ -e $1 ]]; then
  echo "Usage: $0 NEW_DIRECTORY MEGABYTES_PER_NODE [NODES=5] [SECONDS=100] [RATE=35000] [BASE_PORT=7400]" >&2
  exit 2
fi
readonly DIRECTORY=$1 MEGABYTES=$2 CLUSTER_SIZE=${3:-5} DURATION_SECONDS=${4:-100} RATE=${5:-35000} BASE_PORT=${6:-7400}
BENCH_DIRECTORY=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
readonly BENCH_DIRECTORY
readonly RELAYMEM=$BENCH_DIRECTORY/../relaymem
# One cluster's share of 3 million users in a fleet of 80. The default rate is ten times its share of the requests.
readonly NAMESPACE_COUNT=37500
readonly MEAN_MEMORY_BYTES=570

measure_disk() {
  local file=$DIRECTORY/disk-test
  echo "Disk, direct write: $(dd if=/dev/zero of="$file" bs=1M count=2000 oflag=direct conv=fsync 2>&1 | tail -n 1)"
  echo "Disk, direct read: $(dd if="$file" of=/dev/null bs=1M iflag=direct 2>&1 | tail -n 1)"
  rm "$file"
}

run_timed() {
  local TIMEFORMAT="$1: %1R s"
  { time "$RELAYMEM" "${@:2}" >/dev/null; } 2>&1
}

print_node_usage() {
  local pid
  while read -r pid; do
    echo "Process $pid: $(grep -E 'VmHWM|VmRSS' "/proc/$pid/status" | xargs)"
  done < <(grep -oP '"pid"\s*:\s*\K\d+' "$DIRECTORY/source/cluster.json")
  du -sm "$DIRECTORY"/source/*/data || true
}

stop_clusters() {
  local cluster
  jobs -p | xargs -r kill
  for cluster in "$DIRECTORY"/{source,restored}; do
    [[ ! -d $cluster ]] || "$RELAYMEM" cluster down --dir "$cluster" >/dev/null
    rm -rf "${cluster:?}"/*/data
  done
}

mkdir -p "$DIRECTORY"
trap 'stop_clusters; rm -f "$DIRECTORY/backup"' EXIT
measure_disk
touch "$DIRECTORY/report.txt"
"$RELAYMEM" cluster up --dir "$DIRECTORY/source" --nodes "$CLUSTER_SIZE" --base-port "$BASE_PORT" --phase shadow \
  --max-memory "${MEGABYTES}m" >/dev/null
"$RELAYMEM" bench --dir "$DIRECTORY/source" --workload "$BENCH_DIRECTORY/workloads/large-node.json" --rate "$RATE" \
  --duration "$DURATION_SECONDS" --threads "$((($(nproc) + 7) / 8))" --set "namespaces=[{\"count\":$NAMESPACE_COUNT,
  \"memories\":$((MEGABYTES * 1000000 / MEAN_MEMORY_BYTES / NAMESPACE_COUNT)),\"traffic_weight\":1}]" \
  >"$DIRECTORY/report.txt" 2>&1 &
bench_pid=$!

# The benchmark deletes its data when it ends, so the backup starts right after the last event.
while [[ -d /proc/$bench_pid ]] && (($(grep -c 'every node served' "$DIRECTORY/report.txt") < 2)); do sleep 0.5; done
print_node_usage
run_timed "Backup" backup create --dir "$DIRECTORY/source" --file "$DIRECTORY/backup"
bench_status=0
wait "$bench_pid" || bench_status=$?
cat "$DIRECTORY/report.txt"
grep -hE 'DOWNLOAD_STARTED|SNAPSHOT_INSTALLED|Loaded a snapshot' "$DIRECTORY"/source/*/*.log
stop_clusters
run_timed "Verification" backup verify --file "$DIRECTORY/backup"
run_timed "Restore of three nodes" cluster up --dir "$DIRECTORY/restored" --nodes 3 --base-port "$BASE_PORT" \
  --restore "$DIRECTORY/backup"
exit "$bench_status"
