# A signal that takes sold energy emptied an award

Found by an independent tester (a model). The award delivered 0 of 400 kW. The plan gives a signal no power, so it found nothing to curtail, and that
option exempted the signal from the bands.

While an award is open, such a signal has the bands of the position without its schedules.
`TestSignalThatTakesSoldEnergyLeavesThatOfAnAward` shows it.

Cost: one more solution in a reservation that has such a signal, an award and a schedule. Beside an award the signal also leaves the energy of announced calls.
