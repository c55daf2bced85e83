# Some headings with the opposite sign were accepted

ID: clients6-8

A model tester found that `MW (buy minus sell)` and `MW (positive = load)` sold a purchase.

**Cause.** A sign with an unknown meaning, or two directions without a sign, counted as harmless.

**Fix.** A sign that is defined by unknown words is refused, and so is a difference that starts with the purchase.

**Test.** New rows of `TestSignConventionsAreRead` failed without the fix.

**Cost.** The reader still knows only a list of words, so a convention in other words passes unnoticed.
