# The settlement check expected a stopped group to deliver its sale

- **Found:** `group-market` seed 7071, after [the new crediting](../../crediting-a-scope.md).
- **Symptom:** The whole fleet was stopped at 0 W. A group's sale was settled at 4 Wh, and the check expected 46,167 Wh.
- **Cause:** The check took any power between a scope's target and that plus an opposite outer claim for carried power.
- **Fix:** What the scope's true limits keep it from delivering counts as its error. Other times are judged as before.
  The author of the crediting made this change, and no second reader has checked it yet.
