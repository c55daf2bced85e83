# An award without a value suspended its sites' demand limits

Found by an independent tester (a model). With loads above the forecast, each site imported 164 kW against a limit of 115 kW. The base was a target like any other.

A target that has only such bases now exceeds a demand limit only for energy that the site must keep or gain.
`TestIdleAwardLeavesDemandLimitsInForce` shows it. Cost: the scope can be above its base until a value arrives.
