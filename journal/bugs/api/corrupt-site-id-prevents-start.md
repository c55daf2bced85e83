# A corrupt `site-id` file kept a controller from starting

Found by `scenarios/small/replica-disks.yaml`, in 5 of 5 runs. It was caused by the fix of site-5: a flipped byte looked like
another site's ID. The file now has a checksum, and a corrupt one is replaced. `TestCorruptOwnerFilePreventsNoStart` shows it.
No cost.
