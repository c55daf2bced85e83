#!/usr/bin/env bash
# A fleet with tariffs holds an idle award of 2.77 MW. A few batteries are nearly full. An order to charge at 3 MW, which
# is 4% of the rated power, is then curtailed to zero. CONTROL=1 starts every battery at 95% or less.
# Usage: cmd.sh BIN_DIRECTORY. Exit code 0: right, 1: the bug shows, 2: the setup failed.
set -u
examples=$(realpath "$(dirname "$0")/../../../examples") binaries=$(realpath "$1") directory=$(mktemp -d -p /dev/shm)
trap 'rm -rf "$directory"' EXIT
max_charge_percent=100
[ "${CONTROL:-}" = 1 ] && max_charge_percent=95
cat >"$directory/scenario.yaml" <<END
seed: 300
duration: 45s
warm_up: 2s
commitment_mwh: 41.6
start_time: 2027-07-14T18:01:00-07:00
economics:
  - {time_zone: America/Los_Angeles, tariff_file: $examples/tariff.json, load_file: $examples/load.csv, price_file: $examples/prices.csv}
fleet:
  regions: {north: 80, south: 80, east: 80, west: 80}
  sites_per_process: 80
  initial_soc_percent: [60, $max_charge_percent]
  capacity_kwh: {mean: 600, sigma: 1.0}
events:
  - {at: 0s, action: capacity_award, award: regulation, up_mw: 2.77, down_mw: 2.77, duration: 15m, for: 44s}
  - {at: 10s, action: order, power_mw: -3, for: 30s}
END
unshare -n sh -c 'ip link set lo up; exec "$@"' sh "$binaries/zephra" sim run "$directory/scenario.yaml" --output "$directory/output" | tail -n 4
python3 - "$directory/output/history" <<'END'
import glob, json, sys
try:
    records = sorted((json.loads(line) for path in glob.glob(sys.argv[1] + "/*.jsonl") for line in open(path)
                      if line.startswith("{") and ('"battery"' in line or '"run"' in line)), key=lambda record: record["t"])
    start = next(record["run"]["start"] for record in records if "run" in record)
except (StopIteration, ValueError):
    sys.exit(2)
powers_mw = []
for second in range(15, 40, 3):
    instant = start + second * 10**9
    batteries = {record["site"]: record["battery"] for record in records if "battery" in record and record["t"] <= instant}
    powers_mw.append(round(sum(battery.get("w", 0) for battery in batteries.values() if battery.get("until", 0) > instant) / 1e6, 2))
print("true power in MW under the order of -3 MW:", powers_mw)
sys.exit(int(sorted(powers_mw)[len(powers_mw) // 2] > -2.7))
END
