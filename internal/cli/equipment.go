package cli

import (
	"fmt"
	"slices"

	"zephra.example/zephra/client"
)

// formatLoad hides the last valid load of a site that has lost its meter.
func formatLoad(load client.Watts, flags []string) string {
	if slices.Contains(flags, "load_unknown") {
		return "unknown"
	}
	return formatValue(load)
}

// describeBattery returns the installed ratings, and the registered ones if they differ.
func describeBattery(site client.Site) string {
	registered := formatValue(site.RegisteredCapacity) + ", " + formatValue(site.RatedPower)
	if site.Reading == nil || site.Reading.InstalledCapacity == 0 {
		return registered
	}
	installed := formatValue(site.Reading.InstalledCapacity) + ", " + formatValue(site.Reading.InstalledPower)
	if installed == registered {
		return registered
	}
	return installed + " (registered as " + registered + ")"
}

// listEquipmentRows returns a label and a value for each fact about a site's devices.
func listEquipmentRows(reading *client.LiveReading) [][2]string {
	rows := [][2]string{{"Load", formatLoad(reading.Load, reading.Flags)}}
	if reading.IsUnmetered {
		rows[0][1] = "no building meter"
	}
	if reading.Solar != nil {
		rows = append(rows, [2]string{"Solar", formatValue(*reading.Solar)})
	}
	if reading.BackupHours != nil {
		rows = append(rows, [2]string{"Island", fmt.Sprintf("%.1f hours of backup left", *reading.BackupHours)})
	}
	if reading.Derating != 0 {
		rows = append(rows, [2]string{"Discharge limit", formatValue(reading.InstalledPower - reading.Derating)})
	}
	for _, fault := range reading.Faults {
		rows = append(rows, [2]string{"Fault", fault.Name + ": " + fault.Cause})
	}
	return rows
}
