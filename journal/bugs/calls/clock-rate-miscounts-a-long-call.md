# The rate of the leader's clock miscounts a long call

- **Found by** `day` seed 0 with a single stream at 44fb12b4, and `day` seed 4 at 8c6a65f9. Not run on real processes.
- **How it showed.** Calls of 76 and 52 minutes ran on for over 3 s, although they had their energy.
- **First cause, seed 0.** A call weighs its samples by calendar time, but the comparison with the registers weighed them by the monotonic clock. While calendar time
  ran slower than that clock, the registers took the difference from a call that had never counted it. That was 1.0 s under the first leader and 1.4 s under the second.
- **Second cause, seed 4.** The first leader's clock was 0.49% slow, so the registers had 8.6 s more than the samples. A call got such an excess only up to its shortfall,
  and the next leader did not know the rest. The call then ran on for 2.3 s that it lacked under that leader.
- **Fix.** The comparison uses calendar time. A call also gets the excess that a slow clock can explain: 1% of each sample in which no trade ran beside it.
  Beside a trade, settlement gives that excess to the trade, so the call must still run on.
- **Tests.** `TestCallEndsOnTimeWhileTheLeadersClockRunsFast` (5 s too much before), `TestCallKeepsTheEnergyOfASlowLeadersClock`.
- **Cost.** Any excess that the registers show can make up for a later shortfall, by up to 1% of the call so far.
