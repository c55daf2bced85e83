# One base power for nested trades

## The problem

Five fixes in a row had each added a case to "what does an inner scope carry for the claims around it", and two more bugs were open.
Dispatch measured that power from three different origins, and settlement from a fourth.

A reference model of 20 lines states the rules of [groups](../docs/groups.md#trades): only the sites under no inner trade deliver an order, and all sites
deliver a schedule or a signal on top of the inner trades. `position/nested_trades_test.go` draws 20,000 trees of six scopes without faults, with powers that
often exceed the sites' reach. At 8c6a65f9 the fleet's power differed from the model in 2,784 of them.

## The rule

Each scope has a **base**, which is what its own trades and those inside it can reach. What a target asks beyond its base does not exist for the scopes around it.

- Dispatch measures carried power from the base, for signals as for sales. An order that inner targets cover is reduced to the base first.
- The leader saves the reach that gives that base, now also for a nested scope that lacks power in the direction of the outer claim.
- Settlement replaces each due power by its base, and then divides as before. A sale keeps its own amount, because it outranks the orders inside its scope.
- The division of a limit counts an inner trade at its base in both directions.

## What was tried

| Version | Trees with a wrong credit, of 20,000 |
| --- | ---: |
| Dispatch by the rule, and settlement unchanged | 1,841 |
| A base that settlement infers from the meters, with no further saved state | Not counted. At least 21 small trees stayed wrong, because the meters do not show a base while a scope carries in the other direction. |
| **Dues replaced by the saved reach** | 5 |
| The same, and no early return of the power that a grandchild carries | 0 |

The last five were a further bug of dispatch. The step that prepares a scope for a later claim also took back the power that its inner targets carried for its own sale,
before the other sites had been used.

A correction that visits few sites took their summed width for their reach. An unreachable part of an order then looked like carried power, and that state was stable.
The element for the other sites now has their true reach, which adds 16 bytes to each `dispatch.Site`.

## Checks

`carriesOuterSale` had rejected a scope that carries a signal from its base. That had stopped the [first attempt](bugs/settlement/unreachable-inner-orders-absorb-sale.md).
It now accepts a signal as it does a sale, up to what the other sites lack, also under an outer order.

`minute` 147 and `limits` 20105 still failed then, because the other sites had the power. In both, the energy plan had narrowed their sustained ranges, so the region
carried the signal, as the manual says. A first guess, that its sites were preparing for a later order, was wrong. The check accepts any carried power from a reachable target.
From an unreachable one it now accepts what the other sites cannot hold for an hour, which is the plan's horizon for a signal.

`groups` 10 and 12 failed because the check shared the product's error. It expected the other regions to offset a covered order, with up to 90 MW beside a purchase of 1.5 MW.

## Costs

A nested scope beyond its reach saves a bound beside any outer signal, sale or call, at most twice a second, and each bound divides the spans of its settlement.
A scope directly under the outermost target, without inner ones, still does so only beside an opposite claim.

In three alternating runs on a quiet machine, `BenchmarkSplit` for 4,000 sites took 166 to 173 µs, and 146 to 159 µs before. For 100,000 sites it took 4.0 to 4.5 ms, and 3.8 to 4.1 ms before.
The ranges of `BenchmarkAdjust`, `BenchmarkOrderBesideGroups`, `BenchmarkRegionalOrders` and `BenchmarkDivideFleetLimit` overlap. The larger `dispatch.Site` is the likely cause, which was not measured by itself.
