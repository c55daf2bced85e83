#!/bin/sh
# Runs a load on a real cluster, and checks its record. Exit code 0: no violation, 1: a violation, 2: the setup failed.
# Usage: run.sh BIN_DIRECTORY reserves|trades|features SECONDS SEED [further options of that load]
directory=$(dirname "$0") binaries=$1 seconds=$3 seed=$4
[ "$2" = reserves ] && prefix= || prefix=${2%s}_
shift 4
export KEEP_DIRECTORY="${KEEP_DIRECTORY:-$(mktemp -d)/output}"
echo "record: $KEEP_DIRECTORY"
python3 -B "$directory/${prefix}load.py" "$binaries" --seconds "$seconds" --seed "$seed" "$@" || exit 2
exec python3 -B "$directory/${prefix}check.py" "$KEEP_DIRECTORY"
