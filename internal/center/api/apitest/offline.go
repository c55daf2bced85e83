package apitest

import (
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// CutSiteWithOfflinePart gives site an offline timetable of power for an hour, and lets a minute pass without a report.
func (c *Cluster) CutSiteWithOfflinePart(site units.SiteIndex, power units.Watts) {
	var command fleet.Command
	c.UpdateView(func(view *round.View) { command.AnchorTimes.Add(site, fleet.UnixMilli(view.Time.UnixMilli())) })
	part := lease.OfflineTimetable{Duration: time.Hour, Setpoints: lease.Timetable{Initial: power}}
	part.Setpoints.SetPowerFrom(command.AnchorTimes[0].Value.Add(2*time.Hour).GetOffset(), 0)
	command.OfflineParts.Add(site, part)
	c.ApplyCommand(command)
	c.UpdateView(func(view *round.View) { view.Records[site].Status.Version = view.State.Version })
	c.AdvanceTime(time.Minute)
}
