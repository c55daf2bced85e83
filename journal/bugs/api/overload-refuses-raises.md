# An overloaded center refused raises of client reserves

**Found.** A review of the promises: a raise needs only a majority of the voters.

**Cause.** A node sheds changes of client reserves before it reads them, and a gateway has no state by which to tell a raise from a lowering.

**Fix.** A change that has had no turn after 8 s goes to the leader with the header `Zephra-Shed`. The leader saves it if it lowers nothing, and refuses it otherwise.

**Test.** `TestOverloadRefusesNoRaiseOfAClientReserve`, `TestLeaderSavesOnlyTheRaisesThatAFollowerHasShed`.

**Cost.** A shed lowering is now forwarded and decoded before it is refused. A raise can still wait for 8 s.
