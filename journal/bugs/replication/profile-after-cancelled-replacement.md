# After a cancelled replacement, the profiles lack the voter that stays

- **Found by:** a model tester, as a lead. It repeats on real processes.
- **Cause:** `cluster replace` writes the members that will remain. `cluster remove` has no cluster directory, and writes none.
- **Not changed, because no request fails.** The profiles lack one voter at most, since each `add` or `replace` writes them
  anew, and every majority has at least two. With either listed voter of three killed, an order was saved in about 0.1 s.
- **Considered and dropped:** Keeping the leaving voter in the profiles. Every completed replacement would then leave the
  address of a removed node, whose key clients still trust.
