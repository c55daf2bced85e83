package deployment

import (
	"os"

	"zephra.example/zephra/internal/center/config"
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
