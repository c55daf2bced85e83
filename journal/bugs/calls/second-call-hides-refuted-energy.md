# A second call erases what frozen sites have not delivered

- **Found:** By an independent tester (a model), on real processes. aedc7887 has it too.
- **How it showed:** Half of the controllers froze for 17 s under a discharge order, and two calls started meanwhile. The fleet delivered 93% of their energy, and both were shown as complete.
- **Cause, from the code:** `correctCallEnergy` resets `callMeters` at each change of the active calls. It does not keep the discharge that silent sites have stated, so their registers cannot refute it.
- **State:** Open, and no fix was tried. The case `second-call-hides-refuted-energy` shows it.
