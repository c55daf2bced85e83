#!/bin/sh
# Usage: cmd.sh BINARY_DIRECTORY. The exit code is that of `zephra sim run`: 1 if the fleet misses its target. It has no control.
output_directory=$(mktemp -d)
trap 'rm -rf "$output_directory"' EXIT
"$1/zephra" sim run "$(dirname "$0")/scenario.yaml" --output "$output_directory/run"
