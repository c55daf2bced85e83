// Package synthetic runs sites inside a gateway's process, so that one machine can load a real center with a million
// of them. Each has the real controller, dialer, datagram channel and session, and a simulated battery. TLS, sockets,
// disks and the history of single sites are absent. See docs/synthetic-sites.md.
package synthetic

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"zephra.example/zephra/internal/simulation/relay"
	"zephra.example/zephra/internal/site/siteconfig"
)

// Config describes the sites of one gateway.
type Config struct {
	// NodeID is that of the gateway.
	NodeID int
	// HistoryFile receives the totals of the cohorts. ControlFile is the file of a Control.
	HistoryFile, ControlFile string
	CohortCount              int
	// Link has the delay, the jitter and the loss of each direction.
	Link relay.Rule
	// DisableDatagrams keeps every message on the stream.
	DisableDatagrams bool
	Sites            []Site
}

// Site describes one synthetic site.
type Site struct {
	ID            string
	Cohort        int
	ClockOffset   time.Duration
	ClockDriftPPM float64
	Battery       siteconfig.Battery
}

// Save writes the configuration to a new file.
func (c *Config) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(file).Encode(c), file.Close())
}

// LoadConfig reads a file of Config.Save.
func LoadConfig(path string) (*Config, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	config := &Config{}
	if err := gob.NewDecoder(bufio.NewReader(file)).Decode(config); err != nil {
		return nil, fmt.Errorf("synthetic sites in %s: %w", path, err)
	}
	return config, nil
}

// direction is that of a site's link.
type direction uint8

const (
	uplink direction = iota
	downlink
)

// controlState is the content of a control file. Its first byte is nonzero once the sites may start. Each further byte
// is nonzero while one direction of one cohort is cut.
type controlState []byte

func newControlState(cohortCount int) controlState { return make(controlState, 1+2*cohortCount) }

func getCutOffset(cohort int, d direction) int { return 1 + 2*cohort + int(d) }

func (s controlState) isStarted() bool { return s[0] != 0 }

func (s controlState) isCut(cohort int, d direction) bool { return s[getCutOffset(cohort, d)] != 0 }

// Control starts and cuts the sites of all gateways, through a file that they read before each batch of events.
// It is safe for concurrent use.
type Control struct {
	path string

	// mutex protects the file and counts, which has the number of reasons for each byte of the file to be nonzero.
	mutex  sync.Mutex
	counts []int
}

// CreateControl creates the file at path, for sites that have not started.
func CreateControl(path string, cohortCount int) (*Control, error) {
	state := newControlState(cohortCount)
	return &Control{path: path, counts: make([]int, len(state))}, os.WriteFile(path, state, 0o600)
}

// StartSites lets the sites connect.
func (c *Control) StartSites() error { return c.addCounts([]int{0}, 1) }

// CutCohorts applies the cuts of rule to cohorts, until the returned function is called. Cuts may overlap.
func (c *Control) CutCohorts(cohorts []int, rule relay.Rule) (undo func() error, err error) {
	var offsets []int
	for _, cohort := range cohorts {
		if rule.CutUplink {
			offsets = append(offsets, getCutOffset(cohort, uplink))
		}
		if rule.CutDownlink {
			offsets = append(offsets, getCutOffset(cohort, downlink))
		}
	}
	return func() error { return c.addCounts(offsets, -1) }, c.addCounts(offsets, 1)
}

func (c *Control) addCounts(offsets []int, change int) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, offset := range offsets {
		c.counts[offset] += change
	}
	state := make(controlState, len(c.counts))
	for offset, count := range c.counts {
		state[offset] = byte(min(count, 1))
	}
	file, err := os.OpenFile(c.path, os.O_WRONLY, 0) // A reader must never see a truncated file.
	if err != nil {
		return err
	}
	_, err = file.Write(state)
	return errors.Join(err, file.Close())
}
