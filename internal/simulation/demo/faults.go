package demo

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/web"
	"zephra.example/zephra/internal/simulation/deployment"
	"zephra.example/zephra/internal/simulation/relay"
)

// faultController injects the faults that the console offers. It runs in the demo's process; no node has these routes.
type faultController struct {
	target *deployment.Deployment

	// mutex protects the remaining fields.
	mutex         sync.Mutex
	cuts          map[string]deployment.Undo
	killedNodeIDs []uint64
}

func newFaultHandler(target *deployment.Deployment) http.Handler {
	c := &faultController{target: target, cuts: map[string]deployment.Undo{}, killedNodeIDs: []uint64{}}
	routes := http.NewServeMux()
	for pattern, apply := range map[string]func(*http.Request) error{
		"GET /demo/faults":           func(*http.Request) error { return nil },
		"PUT /demo/cuts/{region}":    c.cutRegion,
		"DELETE /demo/cuts/{region}": c.healRegion,
		"POST /demo/kills":           c.killLeader,
		"DELETE /demo/kills":         c.restartNodes,
	} {
		routes.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			if err := apply(request); err != nil {
				web.WriteRefusal(writer, http.StatusConflict, client.CodeConflict, err.Error())
				return
			}
			_ = json.NewEncoder(writer).Encode(map[string]any{
				"cut_regions": slices.AppendSeq([]string{}, maps.Keys(c.cuts)), "killed_node_ids": c.killedNodeIDs,
			})
		})
	}
	return routes
}

func (c *faultController) cutRegion(request *http.Request) (err error) {
	region, plan := request.PathValue("region"), c.target.Plan
	if plan.Fleet.Regions[region] == 0 {
		return fmt.Errorf("region %.64q has no simulated sites", region)
	}
	if _, isCut := c.cuts[region]; !isCut {
		siteIndexes := plan.FilterSites(func(index int) bool { return plan.Sites[index].Region == region })
		c.cuts[region], err = c.target.ImpairSites(siteIndexes, relay.Rule{CutUplink: true, CutDownlink: true})
	}
	return err
}

func (c *faultController) healRegion(request *http.Request) error {
	region := request.PathValue("region")
	defer delete(c.cuts, region)
	return c.cuts[region].Run()
}

func (c *faultController) killLeader(request *http.Request) error {
	status, err := c.target.Client.GetClusterStatus(request.Context())
	if err != nil {
		return err
	}
	if status.LeaderID == 0 || slices.Contains(c.killedNodeIDs, status.LeaderID) {
		return errors.New("the cluster has no leader")
	}
	c.target.Nodes[status.LeaderID-1].Kill()
	c.killedNodeIDs = append(c.killedNodeIDs, status.LeaderID)
	return nil
}

func (c *faultController) restartNodes(*http.Request) error {
	nodeIDs := c.killedNodeIDs
	c.killedNodeIDs = []uint64{}
	return deployment.ForEach(nodeIDs, func(nodeID uint64) error { return c.target.Nodes[nodeID-1].Restart() })
}
