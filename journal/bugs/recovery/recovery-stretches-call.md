# A recovery stretched an ended call to the time of the recovery

Found by a model tester (ops-3). A call of 8 s was settled for 34 s, with an order's energy.

`StartEpoch` ended calls at the present time without advancing them. It no longer ends calls (ops-1), and the first entry
of the epoch advances all targets before it cancels trades. `TestRecoveryCancelsOrdersAtCalendarTimeAndKeepsCalls` shows
it, and the tester's script passes. No cost.
