# A repeated signal value was applied twice, and another under its key was dropped

Found by two model testers (api-7, core-7, api-8). Only the newest key of a scope was remembered, without a digest.

From cluster version 4 the newest 10,000 values have results of their own, which evict no others. A scope also remembers
the sequences of replaced sources for a minute, so that a delayed value cannot return after another source's.
`TestRepeatedSignalKeyReturnsTheFirstResultFromVersion4`, `TestDelayedValueOfAReplacedSourceIsDroppedFromVersion4` and
`TestRepeatedSignalValueIsIdentifiedWithoutItsSequence` show it.

Cost: up to 10,000 more results in the state.
