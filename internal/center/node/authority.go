package node

import (
	"context"

	"zephra.example/zephra/internal/center/authority"
	"zephra.example/zephra/internal/center/session"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
)

// createDistributor also adds the jobs that take a replacement of the authority to the other nodes and to the sites.
func (n *node) createDistributor() {
	n.distributor = authority.NewDistributor(authority.Config{
		ID: n.Node.ID, Credentials: n.credentials, CertificateFile: n.Node.CertificateFile, Logger: n.Logger,
		Send:          func(to units.NodeID, payload []byte) { n.transport.Send(to, channelAuthority, payload) },
		GetMembership: func() replica.Membership { return n.log.Membership() },
		ListGateways:  n.transport.ListGateways,
	})
	var cursor int
	requestRenewals := func(context.Context) error {
		if replacement := n.credentials.GetReplacement(); replacement.IsForSites() {
			cursor = n.sites.RequestCertificateRenewals(clock.Now(), replacement.GetGeneration(), cursor)
		}
		return nil
	}
	n.jobs = append(n.jobs,
		periodicJob{authority.ReportInterval, n.distributor.SendReports, "the certificate was not reported"},
		periodicJob{interval: session.RenewInterval, runOnce: requestRenewals})
}
