package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/site/siteconfig"
)

// Limits of a scenario.
const (
	maxSiteCount     = 1_000_000
	maxGatewayCount  = 64
	maxEventCount    = 1_000
	maxOutageCount   = 10_000_000
	maxDuration      = 24 * time.Hour
	maxEventDuration = 30 * 24 * time.Hour
	maxClockError    = 20 * 365 * 24 * time.Hour
	maxRequestRate   = 100_000.0
	// maxMagnitude bounds every value in MW, MWh or kWh.
	maxMagnitude = 1e6
)

// regionName keeps site IDs usable as file names.
var regionName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,47}$`)

// actionParameters lists the parameters of each action.
var actionParameters = map[Action]struct{ required, optional []string }{
	IsolateSites:    {required: []string{"sites"}, optional: []string{"direction", "position"}},
	DelaySites:      {required: []string{"sites", "delay"}},
	KillSites:       {required: []string{"sites"}, optional: []string{"disk"}},
	PauseSites:      {required: []string{"sites"}},
	StepClock:       {required: []string{"offset"}, optional: []string{"sites", "replica"}},
	KillReplica:     {required: []string{"replica"}, optional: []string{"disk", "cause"}},
	PauseReplica:    {required: []string{"replica"}},
	SlowReplica:     {required: []string{"replica"}, optional: []string{"delay", "percent"}},
	IsolateReplica:  {required: []string{"replica"}},
	IsolateMinority: {required: []string{"replica", "sites"}},
	Order:           {required: []string{"power_mw"}, optional: []string{"region", "start"}},
	Schedule: {
		required: []string{"start", "interval", "powers_mw"},
		optional: []string{"region", "fit", "offline_duration"},
	},
	Signal:           {required: []string{"file", "amplitude_mw"}, optional: []string{"region", "award"}},
	CapacityAward:    {required: []string{"award", "up_mw", "down_mw", "duration"}, optional: []string{"region"}},
	StandbyCall:      {required: []string{"power_mw"}, optional: []string{"refill", "offline_duration"}},
	SetCommitment:    {required: []string{"commitment_mwh"}},
	SetClientReserve: {required: []string{"sites", "percent"}},
	RaiseReserve:     {required: []string{"sites", "percent", "ready_in"}},
	DrainSites:       {required: []string{"sites"}},
	Stop:             {optional: []string{"region", "sites"}},
	Limit: {
		required: []string{"percent"},
		optional: []string{"region", "sites", "each_group", "default_percent", "start", "later_percent"},
	},
	FailBatteries:    {required: []string{"sites"}},
	Blackout:         {required: []string{"sites", "load_percent"}},
	RetireSites:      {required: []string{"sites"}},
	RevokeSites:      {required: []string{"sites"}},
	Rebalance:        {},
	ReplaceAuthority: {},
}

// Validate returns an error that names every invalid field.
func (s *Scenario) Validate() error {
	problems := []error{
		checkBounds("duration", s.Duration, time.Second, maxDuration),
		checkBounds("warm_up", s.WarmUp, 0, maxDuration),
		checkChoice("replicas", s.Replicas, 3, 5),
		checkBounds("gateways", s.Gateways, 0, maxGatewayCount),
		checkBounds("zones", s.Zones, 0, s.Replicas),
		checkBounds("commitment_mwh", s.CommitmentMWh, 0, maxMagnitude),
		s.Settings.validate(),
		s.Fleet.validate(),
		checkBounds("network.round_trip", s.Network.RoundTrip, 0, time.Minute),
		checkBounds("network.jitter", s.Network.Jitter, 0, time.Minute),
		checkBounds("network.replica_round_trip", s.Network.ReplicaRoundTrip, 0, time.Minute),
		checkBounds("network.loss_percent", s.Network.LossPercent, 0, 50),
		checkBounds("network.loss_burst", cmp.Or(s.Network.LossBurst, 1), 1, 1000),
		checkBounds("network.tcp_min_timeout", s.Network.TCPMinTimeout, 0, 200*time.Millisecond),
		checkBounds("churn.offline_percent", s.Churn.OfflinePercent, 0, 100),
		s.Churn.Outage.check("churn.outage", 0, maxDuration),
		checkBounds("the maximum of churn.outage", s.Churn.Outage.Max, time.Millisecond, maxDuration),
		s.Load.validate(),
		s.validateSynthetic(),
		s.validateRoutedCuts(),
		checkBounds("the number of events", len(s.Events), 0, maxEventCount),
		checkBounds("the number of events with action replace_authority", s.CountEvents(ReplaceAuthority), 0, 1),
	}
	if meanOutage := (s.Churn.Outage.Min + s.Churn.Outage.Max) / 2; meanOutage > 0 {
		outageCount := scaleCount(s.Fleet.CountSites(), s.Churn.OfflinePercent) * int(s.Duration/meanOutage)
		problems = append(problems, checkBounds("the number of churn outages", max(outageCount, 0), 0, maxOutageCount))
	}
	for index, event := range s.Events {
		if err := s.validateEvent(&event); err != nil {
			problems = append(problems, fmt.Errorf("events[%d]: %w", index, err))
		}
	}
	return errors.Join(problems...)
}

func (s *Settings) validate() error {
	problems := []error{
		checkOptional("settings.churn_margin_percent", s.ChurnMarginPercent, 0, 100),
		checkOptional("settings.split_fleet_percent", s.SplitFleetPercent, 0, 100),
		checkOptional("settings.split_region_percent", s.SplitRegionPercent, 0, 100),
	}
	if s.ReserveAccounting != nil {
		problems = append(
			problems,
			checkChoice("settings.reserve_accounting", *s.ReserveAccounting, "stacked", "overlapping"),
		)
	}
	if s.Contingency != nil {
		if mwh, err := strconv.ParseFloat(*s.Contingency, 64); err == nil {
			problems = append(problems, checkBounds("settings.contingency", mwh, 0, maxMagnitude))
		} else if err := checkChoice("settings.contingency", *s.Contingency, "largest_region", "none"); err != nil {
			problems = append(problems, fmt.Errorf("%w or a number of MWh", err))
		}
	}
	return errors.Join(problems...)
}

func (f *Fleet) validate() error {
	problems := []error{
		checkBounds("the site count of fleet.regions", f.CountSites(), 1, maxSiteCount),
		checkBounds("fleet.groups_per_region", f.GroupsPerRegion, 0, scopetree.MaxGroupCount/max(len(f.Regions), 1)),
		checkBounds("fleet.sites_per_process", f.SitesPerProcess, 1, siteconfig.MaxSiteCount),
		checkBounds("fleet.capacity_kwh.mean", f.CapacityKWh.Mean, 1, maxMagnitude),
		checkBounds("fleet.capacity_kwh.sigma", f.CapacityKWh.Sigma, 0, 5),
		f.DurationHours.check("fleet.duration_hours", 0.01, 1000),
		f.MakerMinimumPercent.check("fleet.maker_minimum_percent", 0, 100),
		f.ClientReservePercent.check("fleet.client_reserve_percent", 0, 100),
		f.InitialSOCPercent.check("fleet.initial_soc_percent", 0, 100),
		f.ClockOffset.check("fleet.clock_offset", -maxClockError, maxClockError),
		f.ClockDriftPPM.check("fleet.clock_drift_ppm", -10_000, 10_000),
		f.ResponseDelay.check("fleet.response_delay", 0, 10*time.Second),
	}
	if f.RampPercentPerSecond != (Range[float64]{}) {
		problems = append(problems, f.RampPercentPerSecond.check("fleet.ramp_percent_per_second", 1, 1000))
	}
	if f.InitialHeadroomKWh != nil {
		problems = append(problems, f.InitialHeadroomKWh.check("fleet.initial_headroom_kwh", 0, maxMagnitude))
	}
	for _, name := range slices.Sorted(maps.Keys(f.Regions)) {
		if !regionName.MatchString(name) {
			problems = append(problems, fmt.Errorf("fleet.regions: name %q does not match %s", name, regionName))
		}
		problems = append(problems, checkBounds("fleet.regions."+name, f.Regions[name], 1, maxSiteCount))
	}
	return errors.Join(problems...)
}

func (l *Load) validate() error {
	return errors.Join(
		checkBounds("load.orders.per_second", l.Orders.PerSecond, 0, maxRequestRate),
		l.Orders.PowerMW.check("load.orders.power_mw", -maxMagnitude, maxMagnitude),
		checkBounds("load.reserve_changes.per_second", l.ReserveChanges.PerSecond, 0, maxRequestRate),
		l.ReserveChanges.Percent.check("load.reserve_changes.percent", 0, 100),
		checkBounds("load.reserve_changes.zipf", l.ReserveChanges.Zipf, 0, 100),
		checkBounds("load.reads.per_second", l.Reads.PerSecond, 0, maxRequestRate),
		checkBounds("load.reads.clients", l.Reads.Clients, 0, 200),
		checkBounds("load.reads.zipf", l.Reads.Zipf, 0, 100),
	)
}

// validateEvent returns the first problem of event.
func (s *Scenario) validateEvent(event *Event) error {
	return cmp.Or(
		checkChoice("action", event.Action, slices.Sorted(maps.Keys(actionParameters))...),
		event.checkParameterNames(),
		checkBounds("at", event.At, 0, s.Duration),
		checkBounds("for", event.For, 0, maxEventDuration),
		checkOptional("ready_in", event.ReadyIn, 0, cmp.Or(event.For, maxDuration)),
		checkOptional("position", event.Position, 0, 1),
		checkChoice("trigger", cmp.Or(event.Trigger, RebalanceHalfDone), RebalanceHalfDone),
		checkChoice("direction", cmp.Or(event.Direction, Both), Both, Uplink, Downlink),
		checkChoice("disk", cmp.Or(event.Disk, Intact), Intact, Empty, Stale, Corrupt),
		checkChoice("cause", cmp.Or(event.Cause, SIGKILL), SIGKILL, SIGTERM, FullDisk, PowerLoss),
		checkOptional("start", event.Start, event.At, s.Duration),
		checkOptional("delay", event.Delay, 0, maxDuration),
		checkOptional("offset", event.Offset, -maxClockError, maxClockError),
		checkOptional("power_mw", event.PowerMW, -maxMagnitude, maxMagnitude),
		checkOptional("commitment_mwh", event.CommitmentMWh, 0, maxMagnitude),
		checkOptional("percent", event.Percent, 0, 100),
		checkOptional("default_percent", event.DefaultPercent, 0, *cmp.Or(event.Percent, new(100.0))),
		checkOptional("later_percent", event.LaterPercent, 0, 100),
		checkOptional("load_percent", event.LoadPercent, 0, 100),
		event.checkTrade(),
		s.checkAward(event),
		s.checkScope("region", event.Region),
		s.checkSelector(event.Sites),
		s.checkReplica(cmp.Or(event.Replica, All)),
	)
}

func (e *Event) checkParameterNames() error {
	present := map[string]bool{
		"sites":            e.Sites != nil,
		"replica":          e.Replica != "",
		"direction":        e.Direction != "",
		"disk":             e.Disk != "",
		"delay":            e.Delay != nil,
		"offset":           e.Offset != nil,
		"power_mw":         e.PowerMW != nil,
		"region":           e.Region != "",
		"commitment_mwh":   e.CommitmentMWh != nil,
		"percent":          e.Percent != nil,
		"cause":            e.Cause != "",
		"start":            e.Start != nil,
		"load_percent":     e.LoadPercent != nil,
		"interval":         e.Interval != nil,
		"powers_mw":        len(e.PowersMW) > 0,
		"file":             e.File != "",
		"amplitude_mw":     e.AmplitudeMW != nil,
		"refill":           e.Refill != 0,
		"ready_in":         e.ReadyIn != nil,
		"position":         e.Position != nil,
		"fit":              e.Fit,
		"offline_duration": e.OfflineDuration != 0,
		"each_group":       e.EachGroup,
		"default_percent":  e.DefaultPercent != nil,
		"later_percent":    e.LaterPercent != nil,
		"award":            e.Award != "",
		"up_mw":            e.UpMW != nil,
		"down_mw":          e.DownMW != nil,
		"duration":         e.Duration != nil,
	}
	parameters := actionParameters[e.Action]
	for _, name := range slices.Sorted(maps.Keys(present)) {
		required := slices.Contains(parameters.required, name)
		if required && !present[name] {
			return fmt.Errorf("action %s requires parameter %s", e.Action, name)
		}
		if present[name] && !required && !slices.Contains(parameters.optional, name) {
			return fmt.Errorf("action %s has no parameter %s", e.Action, name)
		}
	}
	if e.Action == StandbyCall && (e.For < time.Second || *e.PowerMW <= 0 || e.Refill < 0) {
		return fmt.Errorf("action %s requires a positive power_mw and refill, and a for of at least 1s", e.Action)
	}
	if e.Action == RaiseReserve && (*e.Percent == 0 || e.For != 0 && e.For <= *e.ReadyIn) {
		return fmt.Errorf("action %s requires a positive percent, and a for that exceeds ready_in", e.Action)
	}
	if e.Action == SlowReplica && present["delay"] == present["percent"] {
		return fmt.Errorf("action %s requires exactly one of the parameters delay and percent", e.Action)
	}
	if e.Action == Limit &&
		(present["start"] != present["later_percent"] || present["sites"] && present["each_group"]) {
		return fmt.Errorf("action %s takes start only with later_percent, and each_group only without sites", e.Action)
	}
	if (e.Action == Stop || e.Action == Limit) && present["sites"] && present["region"] {
		return fmt.Errorf("action %s takes at most one of the parameters sites and region", e.Action)
	}
	if e.Action == StepClock && present["sites"] == present["replica"] {
		return fmt.Errorf("action %s requires exactly one of the parameters sites and replica", e.Action)
	}
	return nil
}

func (s *Scenario) checkSelector(selector *SiteSelector) error {
	if selector == nil {
		return nil
	}
	if (selector.Largest != nil) == (selector.Region != "" || selector.Percent != nil) {
		return errors.New("sites requires region, percent, both of them, or largest alone")
	}
	return cmp.Or(
		s.checkScope("sites.region", selector.Region),
		checkOptional("sites.percent", selector.Percent, 0, 100),
		checkOptional("sites.largest", selector.Largest, 1, s.Fleet.CountSites()),
	)
}

// checkScope also accepts a group.
func (s *Scenario) checkScope(field, path string) error {
	region, name, isGroup := strings.Cut(path, "/g")
	if !isGroup {
		return s.checkRegion(field, path)
	}
	count := min(s.Fleet.GroupsPerRegion, s.Fleet.Regions[region])
	if number, _ := strconv.Atoi(name); number < 0 || number >= count || formatGroup(region, number) != path {
		return fmt.Errorf("%s is %q, which is none of the %d groups that fleet.groups_per_region gives region %q",
			field, path, count, region)
	}
	return nil
}

func (s *Scenario) checkRegion(field, region string) error {
	if _, found := s.Fleet.Regions[region]; region != "" && !found {
		return fmt.Errorf("%s is %q, which is not in fleet.regions", field, region)
	}
	return nil
}

func (s *Scenario) checkReplica(replica ReplicaSelector) error {
	if index, isIndex := replica.ParseIndex(); isIndex {
		return checkBounds("replica", index, 0, s.Replicas+s.Gateways-1)
	}
	if err := checkChoice("replica", replica, Leader, Follower, Gateway, All, LeaderZone, FollowerZone); err != nil {
		return fmt.Errorf("%w or an index", err)
	}
	if (replica == LeaderZone || replica == FollowerZone) && s.Zones < 2 {
		return fmt.Errorf("replica is %s, but zones is %d", replica, s.Zones)
	}
	if replica == Gateway && s.Gateways == 0 {
		return errors.New("replica is gateway, but gateways is 0")
	}
	return nil
}

func (r Range[T]) check(field string, lower, upper T) error {
	return cmp.Or(
		checkBounds("the minimum of "+field, r.Min, lower, upper),
		checkBounds("the maximum of "+field, r.Max, r.Min, upper),
	)
}

// checkBounds also rejects NaN.
func checkBounds[T cmp.Ordered](field string, value, lower, upper T) error {
	if value >= lower && value <= upper {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v to %v", field, value, lower, upper)
}

func checkOptional[T cmp.Ordered](field string, value *T, lower, upper T) error {
	if value == nil {
		return nil
	}
	return checkBounds(field, *value, lower, upper)
}

func checkChoice[T comparable](field string, value T, choices ...T) error {
	if slices.Contains(choices, value) {
		return nil
	}
	return fmt.Errorf("%s is %#v, expected one of %v", field, value, choices)
}
