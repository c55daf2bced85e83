// Package dst is the deterministic simulation test. It runs the production logic of the center and the
// sites on one goroutine and on virtual time, under faults drawn from a seed. See docs/simulation.md.
package dst

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
)

// Profile sets the time scale and the size of a run.
type Profile struct {
	Name string
	// FaultPeriod is the time for which faults and operator changes occur.
	FaultPeriod time.Duration
	// BurstCount is the mean number of bursts, each of up to 4 faults or changes, in FaultPeriod.
	BurstCount int
	// MaxChargeTime is the highest ratio of a battery's capacity to its rated power.
	MaxChargeTime time.Duration
	MaxSiteCount  int
	// AddedSiteCount is the number of sites beyond those that MaxSiteCount bounds.
	AddedSiteCount int
	// SkipsTracking disables the check of true power against the targets.
	SkipsTracking bool
	// IsMarket selects trades, calls, raises and drains, and the checks of sales and settlement.
	IsMarket bool
	// HasOfflineTrades gives most schedules and calls an offline duration.
	HasOfflineTrades bool
	// HasGroups puts most sites into nested groups, and most trades into a region or a group.
	HasGroups bool
	// HasLimits adds limits on the power of scopes, and gives some seeds offline trades or groups.
	HasLimits bool
	// HasAwards adds capacity awards to the actions of IsMarket.
	HasAwards bool
	// HasLargeFleetRules gives a fleet of any size a standby, the longer leader timeout, the renewal sweep, watches and
	// the rules for late gateways.
	HasLargeFleetRules bool
	// IsMixed selects every kind of claim and of restriction without any fault, and the checks of runMixed.
	IsMixed bool

	// HasSeparateStreams sets scheduler.hasSeparateStreams. A script that was written for one seed omits it.
	HasSeparateStreams bool

	scanLimits round.ScanLimits
	// hasWatches gives all sites the watches of a large fleet.
	hasWatches bool
	// hasSlowInverters gives the sites inverterDelays. It implies SkipsTracking.
	hasSlowInverters bool
	// hasInexactInverters gives the sites the measurement error of inverterErrorDivisor.
	hasInexactInverters bool
}

// In one of backlogSeedInterval seeds, the leader has the backlogs of statuses of a large fleet.
const backlogSeedInterval = 7

// The profiles. Batteries are faster in the shorter ones, so that they reach their floors in all.
var (
	Minute = Profile{
		Name:          "minute",
		FaultPeriod:   70 * time.Second,
		BurstCount:    14,
		MaxChargeTime: 90 * time.Second,
		MaxSiteCount:  12,
	}
	Hour = Profile{
		Name:          "hour",
		FaultPeriod:   time.Hour,
		BurstCount:    120,
		MaxChargeTime: 30 * time.Minute,
		MaxSiteCount:  28,
	}
	Day = Profile{
		Name:          "day",
		FaultPeriod:   24 * time.Hour,
		BurstCount:    200,
		MaxChargeTime: 4 * time.Hour,
		MaxSiteCount:  12,
	}
	// Large has enough sites for dispatch to pool the parts of the small ones.
	Large = Profile{
		Name: "large", FaultPeriod: 70 * time.Second, BurstCount: 14, MaxChargeTime: 10 * time.Minute, MaxSiteCount: 12,
		AddedSiteCount: 256,
	}
	Market = Profile{
		Name: "market", FaultPeriod: 2 * time.Minute, BurstCount: 6, MaxChargeTime: 10 * time.Minute, MaxSiteCount: 14,
		IsMarket: true,
	}
	Groups = Profile{
		Name: "groups", FaultPeriod: 70 * time.Second, BurstCount: 14, MaxChargeTime: 5 * time.Minute, MaxSiteCount: 12,
		AddedSiteCount: 6, HasGroups: true,
	}
	GroupMarket = Profile{
		Name: "group-market", FaultPeriod: 2 * time.Minute, BurstCount: 6, MaxChargeTime: 10 * time.Minute,
		MaxSiteCount: 24, IsMarket: true, HasGroups: true,
	}
	// Awards lasts long enough for a base that restores an award's energy.
	Awards = Profile{
		Name: "awards", FaultPeriod: 8 * time.Minute, BurstCount: 12, MaxChargeTime: 30 * time.Minute, MaxSiteCount: 14,
		IsMarket: true, HasAwards: true,
	}
	Offline = Profile{
		Name:             "offline",
		FaultPeriod:      3 * time.Minute,
		BurstCount:       20,
		MaxChargeTime:    10 * time.Minute,
		MaxSiteCount:     12,
		HasOfflineTrades: true,
	}
	Limits = Profile{
		Name: "limits", FaultPeriod: 3 * time.Minute, BurstCount: 20, MaxChargeTime: 10 * time.Minute, MaxSiteCount: 12,
		HasLimits: true,
	}
	Mixed = Profile{
		Name: "mixed", FaultPeriod: 2 * time.Minute, BurstCount: 9, MaxChargeTime: 15 * time.Minute, MaxSiteCount: 14,
		IsMixed: true,
	}
	// MixedLarge has enough sites for pools.
	MixedLarge = Profile{
		Name: "mixed-large", FaultPeriod: 70 * time.Second, BurstCount: 9, MaxChargeTime: 15 * time.Minute,
		MaxSiteCount: 14, AddedSiteCount: 256, IsMixed: true,
	}
)

// Summary describes a run. It depends only on the profile, the seed and the code.
type Summary struct {
	VirtualTime time.Duration
	EventCount  int
	// LogDigest is a hash of every committed entry and of the ledger totals after each.
	LogDigest uint64
	// Counts holds the number of faults, changes and notable protocol events, by name.
	Counts map[string]int
}

type simulation struct {
	scheduler
	profile   Profile
	faultsEnd units.Instant
	linkSeed  uint64
	trace     io.Writer
	counts    map[string]int
	// latestFaultEnd is the maximum of the results of limitFaultEnd.
	latestFaultEnd units.Instant
	// electionDelayedUntil is the time until which heartbeats of a crashed leader keep a follower from campaigning.
	electionDelayedUntil units.Instant

	members []replica.Member
	// machines holds voters and then gateways, by ID.
	machines, voters, gateways []*voter
	checkpointEntryCount       uint64
	regionCount                int
	// responseDelay is that of the inverters of new sites.
	responseDelay time.Duration
	// sites is in order of creation. registered is indexed by units.SiteIndex.
	sites, registered []*siteHost
	requests          []*request
	savedCount        int

	log     logTruth
	reserve reserveTruth
	calls   callTruth
	offline offlineTruth
	limits  limitTruth
}

// violation is the panic value that ends a run at its first failed check.
type violation string

func reportViolation(rule, format string, arguments ...any) {
	panic(violation(rule + ": " + fmt.Sprintf(format, arguments...)))
}

func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}

// Run simulates one seed. It returns the first violation, or a panic of the production code, as an
// error. If trace is not nil, it receives a line for each fault, change, entry and envelope.
func Run(profile Profile, seed uint64, trace io.Writer) (Summary, error) {
	if seed%backlogSeedInterval == 1 {
		profile.scanLimits = round.ScanLimits{SiteCount: 2, RoutineInterval: time.Second}
	}
	profile.SkipsTracking = profile.SkipsTracking || profile.hasSlowInverters
	if profile.HasLimits {
		profile.HasOfflineTrades, profile.HasGroups = seed%3 == 1, seed%moveSeedInterval != 0
	}
	profile.HasGroups = profile.HasGroups || profile.HasAwards && seed%3 == 2
	if profile.IsMixed {
		profile.HasOfflineTrades, profile.HasGroups = seed%3 == 1, seed%moveSeedInterval != 0
		return runScript(profile, seed, trace, (*simulation).runMixed)
	}
	if profile.IsMarket {
		return runScript(profile, seed, trace, (*simulation).runMarket)
	}
	return runScript(profile, seed, trace, func(s *simulation) {
		candidates := actions
		if seed%gatewaySeedInterval == 0 {
			s.addGateways()
			candidates = slices.Concat(actions, gatewayActions)
		}
		if profile.HasOfflineTrades {
			candidates = slices.Concat(candidates, offlineActions)
		}
		enabled := []func(*simulation){(*simulation).placeOrder}
		movesSites := profile.HasGroups && seed%moveSeedInterval == moveSeedInterval-1
		if profile.HasGroups {
			candidates = slices.Concat(candidates, groupActions)
		}
		if movesSites {
			enabled = append(enabled, slices.Repeat([]func(*simulation){(*simulation).moveSites}, 8)...)
		}
		if profile.HasLimits {
			candidates, enabled = slices.Concat(candidates, limitActions), append(enabled, (*simulation).setLimit)
		}
		var recorder *trackingRecorder
		if !profile.SkipsTracking {
			recorder = s.startTracking()
		}
		s.createFleet()
		s.scheduleBurst(s.drawActions(candidates, enabled...))
		s.runUntil(s.faultsEnd)
		if profile.HasLimits {
			s.endLimits()
		}
		s.waitForConvergence()
		if s.drawBool(0.25) {
			s.checkPersistentFault()
		}
		if recorder == nil {
			return
		}
		if tracked, result := recorder.checkTracking(); profile.FaultPeriod < Hour.FaultPeriod {
			recorder.reportViolations("rank", tracked.CheckRanks(result))
		}
	})
}

// runScript passes a new cluster without sites to script.
func runScript(profile Profile, seed uint64, trace io.Writer, script func(*simulation)) (summary Summary, err error) {
	s := &simulation{
		scheduler: scheduler{
			random:             rand.New(rand.NewPCG(seed, uint64(profile.FaultPeriod))),
			hasSeparateStreams: profile.HasSeparateStreams,
			now:                1,
		},
		linkSeed:  seed,
		profile:   profile,
		faultsEnd: units.Instant(profile.FaultPeriod),
		trace:     trace,
		counts:    map[string]int{},
		log:       newLogTruth(),
	}
	defer func() {
		summary = Summary{
			VirtualTime: time.Duration(s.now),
			EventCount:  s.eventCount,
			LogDigest:   s.log.digests[s.log.getLastIndex()],
			Counts:      s.counts,
		}
		switch cause := recover().(type) {
		case nil:
		case violation:
			err = fmt.Errorf("at %v: %s", summary.VirtualTime, cause)
			s.traceState()
		default:
			err = fmt.Errorf("at %v: panic: %v\n%s", summary.VirtualTime, cause, debug.Stack())
		}
	}()
	s.createCluster()
	script(s)
	return summary, nil
}

// recordEvent counts an event under name, and traces it.
func (s *simulation) recordEvent(name, format string, arguments ...any) {
	s.counts[name]++
	s.writeTrace(name+": "+format, arguments...)
}

func (s *simulation) writeTrace(format string, arguments ...any) {
	if s.trace != nil {
		_, _ = fmt.Fprintf(s.trace, "%12.6f %s\n", time.Duration(s.now).Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (s *simulation) traceState() {
	ledger := s.reserve.published
	for index, h := range s.registered {
		s.writeTrace(
			"%s has row %d %+v, envelope %+v, battery %+v",
			h.definition.ID,
			index,
			ledger.Rows[index],
			h.applied,
			h.battery.ComputeState(),
		)
	}
	ledger.Rows = nil
	s.writeTrace("ledger %+v", ledger)
}
