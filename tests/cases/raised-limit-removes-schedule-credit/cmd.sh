#!/bin/sh
# Usage: cmd.sh BINARY_DIRECTORY. Exits with 0 for the right result, 1 if the bug shows and 2 if the setup failed.
# CONTROL=1 leaves the trigger out.
case_directory=$(dirname "$0")
exec "$case_directory/../_connectors/run_case.sh" "$case_directory/case.py" "$@"
