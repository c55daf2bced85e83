# An accepted step released the offline parts of silent sites

Found by an independent tester (a model). Two sites still delivered their parts, and after a second cut the fleet
delivered 180 kW of a sale of 120 kW.

The leader planned one round with the new time and the unmoved saved times. It now saves an entry that moves them before
it plans anything else. Shown by `TestClockStepReleasesNoOfflinePartOfASilentSite`.

Cost: requests wait for one entry after an accepted step.
