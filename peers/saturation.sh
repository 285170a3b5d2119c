#!/usr/bin/env bash
# Compares the saturation throughput of relaymem with that of the best configuration of any peer.
set -euo pipefail

SCRIPT_DIRECTORY=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
readonly SCRIPT_DIRECTORY
readonly DURATION_SECONDS=5 JVM_WARMUP_SECONDS=12 NATIVE_WARMUP_SECONDS=4 RUN_TIMEOUT_SECONDS=150

# The configurations that run each workload unchanged, in the notation of compare.sh.
declare -rA CANDIDATES=(
  [steady]="redis+replica-recalls redis+replica-recalls+io-threads=1"
  [many-clients]="redis+replica-recalls"
  [point]="redis redis+io-threads=1 redis+replica-recalls redis+replica-recalls+io-threads=1 valkey valkey+replica-recalls"
  [write-only]="redis redis+io-threads=1 valkey valkey+io-threads=1 sofajraft"
  [many-clients-by-id]="redis redis+replica-recalls valkey valkey+replica-recalls sofajraft"
)
declare -A options=([--workloads]="point,write-only,steady,many-clients" [--repeats]=2 [--reports]="")

print_usage() {
  cat <<USAGE
Usage: peers/saturation.sh [OPTION]... [-- BENCH_OPTION...]
The first round runs every candidate configuration; later rounds run only relaymem and the best of them.
  --workloads LIST  Default: ${options[--workloads]}. Also many-clients-by-id.
  --repeats N       Rounds. Default: ${options[--repeats]}.
  --reports FILE    Append each report to FILE as a line of JSON. The summary includes its earlier reports.
USAGE
}

exit_with_error() {
  echo "saturation.sh: $1" >&2
  exit 2
}

run_system() {
  local system=$1 workload=$2 definition=$2 warmup_seconds=$NATIVE_WARMUP_SECONDS
  [[ $system != @(relaymem|sofajraft) ]] || warmup_seconds=$JVM_WARMUP_SECONDS
  [[ $workload != many-clients-by-id ]] || definition=$SCRIPT_DIRECTORY/../bench/workloads/$workload.json
  timeout "$RUN_TIMEOUT_SECONDS" "$SCRIPT_DIRECTORY/compare.sh" \
    --systems "$system" --workloads "$definition" --loads saturate --repeats 1 -- \
    --set "duration_seconds=$DURATION_SECONDS" --set "warmup_seconds=$warmup_seconds" "${@:3}" |
    jq --compact-output --arg system "$system" --arg workload "$workload" '{$system, $workload} + .' >>"$reports_file"
}

find_best_peer() {
  jq --raw-output --slurp --arg workload "$1" '
    map(select(.workload == $workload and .system != "relaymem" and .correct))
    | max_by(.total.goodput).system // empty' "$reports_file"
}

print_summary() {
  echo "Thousands of requests/s in each run; median cores of the nodes and of the generator"
  jq --raw-output --slurp '
    def median: sort | (.[(length - 1) / 2 | floor] + .[length / 2 | floor]) / 2;
    def round_to($scale): . * $scale | round / $scale;
    group_by(.workload)[]
    | .[0].workload as $workload
    | map(select(.correct)) | group_by(.system)
    | map({system: .[0].system, rates: map(.total.goodput), resources: map(.resources)})
    | sort_by(-(.rates | median))
    | map(select(.system == "relaymem"))[0] as $own
    | map(select(.system != "relaymem"))[0] as $peer
    | "\($workload): relaymem / best peer = \(
        if $own and $peer then ($own.rates | median) / ($peer.rates | median) | round_to(100) else "unknown" end)",
      (.[] | "  \(.system): \(.rates | map(. / 1000 | round_to(10) | tostring) | join(", ")); \(
        [.resources[].target_cores] | median | round_to(10)), \([.resources[].generator_cores] | median | round_to(10))")
  ' "$reports_file"
}

while (($#)); do
  case $1 in
    --workloads | --repeats | --reports)
      [[ -n ${2:-} ]] || exit_with_error "$1 requires a value"
      options[$1]=$2
      shift
      ;;
    -h | --help) print_usage && exit ;;
    --) shift && break ;;
    *) exit_with_error "unknown option $1; see --help" ;;
  esac
  shift
done
command -v jq >/dev/null || exit_with_error "jq is not on PATH; on Debian or Ubuntu, run: sudo apt-get install jq"
repeat_count=${options[--repeats]}
[[ $repeat_count =~ ^[1-9][0-9]*$ ]] || exit_with_error "--repeats must be a positive integer, but is $repeat_count"
IFS=, read -ra workloads <<<"${options[--workloads]}"
for workload in "${workloads[@]}"; do
  [[ -v CANDIDATES[$workload] ]] || exit_with_error "unknown workload $workload; expected one of: ${!CANDIDATES[*]}"
done
reports_file=${options[--reports]}
if [[ -z $reports_file ]]; then
  reports_file=$(mktemp)
  trap 'rm -f "$reports_file"' EXIT
fi

trap 'exit 130' INT
failed_runs=()
for ((repeat = 1; repeat <= repeat_count; repeat++)); do
  for workload in "${workloads[@]}"; do
    peers=${CANDIDATES[$workload]}
    ((repeat == 1)) || peers=$(find_best_peer "$workload")
    for system in relaymem $peers; do
      run_system "$system" "$workload" "$@" || failed_runs+=("$system/$workload")
    done
  done
done
print_summary
echo "Took $SECONDS s. Runs that failed or gave a wrong answer: ${failed_runs[*]:-none}"
((${#failed_runs[@]} == 0))
