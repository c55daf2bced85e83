package deployment

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/platform/tracing"
	"zephra.example/zephra/internal/simulation/process"
)

const (
	// minTracedFleetSize is the number of sites from which the cost of a trace is under 2% of the center's.
	minTracedFleetSize = 20_000
	// minTracedProcessSize is the same for the sites of one process.
	minTracedProcessSize = 100
)

// Tracing selects what the processes of a deployment record about themselves. See docs/tracing.md.
type Tracing struct {
	// IsForced traces a fleet of any size.
	IsForced bool
	// Profiles is a value of tracing.ProfileVariable, for every node and for the first site process.
	Profiles string
}

// configureTracing sets the environment of every traced process. Programs of earlier releases ignore it.
func (d *Deployment) configureTracing() error {
	selected := d.options.Tracing
	isTraced := selected.IsForced || selected.Profiles != "" || len(d.Plan.Sites) >= minTracedFleetSize
	if !isTraced || d.options.HistoryDirectory == "" {
		return nil
	}
	for index, node := range d.Nodes {
		d.traceProcess(&node.Process, fmt.Sprint("node-", index+1), selected.Profiles)
	}
	for index, site := range d.siteProcesses {
		if index > 0 {
			selected.Profiles = ""
		}
		if index == 0 || len(site.config.Sites) >= minTracedProcessSize {
			d.traceProcess(&site.Process, site.config.Sites[0].ID, selected.Profiles)
		}
	}
	return tracing.CheckProfileKinds(d.options.Tracing.Profiles)
}

func (d *Deployment) traceProcess(traced *process.Process, name, profiles string) {
	directory := d.options.HistoryDirectory
	// The upload of a replacement machine must not overwrite that of its predecessor.
	fileName := fmt.Sprintf("trace-%s-%08x%s", name, rand.Uint32(), history.Extension)
	traced.Environment = append(traced.Environment,
		tracing.FileVariable+"="+filepath.Join(directory, fileName),
		tracing.ProfileVariable+"="+profiles,
		tracing.ProfilePrefixVariable+"="+filepath.Join(filepath.Dir(directory), "profiles", name))
}
