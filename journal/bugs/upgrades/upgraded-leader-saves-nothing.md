# The only upgraded voter led and saved nothing

ID: tools-12

- **Found by** a model tester, in an interrupted upgrade from b11ac84.
- **Cause.** The leader could decode no status batch of its peers, so it had no majority of clocks, and planned nothing
  without any timeout.
- **Fix.** A leader that has no calendar time for 2 s resigns.
- **Test.** `TestLeaderWithoutCalendarTimeResigns`. The reproduction passes.
- **Cost.** None.
