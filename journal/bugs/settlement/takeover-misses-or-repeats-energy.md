# The takeover of a shared inverter missed energy, or counted it twice

- **Found by:** a model developer. The loss was a known cost of [the election](blackout-counted-twice.md), and a
  test of its fix showed the double count.
- **Symptom:** After the reporting controller was killed in a blackout, 2,056 of 3,749 Wh were stored. If it was only
  paused for 50 s, 5,247 Wh were. Both ran on real processes.
- **Cause:** The second controller started its meter epoch 30 s after the other's last write. A paused one continued its
  own epoch, over the time that the second had reported.
- **Fix:** The second controller's first valid reading has the discharge register of that last write. It is flagged
  `islanded`, so that no trade gets the energy. A controller that has had no sample for 20 s beside a secondary one
  becomes secondary. If the other still is too, it resumes from its own last registers.
- **Failed attempts:** Without the flag, earnings sold the 30 s. A threshold of 30 s for the pause counted them twice
  after pauses of 28 to 30 s, as did a second controller that saw the other's write only after its takeover. A second
  controller that was itself paused reported its whole pause, so its wait now starts again.
- **Tests:** `TestTakeoverOfASharedInverterCountsAllEnergy`, `TestHostThatResumesAfterATakeoverCountsNoEnergyAgain`,
  `TestSecondHostThatResumesCountsNoEnergyOfItsPause`.
- **Rerun:** Of 3,749 Wh, 3,675 Wh are stored after the kill, and 3,727 Wh after the pause.
- **Cost:** Up to 4 s of energy are still missed. A pause of the reporting controller loses its energy if the other one
  is stopped just before it or during it.
