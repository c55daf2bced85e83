package deployment

import (
	"errors"
	"os"

	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/simulation/scenario"
)

// removeWitnesses removes the files that a stopped node has left outside the output directory. It skips
// a node that this deployment never started, because another deployment on the same host may run it.
func (n *Node) removeWitnesses() {
	settings, err := config.LoadNode(n.configPath)
	if err != nil || !n.isStarted {
		return
	}
	for _, logDirectory := range []string{config.ControlDirectory, config.TelemetryDirectory} {
		_ = os.Remove(settings.GetWitnessPath(logDirectory)) // A gateway has none.
	}
}

// CutPower silences the given nodes without closing their connections. The Undo, which is valid even with an error,
// resets those connections and starts each node without its witnesses, as after a boot of its host.
func (d *Deployment) CutPower(nodeIndexes []int, disk scenario.Disk) (undo Undo, err error) {
	for _, index := range nodeIndexes {
		node := d.Nodes[index]
		err = errors.Join(err, node.Pause())
		undo = append(undo, func() error {
			node.Kill()
			node.removeWitnesses()
			return errors.Join(node.Resume(), node.RestartWithDisk(disk))
		})
	}
	return undo, err
}
