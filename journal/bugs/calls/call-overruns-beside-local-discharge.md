# A call ran on beside a site that discharged above its rating

ID: fixes18c-3

- **Found by:** a model tester.
- **Symptom:** A site that was registered with 125 kW discharged at 200 kW under local control. A call of 300 kW for 20 s
  ran for 24.5 s, although the meters had its energy after 14 s.
- **Cause:** The node marked the registers as invalid because of the power, so the call counted the site's statement.
- **Fix:** The call gets the registers with the site's own flags. It already limits their energy to the rating (R5).
- **Test:** `TestRegistersStayValidForCallsAtAPowerAboveTheRating`. On real processes the tester's call ran for 24.5 s
  before and 21.0 s after.
- **Cost:** The stored readings stay invalid, so that call's delivered energy still had an uncertainty of 2,003 Wh.
