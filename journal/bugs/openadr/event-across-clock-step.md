# A clock step ran a utility's call again, or ended it early

ID: clients9-4

- **Found by:** a model tester, on real processes.
- **Symptom:** 9,085 of 6,000 Wh after a step of -45 s, and 2,965 Wh after one of +45 s.
- **Cause:** The step moved the running call but not its event, so the client ended the call as outdated.
- **Fix:** An event that starts on receipt moves with the step, together with its scheduled calls, and keeps their
  references. The running call of any other event is compared with the event as of the time without the step.
- **Test:** `TestRunningCallKeepsItsDurationAcrossAClockStep` and `TestIntervalsFromNowFollowEachOtherAcrossClockSteps`
  failed without the fix.
- **Rejected or left:** Moving every event would put later intervals on the wrong hours. So a moved call still ends when
  another interval with fixed times is due, rather than adding to its power.
- **Cost:** Two fields of each event, from cluster version 4.
