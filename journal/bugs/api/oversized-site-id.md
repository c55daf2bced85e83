# A refused request kept an oversized site ID in every voter

Found by a model tester (api-6). The saved refusal quoted an ID of 14 MB.

The elements of `site_ids` had no length limit. Every such list now has it in the schema.
`TestOversizedSiteIDInAListIsInvalid` shows it. No cost.
