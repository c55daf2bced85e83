#!/bin/sh
# Usage: EARLIER_BINARY_DIRECTORY=BUILD_OF_a6bdb883 RELEASED_BINARY_DIRECTORY=BUILD_OF_aedc7887 cmd.sh BINARY_DIRECTORY
directory=$(dirname "$0")
PYTHONPATH="$directory/../../faultload:$directory/../_operations" exec python3 -B "$directory/case.py" "$@"
