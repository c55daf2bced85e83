# Corrections of the console and the command line

A new user's trial found ten cases in which a screen misled. Three needed a decision.

## An alarm's history kept only its first message

A cut of 20 sites was recorded as "9 of 60", because the sites fell silent over a few seconds.

- Keep the last message: it describes the recovery, which is as misleading.
- Keep the worst: each rule would need a magnitude, and several messages name more than one.
- Raise a new alarm for each message: every changing figure would void an acknowledgement.
- Keep the later messages (chosen). The leader saves at most one in 5 s for an alarm. Beyond 20, the one that held for
  the shortest time is dropped, so a long plateau stays. A peak of under 5 s can be missed.

## Implausible values

150 MW for a site, a signal of 500 MW and a deadline in the past can all be meant, and programs send them today, so they
are saved with a warning. The API computes it from the state before the change, outside the log, so every client gets it
and no format changes. Another spelling of a region is refused instead, by the importer's rule, because a region cannot
be deleted and a split one understates the contingency.

The console must warn before it sends. A dry-run parameter would share the API's checks, but an older node that ignored it
would save the change. The console therefore compares a form with the status that it already has, as it does for orders.

## A schedule form that amended by reference

The form kept its reference, so the next day's file replaced the earlier sale. Clearing the form would leave the same
trap for a reference that is typed again. The form now only submits, the API refuses a repeated reference, and an
amendment has its own page whose confirmation shows what was sold.
