#!/bin/sh
# Usage: run_case.sh SCRIPT BINARY_DIRECTORY. Runs the Python file SCRIPT in a new network namespace.
flags=--net
[ "$(id -u)" = 0 ] || flags="--net --map-root-user"
unshare $flags ip link set lo up || { echo "SETUP FAILED: cannot create a network namespace"; exit 2; }
PYTHONPATH=$(dirname "$0") exec unshare $flags sh -c 'ip link set lo up && exec python3 -B -u "$@"' sh "$@"
