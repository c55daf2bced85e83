# With short-lived access tokens, an event without units never ran

ID: fixes10a-4

- **Found by:** a model tester, on real processes. It was a regression of
  [this fix](unread-program-default-units.md).
- **Symptom:** With `expires_in` of 10 s, no call was placed, and `openadr_event_refused` rose.
- **Cause:** The program was read only with a token that had over 10 s left, and the event waited for that request.
- **Fix:** The request renews such a token.
- **Test:** `TestProgramIsReadWithAShortLivedToken` failed without the fix.
- **Cost:** One more token request in each poll of such a server.
