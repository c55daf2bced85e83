# Two awards had the same plans in their bases

Found at aedc7887 by an independent tester (a model). A later award that started earlier copied the plans of the first one's
saved base, so the first signal was not followed.

A site that a stated base steers is now in no other. `TestLaterAwardRepeatsNoStatedBase` shows it. Cost: none.
