# A session ignored an edit of its site's ratings

Found by a model tester (ops-6). After a higher capacity was saved, the charge was still shown at the old one.

A session copied the ratings at its handshake. It now reads them again whenever they would limit a status, and otherwise
once a minute. `TestSessionLimitsAStatusToTheEditedRatingsButKeepsItsFloors` shows it, and the tester's script passes.

Cost: one read lock for each status of a site whose battery exceeds its registration.
