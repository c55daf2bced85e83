# A reversed window, an outage and a zero amount were shown wrongly

ID: console-12

- **Found by:** a model tester, in Chromium on the demo.
- **Symptom:** "must end in the next 14 days" for a To before From; silence and then a dial error for an order without a
  quorum; `-0.00` in a CSV file.
- **Cause:** One message covered three refusals. A failed read showed the text of its last connection. Amounts were
  formatted with their sign.
- **Fix:** Each refusal has its message. A form says that it waits, and a failed read names the outage. One function
  formats amounts in Go, and one in the console.
- **Test:** `TestPositionAndCapabilityFollowChangesAndTheirForms`, `TestOutageIsNamedWithoutTheTextOfAFailedConnection`,
  `TestAmountThatRoundsToZeroHasNoSign`.
- **Rerun:** `TestConsoleOnBothSidesOfAPartition` shows the outage on real processes. It found a third code, `timeout`,
  with raw text.
- **Cost:** None.
