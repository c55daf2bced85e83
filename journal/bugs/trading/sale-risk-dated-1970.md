# A leader's first sale raises `schedule_at_risk`, dated 1970 (core17-4, fixed)

- **Found by** a model tester, with a schedule whose first interval had begun. It was delivered within 0.1 s.
- **Cause.** A shortfall counted as continued if its last sample was the previous one. Both times are 0 before the first
  sample, so it had no start, and had lasted since 1970.
- **Fix.** A sale's first shortfall always starts at its sample. It costs nothing.
- **Test.** `TestRiskOfAFirstSaleThatHasBegunIsDatedAtItsFirstSample`. The tester's script passes on real processes.
- **Wrong guess.** A first test expected no risk at all, and passed without the fix: its sites respond before the first sample.
