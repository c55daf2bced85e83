# After the upgrade, a modified event got no call

ID: ops3-6

A model tester of the operator's tools found that an event which 3c86fe0 had modified once lost its call at the next
modification.

**Cause.** A call of cluster version 3 records who ended it only in an evictable result. Without that result it counted
as an operator's, and the fix of inputs-3 let it block every overlapping call.

**Fix.** Such a call blocks only a call with its own reference, as it did in 3c86fe0.

**Test.** `TestCallThatVersion3CancelledBlocksNoModification` failed without the fix.

**Cost.** It cost nothing measurable.
