# The simulated day exceeded the timeout of `go test`

- **Found by** CI: `TestLongProfiles/day` was still injecting faults after 30 minutes. It takes 13 on an idle machine.
- **Wrong guess.** A slowdown by one of the fixes. On a host that stole half of the CPU time, the test of 3c86fe0 had not
  finished after 32 minutes either. A profile shows no single hot spot; the largest part, a quarter, is placement.
- **Fix.** The test asserts nothing about real time, and its seed, workload and checks are unchanged. `.ci/run` starts it
  first, beside all other steps, and the timeout against hangs is 85 minutes.
- **Cost.** `make test` no longer runs the long profiles.
