# A purchase was accepted beyond an inverter's charge setting

- **Found:** By an independent tester (a model), on real processes. One of two inverters of 250 kW had a `WChaRteMax` of 25 kW. A purchase of 450 kW was accepted, and got 275 kW.
- **Cause:** A status stated the derating of the discharge only.
- **Fix:** It also states `ChargeDerating`, which bounds admission, offers, raises, recharges and the demand for an allowance. It holds the settings, and no measured limit,
  because a healthy battery tapers its charge.
- **Test:** `TestPurchaseMustFitTheChargeSettingsOfTheInverters`, `TestStatusHasTheChargeSettingAndTheUpdateIntervalOfAnInverter`.
- **Cost:** A status field that is omitted while it is zero. It needs a controller and a gateway of this release.
