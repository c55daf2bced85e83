# Sending less for each order

Every order went to all sites at once. At 50 to 500 orders a second, apply p99 was 2 to 5 s.

## Which sites move

| Option | Result (reasoned) |
| --- | --- |
| Always move the fewest sites, largest room first | Those sites run at their limits. An inverter that ramps at 10% a second then needs 10 s for a change that all sites together make in 0.1 s, and one lost site is a larger part of the step. |
| Always split anew | 4,000 envelopes for a 0.2% change |
| Chosen: the fewest sites up to 0.25% of rated power, and a new split above | In the unit test, a 0.2% change moves 1 of 40 sites |

A regulation signal always reaches all sites, because each value also postpones the time at which their timetables return to zero.

## Floods

Rounds to all sites are limited to one in 50 ms plus 5 µs a site, after a burst of four. Without the burst, 13% of Poisson orders at 2 a second would
wait, which would move the p99. Orders that wait share the next entry; each is still saved and answered.
