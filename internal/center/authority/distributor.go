// Package authority passes a replacement of the certificate authority from node to node, and tracks their progress.
// The replacement is signed and each node saves it beside its certificate, so it is no part of the replicated logs.
package authority

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
)

// ReportInterval is the period of Distributor.SendReports.
const ReportInterval = time.Second

// Report is a node's statement of its own progress.
type Report struct {
	Generation uint32     `json:"generation"`
	Phase      auth.Phase `json:"phase"`
	Step       uint32     `json:"step"`
	// RootHash is the auth.HashCertificate of the root of Issuer, which is the node's intermediate authority in DER.
	RootHash string `json:"root_hash"`
	Issuer   []byte `json:"issuer"`
	// Failure is the reason why the node has not adopted the newest offer.
	Failure string `json:"failure,omitempty"`
}

// message is either a Report, or the answer of a voter that is at a later step.
type message struct {
	Report      *Report `json:"report,omitempty"`
	Replacement []byte  `json:"replacement,omitempty"`
	Granted     []byte  `json:"granted,omitempty"`
}

// Config holds the dependencies of a Distributor.
type Config struct {
	ID              units.NodeID
	Credentials     *auth.Credentials
	CertificateFile string
	// Send may lose payload.
	Send          func(to units.NodeID, payload []byte)
	GetMembership func() replica.Membership
	// ListGateways returns those that have connected to this node, whatever their release.
	ListGateways func() []units.NodeID
	Logger       *slog.Logger
}

// Distributor is one node's part of the exchange. It is safe for concurrent use.
type Distributor struct {
	Config

	// mutex protects the fields below. It is not held during a write to disk.
	mutex   sync.Mutex
	reports map[units.NodeID]*Report
	// granted holds the results of auth.Authority.CertifyNode. The operator submits them again to a new leader.
	granted map[units.NodeID][]byte
	failure string
	// own describes ownReplacement. Building it verifies a signature.
	own            Report
	ownReplacement *auth.Replacement
}

// NewDistributor returns a Distributor that has no reports.
func NewDistributor(config Config) *Distributor {
	return &Distributor{Config: config, reports: map[units.NodeID]*Report{}, granted: map[units.NodeID][]byte{}}
}

// GetOwnReport describes this node.
func (d *Distributor) GetOwnReport() Report {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if replacement := d.Credentials.GetReplacement(); d.own.Issuer == nil || replacement != d.ownReplacement {
		d.ownReplacement, d.own = replacement, Report{
			Generation: replacement.GetGeneration(), Phase: replacement.GetPhase(), Step: replacement.GetStep(),
			Issuer: d.Credentials.GetCertificate().Certificate[1],
		}
		if root, _ := d.Credentials.FindRoot(); root != nil {
			d.own.RootHash = auth.HashCertificate(root)
		}
	}
	d.own.Failure = d.failure
	return d.own
}

// GetNewestReport describes the cluster: it is that of the member at the latest step, which this node may lack.
func (d *Distributor) GetNewestReport() Report {
	membership, newest := d.GetMembership(), d.GetOwnReport()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, member := range membership.Members {
		if report := d.reports[member.ID]; report != nil && report.Step > newest.Step {
			newest = *report
		}
	}
	return newest
}

// SendReports sends this node's Report to every other member.
func (d *Distributor) SendReports(context.Context) error {
	payload, err := json.Marshal(message{Report: new(d.GetOwnReport())})
	for _, member := range d.GetMembership().Members {
		if member.ID != d.ID && err == nil {
			d.Send(member.ID, payload)
		}
	}
	return err
}

// HandleMessage takes the payload of another node's Send.
func (d *Distributor) HandleMessage(from units.NodeID, payload []byte) {
	var received message
	if d.GetMembership().IsRemoved(from) || json.Unmarshal(payload, &received) != nil {
		return
	}
	if received.Report == nil {
		if offered, err := auth.ParseReplacement(received.Replacement); err == nil {
			_ = d.adoptReplacement(offered, received.Granted) // The next Report has the error.
		}
		return
	}
	if received.Report.Phase > auth.PhaseFinished {
		return
	}
	d.mutex.Lock()
	d.reports[from] = received.Report
	granted := d.granted[from]
	d.mutex.Unlock()
	own := d.Credentials.GetReplacement()
	if received.Report.Step < own.GetStep() && (granted != nil || received.Report.Generation == own.GetGeneration()) {
		offer, _ := json.Marshal(message{Replacement: own.Encode(), Granted: granted}) // It holds only bytes.
		d.Send(from, offer)
	}
}

func (d *Distributor) adoptReplacement(offered *auth.Replacement, granted []byte) error {
	previous := d.Credentials.GetReplacement()
	err := d.Credentials.AdoptReplacement(d.CertificateFile, offered, granted)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err != nil && err.Error() != d.failure {
		d.failure = err.Error()
		d.Logger.Warn("cannot adopt the replacement of the authority", "error", err)
	} else if err == nil && offered.GetStep() > previous.GetStep() {
		d.failure = ""
		d.Logger.Info("adopted the replacement of the authority",
			"generation", offered.GetGeneration(), "phase", offered.GetPhase().String())
	}
	return err
}

// Node is a member, or a gateway that this node has heard from since its start. Report is nil if it has sent none.
type Node struct {
	ID     units.NodeID
	Report *Report
}

// HasReached reports whether the node has saved step or a later one.
func (n Node) HasReached(step uint32) bool { return n.Report != nil && n.Report.Step >= step }

// ListNodes returns the nodes that were not removed, in order of ID.
func (d *Distributor) ListNodes() (nodes []Node) {
	membership, own := d.GetMembership(), d.GetOwnReport()
	ids := slices.Concat(replica.ListIDs(membership.Members), d.ListGateways())
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.reports[d.ID] = &own
	for id := range d.reports {
		ids = append(ids, id)
	}
	slices.Sort(ids)
	for _, id := range slices.DeleteFunc(slices.Compact(ids), membership.IsRemoved) {
		nodes = append(nodes, Node{ID: id, Report: d.reports[id]})
	}
	return nodes
}

// CheckNodes refuses a new step until every node has saved the one before it. So no site drops the previous root while
// a node has no other, and no node drops it while another node presents no other.
func (d *Distributor) CheckNodes(offered *auth.Replacement) error {
	if err := d.Credentials.CheckReplacement(offered); err != nil {
		return err
	}
	if offered.GetStep() <= d.GetNewestReport().Step {
		return nil
	}
	var failures []error
	for _, node := range d.ListNodes() {
		switch {
		case node.Report == nil:
			failures = append(failures, NewUnreportedError(uint64(node.ID)))
		case !node.HasReached(offered.GetStep() - 1),
			offered.IsForSites() && node.Report.RootHash != auth.HashCertificate(offered.GetRoot()):
			failures = append(
				failures,
				fmt.Errorf("node %d is in phase %s of generation %d, and not ready for phase %s",
					node.ID, node.Report.Phase, node.Report.Generation, offered.GetPhase()),
			)
		}
	}
	return errors.Join(failures...)
}

// NewUnreportedError describes a Node without a Report.
func NewUnreportedError(node uint64) error {
	return fmt.Errorf("node %d has not reported its certificate; start, upgrade or remove it", node)
}

// SubmitReplacement saves offered on this node, which then passes it on. The caller has called CheckNodes.
func (d *Distributor) SubmitReplacement(offered *auth.Replacement, granted map[units.NodeID][]byte) error {
	d.mutex.Lock()
	for id, certificate := range granted {
		d.granted[id] = certificate
	}
	d.mutex.Unlock()
	return d.adoptReplacement(offered, granted[d.ID])
}

// DescribeUnfinished returns the message of an alarm, or "" if no replacement needs the operator.
func (d *Distributor) DescribeUnfinished() string {
	own, nodes := d.Credentials.GetReplacement(), d.ListNodes()
	if own.IsInProgress() {
		return fmt.Sprintf("the replacement of the certificate authority is in phase %s; see zephra authority status",
			own.GetPhase())
	}
	for _, node := range nodes {
		if node.Report != nil && node.Report.Step != own.GetStep() {
			return fmt.Sprintf("node %d differs from the leader in the replacement of the certificate authority; "+
				"see zephra authority status", node.ID)
		}
	}
	return ""
}
