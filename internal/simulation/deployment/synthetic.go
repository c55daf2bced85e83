package deployment

import (
	"errors"
	"fmt"
	"path/filepath"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/simulation/synthetic"
)

// syntheticGCPercent replaces the low value of a large fleet's gateways, whose heap now also holds their sites.
const syntheticGCPercent = 150

// configureLocalGateways configures the synthetic sites of every gateway, unless the cluster has several machines.
func (d *Deployment) configureLocalGateways() error {
	if d.options.Cluster != nil {
		return nil
	}
	gatewayIndexes := make([]int, d.Plan.Gateways)
	for index := range gatewayIndexes {
		gatewayIndexes[index] = index
	}
	return d.ConfigureSyntheticSites(gatewayIndexes)
}

// ConfigureSyntheticSites gives each of the given gateways its equal part of the sites of Plan. Call it once.
func (d *Deployment) ConfigureSyntheticSites(gatewayIndexes []int) (err error) {
	if d.options.HistoryDirectory == "" {
		return errors.New("fleet.synthetic needs a run with a history")
	}
	plan, controlPath := d.Plan, filepath.Join(d.options.Directory, "synthetic-control")
	d.syntheticControl, err = synthetic.CreateControl(controlPath, len(plan.Cohorts))
	if err != nil {
		return err
	}
	return ForEach(gatewayIndexes, func(gatewayIndex int) error {
		nodeID := plan.Replicas + gatewayIndex + 1
		config := synthetic.Config{
			NodeID:           nodeID,
			ControlFile:      controlPath,
			CohortCount:      len(plan.Cohorts),
			Link:             newSiteRule(plan.Network),
			DisableDatagrams: plan.Fleet.DisableDatagrams,
			HistoryFile: filepath.Join(
				d.options.HistoryDirectory,
				fmt.Sprint("gateway-", nodeID, history.Extension),
			),
		}
		for index := gatewayIndex; index < len(plan.Sites); index += plan.Gateways {
			planned := &plan.Sites[index]
			config.Sites = append(config.Sites, synthetic.Site{
				ID: planned.ID, Cohort: planned.Cohort, Battery: describeBattery(planned),
				ClockOffset: d.cluster.CalendarOffset + planned.ClockOffset, ClockDriftPPM: planned.ClockDriftPPM,
			})
		}
		// The gateway starts its sites in this order, which must not be that of the regions.
		plan.NewRandom(fmt.Sprint("start order ", nodeID)).Shuffle(len(config.Sites), func(x, y int) {
			config.Sites[x], config.Sites[y] = config.Sites[y], config.Sites[x]
		})
		node := d.Nodes[nodeID-1]
		path := filepath.Join(filepath.Dir(node.LogPath), "synthetic-sites")
		node.Arguments = append(node.Arguments, "--synthetic-sites", path)
		node.Environment = append(node.Environment, fmt.Sprint("GOGC=", syntheticGCPercent))
		return config.Save(path)
	})
}
