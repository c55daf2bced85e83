# A distant raise kept the floor of an ended one (trading-10)

**Found.** A model tester had a raise that was due in 20 days. Another raise ended, its floors stayed at 98%, and an
accepted sale got 2,126 of 6,667 Wh.

**Cause.** The release stopped at the highest target of the open raises, although a raise claims its target only as its
deadline nears. Admission assumed the latter.

**Fix.** After the end of a raise, a site keeps only what the others claim by then (`State.GetClaimedReserve`). The
supply no longer attributes one raise's floor to another.

**Test.** `TestEndedRaiseIsReleasedBesideADistantOne`, `TestEndedRaiseKeepsWhatANearOneClaims`.

**Cost.** One field of a site, from cluster version 4.
