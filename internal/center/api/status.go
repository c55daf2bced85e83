package api

import (
	"context"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
)

func (s *Server) getFleetStatus(ctx context.Context, _ *struct{}) (client.FleetStatus, error) {
	return readFleetView(ctx, s.backend, func(view *round.View) (client.FleetStatus, error) {
		return presenter.GetFleetStatus(view), nil
	})
}

func (s *Server) getRebalanceStatus(context.Context, *struct{}) (client.RebalanceStatus, error) {
	return readAppliedView(s.backend, func(view *round.View) (client.RebalanceStatus, error) {
		return presenter.ConvertRebalance(&view.State.Rebalance), nil
	})
}

func (s *Server) getClusterStatus(context.Context, *struct{}) (client.ClusterStatus, error) {
	status, _ := s.backend.WatchStatus()
	progress := s.backend.Progress()
	removed := s.getMemberships().control.Removed
	return client.ClusterStatus{
		NodeID:        uint64(s.node.ID),
		LeaderID:      uint64(status.Leader),
		Term:          status.Term,
		HasQuorum:     status.HasQuorum,
		CaughtUp:      status.CaughtUp,
		AppliedIndex:  progress.AppliedIndex,
		Members:       s.listMembers(progress),
		WaitingReason: s.describeWait(progress),

		RemovedNodeIDs:   presenter.ConvertAll(removed, func(id units.NodeID) uint64 { return uint64(id) }),
		SupportedVersion: uint32(fleet.SupportedVersion),
		CertificateEpoch: s.certificateEpoch,
	}, nil
}
