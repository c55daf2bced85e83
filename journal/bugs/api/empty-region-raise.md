# `reserve raise --region ""` raised the whole fleet

Found by two model testers (tools-10, settle-21). The command did not use `addRegionFlag`, which refuses an empty value.
`TestInvalidArguments` shows it. No cost.
