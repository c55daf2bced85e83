# A call's release leaves out the sites that answer last

- **Found by** `market` seed 600647 at 8c6a65f9. Not run on real processes.
- **How it showed.** Three accepted sales beside an announced call lacked about 11 MW for 16 s, until the call ended. No site had a fault.
- **Cause.** The first release took place as soon as the answers ruled out a split, and took shares only from the sites that had answered. The slower sites stayed at their floors.
  Admission had counted on their power, and a later release only replaces energy that the call itself lacks. The seed's split threshold was 60%. The default leaves out up to 10% of the sites.
- **Fix.** While a schedule or an award is open, the first release waits up to 300 ms from its probe for each site that lacks the free charge for its power.
- **Test.** `TestCallBesideASaleAlsoReleasesTheSitesThatAnswerLast`.
- **Cost.** Such a call's release can come up to 300 ms later. A site that needs longer for its answer is still left out.
