# The end of a lower raise released the floor of another

ID: fixes11-9

- **Found by:** a model tester. It was a regression of the release of an ended raise beside a later one.
- **Symptom:** A floor of 18.9 kWh fell to 2 kWh for 1 s, and an order sold 530 Wh at each site with an import limit.
- **Cause:** The floor rises by the power at which a site can charge, but the release assumed its rated power.
- **Fix:** The leader limits the release by the same power. A release of zero completes the ended raise.
- **Test:** `TestEndOfALowerRaiseKeepsTheFloorOfAnother`.
- **Cost:** None.
