# A power loss took up to 128 s of spooled readings

ID: a-m-18

- **Found by:** a review of the journal and the documents. It is also n-z 30.
- **Symptom:** By the code only.
- **Cause:** Only full files were synced, and their directory never.
- **Fix:** A site with an inverter syncs each reading, and the directory for each new file.
- **Test:** `TestPowerLossKeepsEveryAppendedReading`, which keeps only synced data.
- **Rerun:** No real power loss was tried.
- **Rejected or left:** Simulated batteries, thousands of which share a disk, keep the old rule. A spool with 7 days of
  unconfirmed readings still deletes the oldest: any finite disk must drop some.
- **Cost:** One fsync in 2 s, outside the control path.
