# An order got an ended call's unused energy after a fault

ID: core6-2

**Found.** A model tester ended a call across a cut, a restart of controllers or a change of leader. An order then took up
to the whole contingency of 373 kWh.

**Cause.** Only the leader's memory held the unused release, and only for 10 s.

**Fix.** It is part of the replicated state, and has no timeout. Raises of shares use it up, and it ends once the
requirement is met. It now also outranks the buffer and the ramp energy that an order keeps.

**Test.** `TestUnusedReleaseRestoresTheContingencyAfterAFault`. The script's variants return to at least 1,371 of 1,373 kWh.

**Cost.** One field, from cluster version 4. During an upgrade the contingency gets no such precedence.
