# One failed write of `SoCRsvMin` withheld the backup

ID: clients6-1

- **Found by:** a model tester, on real processes. It was a regression of [site-19](clamped-minimum-reserve.md).
- **Symptom:** In a blackout `SoCRsvMin` stayed at 50%, and the building got 0 W beside 300 kWh, with no fault.
- **Cause:** With a floor of zero, the driver took any refusal as proof that the present value was the device's minimum.
- **Fix:** After a value that is not retained, it searches for the lowest accepted one by bisection. A search that ends
  with an exception starts again. In an island the exception raises `command_refused`.
- **Test:** `TestMinimumReserveFallsToTheLowestValueThatTheDeviceAccepts`.
- **Rerun:** `failed-write-withholds-backup` passes.
- **Rejected or left:** A plain retry would leave 50% at a device that refuses values below 5%. A device that acknowledges
  and ignores every write of a whole search still counts as being at its minimum, because more writes could wear its flash
  memory.
- **Cost:** Up to 14 stored writes in a search. With a floor of zero, a device that refuses low values gets one refused
  request in each command.
