# The contingency was not restored beside a short order

**Found.** A model tester cut off two of four regions under an order of 78 s. `zephra verify` reported that the expired
shares were not reassigned.

**Cause.** The commitment was replaced in time. The contingency was not, because every site under an order claimed 40
minutes of its rated power, although this order had under a minute left.

**Fix.** That claim ends with the orders of the scope.

**Test.** `TestShortOrderLeavesTheChargeBeyondItsEndToTheContingency`.

**Cost.** A trader who renews short orders leaves more charge to a used contingency, as one who pauses between orders
already did. Orders without a duration and signals keep the whole claim.
