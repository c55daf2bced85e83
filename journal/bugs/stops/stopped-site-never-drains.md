# A stopped site could not leave service

Found by the project's own documents, as a known limit. It had to be resumed before work on it, if it held a share.

A drain waited for the share's release, which a stop forbids. The site now keeps its share as a floor, like one without
a lease, once the others hold the commitment. Shown by `TestStoppedSiteLeavesServiceWithItsShare`.

Cost: the contingency can lack that share until the other sites have replaced it.
