# Thousands of late fallbacks fail a starved run, and hide other violations

- **Found by** runs with starved gateways on shared cores, which had violations of P4. Their histories were not kept, so this is the cause of a reproduction with that symptom.
- **Trace.** Starving only the center gave no violation of P4 in three runs of 9,000 to 12,000 real sites: gateways at 30% and at 8% of their need, and all nodes running for 5% of the time.
  In the last, every site fell back. A run of 6,000 sites whose site processes were also starved had 5,532. All were late records of a fallback, and no battery ran without a lease, because its
  commands end by themselves (S2).
- **Cause.** A report listed only the first 100 violations of P4. With more, it could not tell whether stalls explain all of them, so it said `FAIL` and not `INVALID`. A command that outlasted
  its lease would not have been listed either.
- **Fix.** A report lists 100 violations that a stall can cause and 100 others for each promise. That run is now `INVALID`, and a stall still never makes a run pass.
- **Test.** `TestManyLateFallbacksHideNeitherTheirStallNorAnotherViolation`.
