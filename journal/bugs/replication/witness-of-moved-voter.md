# The old witness of a moved voter lost a saved change

ID: n-z-7

- **Found by** a review of [the witness](../../restart-witness.md), and reproduced by a model tester.
- **Symptom.** A voter saved a change on a second host, and returned to its first host and disk while the leader was down.
  Its witness matched, so it elected a lagging peer.
- **Cause.** Nothing on the first host changes when the voter runs elsewhere.
- **Fix.** A start on another host has no witness, so it sends a fence term to its peers. They now remember it, in their
  own witnesses, and pass it on. A witness is valid only once a majority knows of no later fence term of that voter.
- **Rejected.** Comparing plain terms needs no new state, but any election during a restart would void the witness.
- **Tests.** `TestWitnessOfMovedVoterIsRejected`, `TestOutdatedWitnessesDoNotConfirmEachOther`. The reproduction passes.
- **Cost.** One round trip at each start. The witness file has version 2, and version 1 is still read. Recovery messages
  have two more fields, which older nodes ignore.
- **Second step.** The first fix let two moved voters of five confirm each other, beside a third that had missed both
  moves. That looks exactly like a restart of two processes while two voters are down, so these now wait for a fourth.
