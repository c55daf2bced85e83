#!/bin/sh
# Usage: cmd.sh BINARY_DIRECTORY. See case.py. Exit code 0: right result, 1: the bug shows, 2: the setup failed.
directory=$(dirname "$(readlink -f "$0")")
PYTHONPATH="$directory/../_core:$directory/../../faultload" exec python3 -B "$directory/case.py" "$@"
