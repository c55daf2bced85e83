# The check expects a silent site to offset a second recharge

- **Found:** By `limits` seed 1122. The fleet was 98 MW under its order for 6.6 s.
- **Cause:** The only site in contact recharged when the others fell silent, and one of them offset 2.5 MW of that. Its timetable rightly ended the offset
  with the recharge. A raised reserve then started a second one at the same power. The check compared the site only with its power at the start of the silence, and saw no change.
- **Fix:** A recharge that starts again within a silence counts as a change that no timetable had to make up for.
- **Test:** `TestSilentSiteNeedNotOffsetARechargeThatStartsAgain`, in which a recharge that goes on, and a further lack, still fail.
