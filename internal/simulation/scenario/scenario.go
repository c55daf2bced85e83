// Package scenario parses and validates scenario files, and derives from the seed everything that is
// known before a run: the fleet, the sites of each event and the churn schedule.
package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"go.yaml.in/yaml/v3"

	"zephra.example/zephra/internal/protocol/units"
)

const maxFileBytes = 1 << 20

// Scenario is the content of a scenario file. docs/scenarios.md describes each field.
type Scenario struct {
	Name          string        `yaml:"name"`
	Seed          int64         `yaml:"seed"`
	Duration      time.Duration `yaml:"duration"`
	WarmUp        time.Duration `yaml:"warm_up"`
	StartTime     time.Time     `yaml:"start_time"`
	Replicas      int           `yaml:"replicas"`
	Gateways      int           `yaml:"gateways"`
	Zones         int           `yaml:"zones"`
	CommitmentMWh float64       `yaml:"commitment_mwh"`
	Settings      Settings      `yaml:"settings"`
	Fleet         Fleet         `yaml:"fleet"`
	Economics     []Economics   `yaml:"economics"`
	Network       Network       `yaml:"network"`
	Churn         Churn         `yaml:"churn"`
	Load          Load          `yaml:"load"`
	Events        []Event       `yaml:"events"`
	// SignalPath, if not empty, replaces the file of every signal event.
	SignalPath string `yaml:"-"`
}

// Settings overrides fleet settings. A nil field keeps the product's default.
type Settings struct {
	ReserveAccounting *string `yaml:"reserve_accounting"`
	// Contingency is "largest_region", "none" or a number of MWh.
	Contingency        *string  `yaml:"contingency"`
	ChurnMarginPercent *float64 `yaml:"churn_margin_percent"`
	SplitFleetPercent  *float64 `yaml:"split_fleet_percent"`
	SplitRegionPercent *float64 `yaml:"split_region_percent"`

	CallDuration       *time.Duration `yaml:"call_duration"`
	StandbyCallInSplit *bool          `yaml:"standby_call_in_split"`
}

// Fleet holds the distributions from which sites are drawn.
type Fleet struct {
	Regions map[string]int `yaml:"regions"`
	// GroupsPerRegion, unless zero, puts site k of each region into the group REGION/gN, with N = k mod GroupsPerRegion.
	GroupsPerRegion int `yaml:"groups_per_region"`
	// IsSynthetic runs the sites inside the gateways, for about a sixth of a real site's CPU time. It is off because
	// such sites use no socket, TLS or disk, and only their sums are checked. Set it to load the voters with more
	// sites than the machines can run as processes. See journal/synthetic-sites.md.
	IsSynthetic     bool `yaml:"synthetic"`
	SitesPerProcess int  `yaml:"sites_per_process"`
	// DisableSpare and DisableDatagrams set the switches of siteconfig.Config, which says when to use them.
	DisableSpare         bool                 `yaml:"disable_standby"`
	DisableDatagrams     bool                 `yaml:"disable_datagrams"`
	CapacityKWh          Lognormal            `yaml:"capacity_kwh"`
	DurationHours        Range[float64]       `yaml:"duration_hours"`
	MakerMinimumPercent  Range[float64]       `yaml:"maker_minimum_percent"`
	ClientReservePercent Range[float64]       `yaml:"client_reserve_percent"`
	InitialSOCPercent    Range[float64]       `yaml:"initial_soc_percent"`
	InitialHeadroomKWh   *Range[float64]      `yaml:"initial_headroom_kwh"`
	ClockOffset          Range[time.Duration] `yaml:"clock_offset"`
	ClockDriftPPM        Range[float64]       `yaml:"clock_drift_ppm"`
	RampPercentPerSecond Range[float64]       `yaml:"ramp_percent_per_second"`
	ResponseDelay        Range[time.Duration] `yaml:"response_delay"`
}

// Lognormal is a lognormal distribution whose samples are rescaled to exactly Mean.
type Lognormal struct {
	Mean  float64 `yaml:"mean"`
	Sigma float64 `yaml:"sigma"`
}

// Network is the latency and the packet loss of a network without faults.
type Network struct {
	RoundTrip        time.Duration `yaml:"round_trip"`
	Jitter           time.Duration `yaml:"jitter"`
	ReplicaRoundTrip time.Duration `yaml:"replica_round_trip"`
	// LossPercent and LossBurst apply to each direction between a site and the center.
	LossPercent float64 `yaml:"loss_percent"`
	LossBurst   float64 `yaml:"loss_burst"`
	// IsPacketLevel selects the packet relay for a link without loss, so that a cut drops packets and sites keep their
	// datagrams. It is off because it needs a private network namespace. Set it to compare a run with one that has
	// loss. See journal/packet-loss.md.
	IsPacketLevel bool `yaml:"packet_level"`
	// RoutesCuts applies cuts in the kernel of a private network namespace, and relays no site's traffic. It is off because
	// it needs privileges and cannot delay packets. A stream relay costs about 250 µs a site and second, so set it from
	// about 10,000 cut-off sites on. See journal/large-runs-on-one-machine.md.
	RoutesCuts bool `yaml:"routed_cuts"`
	// TCPMinTimeout, if not zero, replaces the kernel's least retransmission timeout of 200 ms.
	TCPMinTimeout time.Duration `yaml:"tcp_min_timeout"`
}

// RelaysPackets reports whether the sites' traffic must be relayed as packets, in a private network namespace.
func (n Network) RelaysPackets() bool {
	return n.IsPacketLevel || n.LossPercent > 0 || n.TCPMinTimeout > 0
}

// RelaysPackets reports whether the scenario has real sites whose Network relays packets.
func (s *Scenario) RelaysPackets() bool { return s.Network.RelaysPackets() && !s.Fleet.IsSynthetic }

// Churn is background loss of contact.
type Churn struct {
	OfflinePercent float64              `yaml:"offline_percent"`
	Outage         Range[time.Duration] `yaml:"outage"`
}

// Load is the open-loop operator traffic. A zero rate disables an entry.
type Load struct {
	Orders         OrderLoad   `yaml:"orders"`
	ReserveChanges ReserveLoad `yaml:"reserve_changes"`
	Reads          ReadLoad    `yaml:"reads"`
}

// OrderLoad is a stream of fleet orders.
type OrderLoad struct {
	PerSecond float64        `yaml:"per_second"`
	PowerMW   Range[float64] `yaml:"power_mw"`
}

// ReserveLoad is a stream of changes to the client reserve of one site.
type ReserveLoad struct {
	PerSecond float64        `yaml:"per_second"`
	Percent   Range[float64] `yaml:"percent"`
	Zipf      float64        `yaml:"zipf"`
}

// ReadLoad is a stream of reads of site state, site history and the fleet summary.
type ReadLoad struct {
	// Clients is the number of API clients that take turns, each with its own connections. With 0, reads share the
	// client of the changes.
	Clients   int     `yaml:"clients"`
	PerSecond float64 `yaml:"per_second"`
	Zipf      float64 `yaml:"zipf"`
}

// Override changes a decoded scenario before it is validated.
type Override func(*Scenario)

// ReadFile parses and validates the scenario file at path.
func ReadFile(path string, overrides ...Override) (*Scenario, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxFileBytes+1))
	if err != nil {
		return nil, err
	}
	scenario, err := Parse(data, overrides...)
	if err == nil {
		err = errors.Join(scenario.readEconomics(filepath.Dir(path)), scenario.readSignals(filepath.Dir(path)))
	}
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", path, err)
	}
	return scenario, nil
}

// Parse decodes and validates a scenario. An unknown field is an error that names it.
func Parse(data []byte, overrides ...Override) (*Scenario, error) {
	if len(data) > maxFileBytes {
		return nil, fmt.Errorf("file exceeds the limit of %d bytes", maxFileBytes)
	}
	scenario := NewDefault()
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	var document yaml.Node
	if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
		return nil, errors.New("file is empty")
	} else if err != nil {
		return nil, err
	}
	if err := decodeNode(document.Content[0], scenario); err != nil {
		return nil, err
	}
	if err := decoder.Decode(new(yaml.Node)); !errors.Is(err, io.EOF) {
		return nil, errors.New("file holds more than one YAML document")
	}
	for _, override := range overrides {
		override(scenario)
	}
	if err := scenario.Validate(); err != nil {
		return nil, err
	}
	return scenario, nil
}

// NewDefault returns the values of omitted fields. Duration and Fleet.Regions have no default.
func NewDefault() *Scenario {
	return &Scenario{
		Replicas: 3,
		Fleet: Fleet{
			SitesPerProcess:      1,
			CapacityKWh:          Lognormal{Mean: 600},
			DurationHours:        Range[float64]{2, 4},
			MakerMinimumPercent:  Range[float64]{5, 10},
			ClientReservePercent: Range[float64]{10, 30},
			InitialSOCPercent:    Range[float64]{60, 95},
		},
		Churn: Churn{Outage: Range[time.Duration]{5 * time.Second, 90 * time.Second}},
		Load:  Load{ReserveChanges: ReserveLoad{Percent: Range[float64]{10, 40}}},
	}
}

// ListFilePaths returns the fields that name a data file.
func (s *Scenario) ListFilePaths() (paths []*string) {
	for index := range s.Economics {
		entry := &s.Economics[index]
		paths = append(paths, &entry.TariffFile, &entry.LoadFile, &entry.PriceFile)
	}
	for index := range s.Events {
		paths = append(paths, &s.Events[index].File)
	}
	return slices.DeleteFunc(paths, func(path *string) bool { return *path == "" })
}

// CountSites returns the number of sites in all regions.
func (f *Fleet) CountSites() int {
	siteCount := 0
	for _, count := range f.Regions {
		siteCount += count
	}
	return siteCount
}

// ConvertMWh returns mwh in watt-hours.
func ConvertMWh(mwh float64) units.WattHours {
	return units.WattHours(math.Round(mwh * float64(units.MegawattHour)))
}

// ConvertMW returns mw in watts.
func ConvertMW(mw float64) units.Watts { return units.Watts(math.Round(mw * float64(units.Megawatt))) }
