#!/usr/bin/env bash
# Runs both loads briefly, and the self-test, at the same time. Keeps the records if one of them fails.
# Usage: short_runs.sh BIN_DIRECTORY
set -uo pipefail
directory=$(dirname "$0") binaries=$1
if ! unshare --net --map-root-user true; then
  echo "SKIPPED: the fault loads need the right to create network namespaces"
  exit 0
fi
output_directory=$(mktemp -d)

run_load() {
  KEEP_DIRECTORY="$output_directory/$1" "$directory/run.sh" "$binaries" "${@:2}"
}

run_self_test() {
  run_load scripted trades 0 1 --scripted && python3 -B "$directory/self_test.py" "$output_directory/scripted"
}

run_load reserves reserves 60 1 --voters 3 --gateways 1 --region-size 4 \
  --faults kill_in_rebalance,damage_disk,cut_region >"$output_directory/reserves.log" 2>&1 &
process_ids=($!)
run_load trades trades 40 1 --faults kill_minority --stops --limits >"$output_directory/trades.log" 2>&1 &
process_ids+=($!)
run_self_test >"$output_directory/scripted.log" 2>&1 &
process_ids+=($!)

exit_code=0
for process_id in "${process_ids[@]}"; do
  wait "$process_id" || exit_code=1
done
cat "$output_directory"/*.log
((exit_code)) || rm -r "$output_directory"
exit "$exit_code"
