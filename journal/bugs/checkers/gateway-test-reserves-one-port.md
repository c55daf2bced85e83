# A test's new gateway reserved one of its three ports

- **Found:** By CI. `TestRemovedGatewayIsRefused` failed once with `address 127.0.0.1:12133 belongs to node 2`.
- **Cause:** A node uses three consecutive ports. The test reserved only the first, at random, so the next could be that of a voter. The refusal was right.
- **Fix:** The test reserves all three. Its assertions are unchanged.
