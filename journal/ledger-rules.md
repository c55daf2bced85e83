# Where the ledger is stricter than the rules

Each of these came from tracing an interleaving by hand while writing `escrow`. Each has a test there.

**An acknowledgement must be of the current floors**, not only newer than the last lowering. While a change from
`overlapping` to `stacked` is pending, a site's held energy exceeds its share. An acknowledgement from before a share
raise would confirm the raise before the site had heard of it. Sites acknowledge at once, so this costs one round trip at most.

**No share is raised at a site with a pending base.** Held energy goes to the share before the pending base. With base
100 → 150 Wh, share 50 and 170 Wh in the battery, the client already has 120. If the last acknowledgement said 160 and the
share is raised to 60, the ledger would count 110 + 60 and take back 10 Wh that the client had.

**A client reserve is refused only if the battery cannot hold it, or the fleet could no longer hold the commitment.**
The alternative, refusing when base + share exceeds capacity, makes a client's backup depend on where the allocator
happened to put shares. The reserve is saved as pending and the allocator moves the share.

**`overlapping` to `stacked` is pending, not refused.** Recounting at once would remove every base from the confirmed sum
(about 480 of 770 MWh in the reference fleet), so E3 would always refuse it. Sites get the stacked floors at once, and the
ledger counts in the old mode until the new count reaches the commitment.

**An expired row keeps its confirmed value but is not counted.** Zeroing it would make the enforced total dip although the
site holds its share in fallback.

**Site IDs are not reused.** Adding a retired ID again would give a running site new, lower floors without E5.
