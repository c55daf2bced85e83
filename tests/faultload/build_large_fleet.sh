#!/usr/bin/env bash
# Builds programs in which a fleet of 20 sites takes the paths of a large one: tickets and suspended sessions, the
# renewal sweep, bounded scans, lowerings without probes, the takeover gate, the standby and shared estimates.
# Only for these loads.
# Usage: build_large_fleet.sh BIN_DIRECTORY
set -euo pipefail
mkdir -p "$1"
output_directory=$(realpath "$1")
cd "$(dirname "$0")/../.."
overlay_directory=$(mktemp -d)
trap 'rm -r "$overlay_directory"' EXIT
replacements=()

# set_value FILE NAME VALUE replaces the value of a constant or a variable, and fails if FILE does not declare it.
set_value() {
  local copy="$overlay_directory/${1//\//_}" pattern="^(\s*(const |var )?$2 +=).*"
  grep -qE "$pattern" "internal/$1" || { echo "internal/$1 does not declare $2" >&2; exit 1; }
  sed -E "s/$pattern/\1 $3/" "internal/$1" >"$copy"
  replacements+=("\"$PWD/internal/$1\": \"$copy\"")
}

set_value protocol/lease/timing.go MaxSmallFleetSiteCount 1
set_value center/node/memory.go largeFleetSiteCount 1
set_value center/node/leader_timeout.go maxAdaptiveSiteCount 1
set_value center/standby/tracker.go minPacedSiteCount 1
set_value control/contact/standby.go minStandbySiteCount 1
set_value center/api/estimate_supply.go minSharedSupplySize 1
set_value control/round/rotation.go minPooledSiteCount 16
set_value control/round/evidence.go probeIntervalPerSite '100 * time.Millisecond'
set_value control/round/status_backlog.go defaultScanLimits 'ScanLimits{SiteCount: 4, RoutineInterval: 150 * time.Millisecond}'
(IFS=,; echo "{\"Replace\": {${replacements[*]}}}") >"$overlay_directory/overlay.json"
go build -overlay "$overlay_directory/overlay.json" -o "$output_directory/" ./cmd/zephra ./cmd/zephra-site
