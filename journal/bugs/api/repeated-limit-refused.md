# The repetition of a saved limit was refused

Found by an independent tester (a model). Its last step had ended meanwhile.

Checks against the present state ran before the lookup of the key. A change with a saved result now passes all of them.
Shown by `TestRepeatedLimitReturnsItsFirstResultAfterItsLastStep`.

Cost: none.
