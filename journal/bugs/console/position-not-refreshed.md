# Position and Capability kept outdated answers

ID: console-4

- **Found by:** a model tester, in Chromium on the demo.
- **Symptom:** A withdrawn sale stayed, and the fleet's figures stood under another region.
- **Cause:** Each was read once, and nothing cleared it.
- **Fix:** An answer is read again every 10 s and after each change from the tab, and is cleared when its form changes.
- **Test:** `TestPositionAndCapabilityFollowChangesAndTheirForms`.
- **Cost:** One query every 10 s for each answer that is shown.
