package client

// Equipment is what a site reports about its battery, inverter and meters.
type Equipment struct {
	InstalledCapacity WattHours     `json:"installed_capacity_wh,omitempty"`
	InstalledPower    Watts         `json:"installed_power_w,omitempty"`
	Derating          Watts         `json:"derating_w,omitempty" doc:"Installed power that cannot be discharged."`
	Faults            []DeviceFault `json:"faults,omitempty"`
	IsUnmetered       bool          `json:"unmetered,omitempty" doc:"There is no building meter, so load_w is 0."`
	Solar             *Watts        `json:"solar_w,omitempty" doc:"Production, which load_w already subtracts."`
	BackupHours       *float64      `json:"backup_hours,omitempty" doc:"In an island: the time left at this load."`
}

// DeviceFault is one condition that keeps a site's equipment from normal operation.
type DeviceFault struct {
	Name  string `json:"name"`
	Cause string `json:"cause"`
}
