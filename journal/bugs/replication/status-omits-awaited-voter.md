# Only the rebooted voter named the voter that it waited for

ID: core3-7

- **Found by** a model tester. With voter 3 down and voter 2 rebooted, voter 1 answered `cluster status` without a reason.
- **Cause.** The reason covered only the answering node's own wait, and only in the control log.
- **Fix.** A recovery request names the awaited voters, and a peer without a leader repeats them. The status covers both logs.
- **Test.** `TestEveryRunningVoterNamesTheAwaitedOne`. The reproduction passes.
- **Cost.** One more field in recovery requests, which older nodes ignore.
