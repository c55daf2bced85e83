# Simultaneous calls release their shares one at a time (open)

- **Found by:** an independent tester (a model), on real processes. aedc7887 has it too.
- **Symptom:** Without a fault or free charge, 100 calls of 12 s that need 3% of the commitment get 31 to 53% of their
  energy, and 40 such calls 90%. One call of the same sum is met. Longer calls raise a false `standby_call_short` meanwhile.
- **Cause (from the code):** `computeCallSupply` selects one call, and `planRelease` needs a contact check and an allocation
  round of at least 200 ms for each.
- **Test:** `tests/cases/simultaneous-calls-release-serially`.
