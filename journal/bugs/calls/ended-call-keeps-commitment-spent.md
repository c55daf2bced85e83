# A call that ended early kept its commitment spent (trading-4, trading-5, connect-1)

**Found.** A model tester ended a call beside another. An order sold its energy, and a third call got a third of its
own. A later call that ended at once also deleted an earlier refill's deadline. Another tester ended and placed a call
three times, which sold the contingency.

**Cause.** Nothing undid a call's spending before the last call had ended, nor ever in the earlier refills. The released
charge then ranked below orders, like any used contingency.

**Fix.** `returnUnusedEnergy` gives the energy of the remaining time to active calls that found too little commitment,
and the rest back to the commitment and to each earlier refill. For 10 s after the end, the allocator also returns the
unused release to the shares ahead of orders.

**Test.** The tests in `round/call_refill_test.go`. Both scripts pass: 3,442 of 3,333 Wh, and 10,000 Wh at the deadline.
`TestOrderGetsAnEndedCallsEnergyIfTheContingencyCoversIt` expected an order to get the contingency's energy. Its
successor expected the order to get exactly the rest, until the fix of fixes8-3.

**Cost.** One field of a call, from cluster version 4. The fix of core6-2 has removed the limit of 10 s.
