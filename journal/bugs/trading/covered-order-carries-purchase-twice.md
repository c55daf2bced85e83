# A region whose sites all have inner orders carries a whole purchase

- **Found:** By an independent tester (a model), on real processes without a fault. aedc7887 has it too.
- **How it showed:** The fleet bought 700 kW, of which the other region charged 500. A region with an order that its groups' orders left no site for carried 700 kW in place of 200. The purchase was credited with 86%.
- **Likely cause, not traced:** The fleet's shortfall includes that region's unreachable order, and is moved into the region as carried power.
- **State:** Open, and no fix was tried. The case `covered-order-carries-purchase-twice` shows it.
