# Restarted controllers each got a part of the allowance for their timer tests

**Found.** An independent tester (a model) found it on real processes. Two sites of 300 kW shared 20 kW of charge. Each got 10 kW and waited for 12 kW, so neither ran, and no alarm named the cause.

**Cause.** Tests were scaled like any other demand.

**Fix.** Each test is granted whole, and a site that holds one keeps it. A limit below 4% of one site's rated power can still cover no test: any power would break G2, and an untested timer would break S2. The critical alarm `limit_blocks_test` names those sites, and their reserve is not shown as callable.

From cluster version 7 the leader saves that state, so their shares are undeliverable and other sites replace them. Letting the site confirm no share would have needed no format, but shows energy that is still held as lost.

**Tests.** `TestShareOfASiteWhoseTimerTestALimitBlocksIsReplaced`, `TestTimerTestsGetWholeAllowancesInTurn`, `TestTimerTestThatNoAllowanceCanCoverIsReported`.

**Cost.** Tests that do not fit together run in turn.
