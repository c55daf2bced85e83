package deployment

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/platform/atomicfile"
	"zephra.example/zephra/internal/simulation/process"
	"zephra.example/zephra/internal/simulation/scenario"
	"zephra.example/zephra/internal/site/siteconfig"
)

// Host is a process together with the directory that models its disk.
type Host struct {
	process.Process
	dataDirectory string
	// restartMutex serializes the disk swaps of overlapping kills.
	restartMutex sync.Mutex
}

func (h *Host) getStaleDirectory() string { return h.dataDirectory + ".stale" }

// SaveStaleDisk copies the data directory while the process is paused, so the copy is a state that a crash could leave.
func (h *Host) SaveStaleDisk() error {
	if err := h.Pause(); err != nil {
		return err
	}
	return errors.Join(os.CopyFS(h.getStaleDirectory(), os.DirFS(h.dataDirectory)), h.Resume())
}

// KillWithCause ends the process as cause selects.
func (h *Host) KillWithCause(cause scenario.Cause) error {
	switch cause {
	case scenario.SIGTERM:
		return h.Terminate()
	case scenario.FullDisk:
		return h.FillDisk()
	default:
		h.Kill()
		return nil
	}
}

// RestartWithDisk replaces the data directory as disk selects, and undoes one Kill.
func (h *Host) RestartWithDisk(disk scenario.Disk) error {
	h.restartMutex.Lock()
	defer h.restartMutex.Unlock()
	var err error
	if disk == scenario.Empty || disk == scenario.Stale {
		err = errors.Join(os.RemoveAll(h.dataDirectory), os.Mkdir(h.dataDirectory, 0o700))
	}
	if err == nil && disk == scenario.Stale {
		err = os.CopyFS(h.dataDirectory, os.DirFS(h.getStaleDirectory()))
	}
	if disk == scenario.Corrupt {
		err = corruptFiles(h.dataDirectory)
	}
	return errors.Join(err, h.Restart())
}

// MeasureDiskBytes returns the size of the files in the data directory. It skips files that vanish meanwhile.
func (h *Host) MeasureDiskBytes() int64 {
	var total int64
	_ = filepath.Walk(h.dataDirectory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			total += info.Size()
		}
		return nil
	})
	return total
}

// Node is a center process.
type Node struct {
	Host
	// Client sends requests to this node only.
	Client *client.Client

	configPath    string
	isStarted     bool
	relayUsername string
	addresses     config.Addresses

	// clockMutex protects clockOffset and the file at clockOffsetPath.
	clockMutex      sync.Mutex
	clockOffset     time.Duration
	clockOffsetPath string
}

// SetDataDirectory replaces the node's data directory before it starts.
func (n *Node) SetDataDirectory(directory string) { n.dataDirectory = directory }

// StepClock adds offset to the node's wall clock.
func (n *Node) StepClock(offset time.Duration) error {
	n.clockMutex.Lock()
	defer n.clockMutex.Unlock()
	n.clockOffset += offset
	return errors.Join(atomicfile.ReplaceWithoutSync(n.clockOffsetPath, []byte(n.clockOffset.String())), n.Reload())
}

// siteProcess is a zephra-site process.
type siteProcess struct {
	Host
	// configMutex protects config and the file at configPath.
	configMutex sync.Mutex
	config      siteconfig.Config
	configPath  string
}

// GetSiteHosts returns the processes that run the given sites.
func (d *Deployment) GetSiteHosts(siteIndexes []int) []*Host {
	var hosts []*Host
	for _, group := range d.groupByProcess(siteIndexes) {
		hosts = append(hosts, &d.getSiteProcess(group[0]).Host)
	}
	return hosts
}

// UpdateSites calls update on the configuration of each given site, and makes its process reload.
func (d *Deployment) UpdateSites(siteIndexes []int, update func(siteIndex int, site *siteconfig.Site)) error {
	return ForEach(d.groupByProcess(siteIndexes), func(group []int) error {
		target := d.getSiteProcess(group[0])
		target.configMutex.Lock()
		defer target.configMutex.Unlock()
		for _, siteIndex := range group {
			update(siteIndex, &target.config.Sites[siteIndex%d.Plan.Fleet.SitesPerProcess])
		}
		return errors.Join(siteconfig.Save(target.configPath, target.config), target.Reload())
	})
}

func (d *Deployment) getSiteProcess(siteIndex int) *siteProcess {
	return d.siteProcesses[d.Plan.Sites[siteIndex].ProcessIndex]
}

func (d *Deployment) groupByProcess(siteIndexes []int) [][]int {
	if d.syntheticControl != nil {
		return nil
	}
	groups := make([][]int, len(d.siteProcesses))
	for _, siteIndex := range siteIndexes {
		processIndex := d.Plan.Sites[siteIndex].ProcessIndex
		groups[processIndex] = append(groups[processIndex], siteIndex)
	}
	return slices.DeleteFunc(groups, func(group []int) bool { return group == nil })
}
