#!/usr/bin/env bash
# Runs relaymem and its peers alternately, and prints each report as one line of JSON.
set -euo pipefail

LAUNCHER=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/../relaymem
readonly LAUNCHER

declare -A options=(
  [--systems]="relaymem,redis,valkey,sofajraft,etcd"
  [--workloads]="steady,point,many-clients,write-only"
  [--loads]="saturate,limits"
  [--repeats]=3
)
duration_options=()

print_usage() {
  cat <<USAGE
Usage: peers/compare.sh [OPTION]... [-- BENCH_OPTION...] > reports.jsonl
  --systems LIST    Default: ${options[--systems]}. Each +NAME adds the option --NAME, as in redis+id-only.
  --workloads LIST  Default: ${options[--workloads]}.
  --loads LIST      saturate, limits (the highest rate within them) or requests/s. Default: ${options[--loads]}.
  --repeats N       Default: ${options[--repeats]}.
  --short           Warm up for 8 s and measure for 4 s.
USAGE
}

exit_with_error() {
  echo "compare.sh: $1" >&2
  exit 2
}

run_benchmark() {
  local system=$1 workload=$2 load=$3 arguments report status=0
  case $system in
    relaymem) arguments=(bench) ;;
    redis-id-only) arguments=(peers redis --id-only) ;;
    *) read -ra arguments <<<"peers ${system//+/ --}" ;;
  esac
  case $load in
    saturate) arguments+=(--saturate) ;;
    limits) ;;
    *) arguments+=(--rate "$load") ;;
  esac
  report=$("$LAUNCHER" "${arguments[@]}" --workload "$workload" --json "${@:4}") || status=$?
  [[ -z $report ]] || tr -d '\n' <<<"$report" | tr -s ' ' | cat - <(echo)
  return "$status"
}

while (($#)); do
  case $1 in
    --systems | --workloads | --loads | --repeats)
      [[ -n ${2:-} ]] || exit_with_error "$1 requires a value"
      options[$1]=$2
      shift
      ;;
    --short) duration_options=(--duration 4 --set warmup_seconds=8) ;;
    -h | --help) print_usage && exit ;;
    --) shift && break ;;
    *) exit_with_error "unknown option $1; see --help" ;;
  esac
  shift
done
repeat_count=${options[--repeats]}
[[ $repeat_count =~ ^[1-9][0-9]*$ ]] || exit_with_error "--repeats must be a positive integer, but is $repeat_count"
IFS=, read -ra systems <<<"${options[--systems]}"
IFS=, read -ra workloads <<<"${options[--workloads]}"
IFS=, read -ra loads <<<"${options[--loads]}"

trap 'exit 130' INT
exit_status=0
for ((repeat = 1; repeat <= repeat_count; repeat++)); do
  for workload in "${workloads[@]}"; do
    for load in "${loads[@]}"; do
      for system in "${systems[@]}"; do
        echo "== $system, $workload, $load, repeat $repeat, at $SECONDS s" >&2
        run_benchmark "$system" "$workload" "$load" "${duration_options[@]}" "$@" || {
          echo "== $system exited with status $?" >&2
          exit_status=1
        }
      done
    done
  done
done
exit "$exit_status"
