# A sale keeps a floor from the room that it needs (fixes13d-1 and 2)

- **Found by** a model tester. With the free charge sold, a client reserve of 7,000 Wh stayed active at 1,563 Wh.
- **Cause.** Sites whose charge a sale lacks take no share, even one that a floor displaces. That was old for temporary
  raises. The fix of core12-7 extended it to regular reserves, because the displaced share now endangers the sale. The fix of
  core12-8 also retained a draining site's share beside a floor that needed its room.
- **Fix.** No share moves for a sale while any floor exceeds its capacity, and that test now includes draining sites.
- **Cost.** The sale falls short, as its warning says.
- **Test.** `TestSaleBlocksNoFloorThatNeedsItsShareMoved`. All four variants of the tester's scripts pass on real processes.
