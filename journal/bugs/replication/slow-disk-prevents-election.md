# One slow disk prevented every election

ID: members-3

- **Found by** a model tester. With 4 s for each sync on one follower, no leader followed a killed one within 60 s.
- **Cause.** A candidate started a new term before the slow voter's vote arrived.
- **Fix.** An uncontested candidate repeats its requests in the same term for up to 10.8 s, which also holds back those that
  voted for it. A voter does not campaign during a write, or just after a slow one.
- **Failed attempt.** Withdrawing once in each term for a preferred pre-candidate. Among five voters, the slow one granted two
  pre-votes at the same instant in every term, and elections took up to 59 s. The less preferred one now counts its
  pre-votes 300 ms late.
- **Test.** `TestElectionWaitsForSlowDisk`. The reproduction saves its order after 15 s, and no site falls back.
- **Cost.** An election takes 300 ms longer if the preferred pre-candidate cannot win. A candidate that stops receiving,
  but not sending, between its pre-vote and its vote can delay the others for those 10.8 s.
