# Extending an event in a split stopped its call

ID: connect-2

A model tester of the OpenADR client found that a call of 900 kW fell to 0 kW after an extension in a split.

**Cause.** As in connect-1: the ended call's energy returned to the shares, and its successor could release none.

**Fix.** The same replacement in one entry. The successor needs no new release for the energy that it takes over.

**Test.** `TestModifiedCallKeepsItsReleasedEnergy`. It failed without the fix.

**Cost.** It cost nothing measurable.
