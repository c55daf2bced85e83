# The lookup of an old price change stalled the leader

Found by a model tester (api-4). One `changes show` held the replica's lock for seconds.

`FindOverwrite` visited every item of every later result. It now searches the change's own items for each later range,
and skips removed ones. `TestOverwriteSkipsTheItemsOfLaterRanges` shows it. No cost.
