# What an operator is told before and after a change

A walk through the console on a demo of 60 sites found answers that were true of one part of the system and misled about
the whole. None lost data.

- **A reserve overwrote a colleague's.** The dialog showed a raise from a value that had since changed. A check in the console
  just before sending leaves a race, so the expected value is part of the change and the state machine compares it. The console
  sends it among the fields that do not identify a repetition, so a retry after a lost answer still finds its first result.
  Dropping the field during an upgrade was rejected: it would silently bring the overwrite back.
- **An order that ended short had no cause.** The first plan was to read it from the alarm history, but `order_missed` waits
  30 s, and most orders are shorter. Deriving it afterwards from the saved state would be a guess. The leader's alarm job now
  saves the cause with the order whenever it changes. Causes state no figure, so a steady shortfall costs one entry.
- **The cause named a regional order that did not exist.** That sentence was the default for any undispatched power. Each
  claim is now named only if it binds: the commitment, sold energy, or a region's target.
- **A cut of 7 s raised a critical alarm for tomorrow's sale.** Hiding distant risks while any site is silent would hide them
  for ever, since some site always is. Hiding them only in a split leaves a flash at both ends, because the forecast and the
  split have different timeouts. A distant risk that first appears beside a silent lease now waits for 30 s. A minute was
  the first choice, and delayed the alarm for a region that was really lost beyond what an existing test on processes allows.
- **A withdrawn schedule lost its intervals,** by design, since they say what is owed. It keeps their span and energy beside them.
