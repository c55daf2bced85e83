# A voter without a quorum follows a gateway that has an old certificate (open)

ID: a-m-30

Found by a review (a-m 30). It needs a gateway that sends Raft messages, which the program never does.

No fix is possible at the voter. A certificate from before the gateway mark is the same for a gateway and for a voter that
was added after this voter's log, and it must follow that voter to catch up. A new gateway directory has the mark.
`TestKnownIssueVoterWithoutQuorumFollowsNoUnmarkedGateway` is expected to fail.
