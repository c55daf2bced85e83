package config

import "zephra.example/zephra/internal/replication/witness"

// GetWitnessPath returns the witness file of the log in ControlDirectory or TelemetryDirectory.
func (n *Node) GetWitnessPath(logDirectory string) string {
	return witness.GetPath(n.ClusterID, n.ID, logDirectory)
}
