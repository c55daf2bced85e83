# A cut of a region's downlink left an order short until the leases ended

- **Found by** two independent testers (models). After a pooled fleet lost only the packets to one region, a small order lacked
  20% for 21 s. An order just before those sites stopped reporting was off by 1% for 12 s.
- **Cause.** Such sites report for up to 5 s more, and each looks responsive until it misses an envelope of its own. So each
  correction went to further sites of that region. When its reports ended, the leader dated the cut by the last of them, and
  counted every earlier envelope as delivered.
- **Fix.** The leader keeps the send time of the newest message that any site of a region has echoed. After a later envelope
  is overdue, corrections try the other regions first. No envelope counts as delivered if the region's last statuses lack
  an echo that was due.
- **Not chosen.** Counting the whole region as silent after one lost envelope would miss its own orders for 2 s whenever
  one of its controllers freezes.
- **Tests.** `TestCorrectionsAvoidARegionThatLostAnEnvelope` and `TestEnvelopeAfterADownlinkCutIsNotCounted`.
- **Cost.** While a region is suspect, a correction that the others cannot cover takes one more pass over the fleet.
