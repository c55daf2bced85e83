# A small silent share admits a sale that a pending commitment takes (open)

ID: final21-6

- **Found by:** a model tester, on real processes.
- **Symptom:** Beside a near raise and a pending commitment, a site with a share of 1 kWh was cut off for 8 s. A sale of 100 kW in
  another region was accepted in that time, and got 8 kW. Without the cut it is refused.
- **Cause:** Since 8e2ba3c9, `readCapability` clears `NearTarget` and `NearCapacity` of all sites if silent shares exceed the surplus. So
  admission also places the pending commitment on the raise's charge, which the allocator does only in a deficit.
- **Attempt:** None.
- **Test:** `TestKnownIssueSmallSilentShareAdmitsASaleBesideAPendingCommitment`.
