# A gap marked as -1 was billed as an export

ID: n-z-37

The journal admitted that `-1` or `0` for a missing value is billed as load.

**Cause.** `-1` was no known marker.

**Fix.** `-1` needs `--missing-value` if the load has no other export of that size. Zero cannot be told from a building
that draws nothing, so it stays a value unless that flag names it.

**Test.** `TestLoadWithMinusOneAsOnlyExportNeedsAnOption` failed without the fix.

**Cost.** A load whose only export is exactly 1 needs `--missing-value none`.
