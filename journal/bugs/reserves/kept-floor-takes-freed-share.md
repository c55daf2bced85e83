# The energy of a kept floor goes to a share

- **Found by** an independent tester (a model). Ten sites kept their client reserves after a
  [late lowering](../../lowering-in-flight.md). When the cut region expired, their floors rose to 616 kWh on batteries of 600 kWh.
  The fleet charged at 2.5 MW under an order to discharge 0.2 MW, and confirmed none of the new shares.
- **Cause.** A site reported only that it kept a floor, and not how much. The allocator planned by the saved base, and the leader
  confirmed no higher share of such a site, even if it kept only 10 Wh and held the share in full.
- **Fix.** The site reports `KeptShareOffset`. The allocator and the supply for sales leave room for it, and an acknowledgement
  counts only the energy above it. A new leader raises no share at a site that has yet to acknowledge a previous term's lowering.
- **Test.** `TestReplacementSharesFitBesideKeptReservesAndAreConfirmed`,
  `TestShareWaitsForTheAcknowledgementOfAPreviousTermsLowering` and `tests/cases/kept-floor-takes-freed-share`.
- **Cost.** 8 bytes in each status record. A deficit that only the freed energy could cover lasts until the split ends.
