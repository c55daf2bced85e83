# A refused setpoint withheld the backup

ID: site-14

- **Found by:** a model tester, on real processes.
- **Symptom:** A grid-forming inverter that refuses model 704 kept `SoCRsvMin` at 40%, and its building got nothing.
- **Cause:** `WriteCommand` returned at the first error.
- **Fix:** The reserve is written whenever the connection is still open.
- **Test:** `TestRefusedSetpointDoesNotBlockTheMinimumReserve`.
- **Rerun:** `island-refused-setpoint-blocks-backup` passes.
- **Cost:** None.
