package wire

import "zephra.example/zephra/internal/protocol/lease"

// Center identifies a cluster between two recoveries.
type Center struct {
	ClusterID lease.ClusterID
	// Epoch is the recovery epoch in the nodes' certificates, which is 0 before the first recovery.
	Epoch uint64
}

// GetCenter returns the center whose node has sent m.
func (m *Welcome) GetCenter() Center { return Center{m.ClusterID, m.Epoch} }

// IsRecoveryOf reports whether c was recovered from data that may lack what earlier has confirmed.
func (c Center) IsRecoveryOf(earlier Center) bool {
	return c.ClusterID == earlier.ClusterID && c.Epoch > earlier.Epoch
}
