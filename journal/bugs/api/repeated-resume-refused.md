# The repetition of a saved `resume --scope` exited with 1

Found by an independent tester (a model). The majority was lost while it began.

The command took any failed read of the key for a new request. It now reports an unknown outcome. Shown by
`TestRepeatedResumptionWithoutAQuorumHasAnUnknownOutcome`.

Cost: none.
