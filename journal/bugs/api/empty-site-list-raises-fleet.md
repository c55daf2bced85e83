# An empty list of sites raised the reserve of the whole fleet

ID: clients17-lead

- **Found by:** A model tester, as a lead. It repeated on real processes.
- **Symptom:** `"site_ids": []` was refused, but `null`, or an empty `SiteIDs` in the Go client, raised every site.
- **Cause:** The API takes `null` for an absent field, and the client omitted an empty slice.
- **Fix:** Without a region, the API refuses `null`, and the client refuses a slice that is empty but not nil.
  The other requests with a list of sites (terms, tokens, reserves, meter data) never default to the fleet.
- **Test:** `TestEmptySiteListDoesNotRaiseTheFleet` failed without the fix.
- **Cost:** A program that selects the fleet with `null` must omit the field. A nil `SiteIDs` still selects the fleet, as
  documented: Go cannot tell it from a field that was not set.
