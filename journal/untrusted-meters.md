# Slow, stuck and wrong meters

## The problem

The load was the meter's value plus the battery's present power, taken while that power was steady or after 4 s. A reading that did not yet show
a step of the battery therefore raised the load by that step, and a meter limit asked for the next one. A stuck meter ran the battery to its
rated power, one that updated every 5 s made it oscillate, and one wrong sample was acted on.

## A reading is a range

| Option | Outcome |
| --- | --- |
| A longer wait for a steady power (reasoned only) | Under a regulation signal the power is never steady, so the timeout decides, and the feedback returns. |
| A low-pass filter (reasoned only) | It delays every real change, and a stuck meter still runs away. |
| Estimating the meter's delay (reasoned only) | A meter with an update interval has no single delay. |
| The load lies between the reading plus the lowest and the highest recent power | Chosen. |

The estimate moves only as far as into that range. A constant load is always inside it, so the error cannot grow, whatever the delay up to the
bound. The cost: after the battery has followed a change of the load, a second change in the same direction can stay hidden for that bound,
10 s by default. An operator with a fast meter lowers `max_delay_ms`.

`TestMeterLoopIsStableForEveryDelayAndInterval` draws 200 meters whose delay and interval sum to under 10 s, half with noise and a quarter behind a slow
inverter. Each runs four loads under an export, demand or import limit. The settled power is within the probe's 1% of rated power, plus the noise.
No transient overshoots by more than twice that, and no meter is declared lost.

## One wrong sample

A bound on plausible values cannot tell 160 kW from 80 kW, and waiting for a second sample would delay the export limit when a load drops. So there are
two estimates, one immediate and one confirmed. Each limit uses whichever puts its bound nearer to zero power.

## A meter that does not follow the battery

- A stuck meter under a steady battery looks exactly like a constant load. Only a change of power tells them apart, hence the probe. A meter with any
  noise never causes one. Against a separate Modbus server whose meter stuck as the load fell from 80 to 20 kW, the site exported 60 kW for 20 s,
  and then stopped with an alarm.
- For readings that vary, the first rule counted three missed steps. A reversed meter passed it in the test, because it produced no three separate steps.
  The rule now sums the missed power. Against that server, a reversed meter was lost after 11 s, at 88 kW of charge.
- Peak shaving under a load that rises fast and smoothly also shows more power at an unchanged import. It can therefore be taken for this fault. The
  battery then stops, the meter shows that step, and the fault ends (reasoned only). A rise of 6% of rated power each minute raises no fault.
- The fault first ended after 5 minutes, so a reversed meter drove the battery again each time. It now lasts a day, unless the meter shows a
  step. A good meter shows the stop that the fault causes, which a test with a load that hides the battery confirms.
- A wrong meter that varies and is less than 5% of rated power beyond a limit looks like such a rising load. With 10 kW at a rating of
  250 kW, the battery reached 150 kW without a fault. Only a probe of several percent could tell them apart, and none was built.
- A meter with an interval of 15 s and a delay of 3 s, beyond the default bound, was declared lost and exported nothing.

## Which meter, and which connection

The driver read the first meter model. It now skips meters whose `Opt` names production or consumption, and refuses to guess among the rest.

A second connection for the meter's unit failed on devices that accept only one. Opening a second one first and sharing only after a refusal was rejected,
because a device may instead drop the older connection, which is the inverter's. All units of an address now share one. A meter's failure does not close it, and
is retried after 20 times the time that it took, so that a silent meter takes a twentieth of the controller's time. A gateway that blocks for longer
than the request timeout on a silent meter also fails the inverter's next request; that was not tried.

A solar inverter that sleeps reports no power, and some switch off altogether. Its value is only displayed, so its loss is no alarm.
