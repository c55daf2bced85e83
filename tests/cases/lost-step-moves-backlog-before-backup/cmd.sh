#!/bin/sh
# Usage: cmd.sh BINARY_DIRECTORY
directory=$(dirname "$0")
PYTHONPATH="$directory/../../faultload:$directory/../_operations" exec python3 -B "$directory/case.py" "$@"
