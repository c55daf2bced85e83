# Statements of the sign were misread in both directions

ID: fixes4-3

A model tester of the fixes found that `Net import kW (negative = export)` was sold with the wrong sign, and `kW
(+discharge/-charge)` was refused (fixes4-4).

**Cause.** With more directions than signs, the fix of clients3-6 did not ask to which word a sign belongs.

**Fix.** Each sign is paired with its adjacent direction. A purchase beside a sign that has none is refused.

**Test.** `TestSignConventionsAreRead` failed without the fix.

**Cost.** It cost nothing measurable.
