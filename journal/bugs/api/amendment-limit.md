# The limit on intervals refused an amendment that added none

Found by a model tester (api-12). Orders had taken the timeline past 4,096 intervals, and no sale could be lowered.

Only a request that lengthens the timeline is now refused, and the limit is documented.
`TestAmendmentThatAddsNoIntervalPassesTheTimelineLimit` shows it. No cost.
