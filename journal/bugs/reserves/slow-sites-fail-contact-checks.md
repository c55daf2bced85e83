# Sites on slow links failed every contact check

- **Found by** two independent testers (models). With a round trip of 2.4 s in one region, a standby call released nothing and
  lowerings were refused as `split`, while all sites were leased and the status showed no split.
- **Cause.** A check ended 2 s after its probe. A lowering was then refused. A call's check started again with a new token, so
  no answer from those sites ever counted.
- **Fix.** A site fails a lowering's check only after two of its round trips. The check of calls and shares lasts 6 s, as
  in a large fleet.
- **Tests.** `TestSlowSitesPassTheContactCheckOfACall` and `TestSlowSitesPassTheContactCheckOfALowering`.
- **Cost.** A lowering just after a cut of slow sites is refused later. A call that loses many answers to its probe waits for
  the periodic reports, up to 4 s, and not for a second probe after 2 s.
