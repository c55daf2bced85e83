# A call counted charge that sites could not discharge (core9-1, core9-2)

A model tester placed a call beside an order. With two charged sites out of service it got 1,321 of 6,667 Wh, and with two
weak inverters 3,630 Wh.

**Cause.** The call's supply ignored the service state, and used the registered power. `canServeOrders` also compared the
orders with all free energy, even that which no site could deliver in time.

**Fix.** The supply leaves out sites that are out of service, as the tradable energy of the status now does, and uses the
installed power less its derating. Orders run only if the deliverable energy still covers the calls afterward.

**Test.** `TestCallCountsNoChargeThatASiteCannotDischarge`.

**Cost.** Orders are suspended earlier beside such sites.
