# A call still depended on controllers that froze before it

ID: core6-1

**Found.** A model tester saw a call get 0 kW for 16 s, beside an older call or after a restart of the voters.

**Cause.** The fix of n-z 2 compared a site's silence with the oldest active call, and needed a live record of the site.

**Fix.** It compares with the newest call. Without a record, a site counts as silent since before the call if its newest
anchor is older, and its statement was saved or the leader's election also precedes the call.

**Test.** `TestCallDoesNotCountOnSitesThatFellSilentBeforeIt`. All three variants of the script deliver 500 kW.

**Cost.** If such sites are only cut off, the fleet exceeds its target by their power in these cases too.
