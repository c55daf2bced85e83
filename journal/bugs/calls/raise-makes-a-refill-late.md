# A temporary raise made a refill miss its deadline (core12-5)

**Found.** A model tester saved a raise and then a call, under an order of 0 W. The fleet rested at first, and nothing was
refilled by the deadline.

**Cause.** The raise and the refill each planned on the whole charging power at the last moment. A site that charges for a
forced floor takes no share.

**Fix.** The leader predicts when each raise will force a site. It moves the refill's override forward until the other sites can
refill alone, or until the refill ends before the first raise is forced, whichever needs less time.

**Test.** `TestRefillMeetsItsDeadlineBesideATemporaryRaise`.

**Cost.** Such a refill overrides orders earlier, and stays so if the raise is ended.

**An incomplete first fix** moved only the last of several deadlines' overrides. An entry now also names an earlier part
(tags 38 and 39). `TestEarlierRefillMeetsItsDeadlineBesideATemporaryRaise`.
