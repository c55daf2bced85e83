// Package apitest runs real API servers on loopback for tests. They share one fleet.State in place of a replicated log.
package apitest

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"log/slog"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/alarming"
	"zephra.example/zephra/internal/center/api"
	"zephra.example/zephra/internal/center/audit"
	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/center/reporting"
	"zephra.example/zephra/internal/center/sampling"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/credential"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/economics/settlement"
	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/replication/replica"
)

// GatewayID is the ID of the gateway. Nodes 1 to 3 are voters.
const GatewayID = 4

// Cluster is three voters and a gateway. Node 1 leads at first. Its clocks advance only through AdvanceTime.
type Cluster struct {
	// Profile has the operator token and the endpoints in order of node ID.
	Profile       client.Config
	ReadOnlyToken string
	ClientTLS     *tls.Config
	// InterceptSubmit, if set before the first request, runs after a change is applied and can fail the call.
	InterceptSubmit func(ctx context.Context, node units.NodeID) error
	// InterceptDial, if set before the first request, runs before a node connects to another.
	InterceptDial func()
	// IsAPIPortBlocked makes a node's connections to another's API port fail. IgnoresStreams makes each node close
	// the streams on its peer port, as earlier releases do. Set them before the first request.
	IsAPIPortBlocked, IgnoresStreams bool
	// ServersUseCalendar replaces the wall clock, which orders audit records, with the calendar of AdvanceTime.
	ServersUseCalendar atomic.Bool
	// FleetReadCount is the number of reads that needed a pass over the fleet.
	FleetReadCount atomic.Int64
	// ReadingQueryCount is the number of times that a query of readings would have waited for a majority.
	ReadingQueryCount atomic.Int64

	servers  []*api.Server
	samplers []*sampling.Sampler
	records  memoryRecords
	// AlarmRecorders is in order of node ID. Only tests run their methods.
	AlarmRecorders []*alarming.Recorder
	// KeyFile is the path of every node's secret.key.
	KeyFile string
	// Authority is the one that the API describes and replaces. No connection uses it.
	Authority *auth.Authority

	mutex   sync.Mutex
	view    round.View
	leader  units.NodeID
	changed chan struct{}
}

// StartTime is the initial calendar time of a Cluster.
var StartTime = time.Date(2027, 7, 14, 16, 0, 0, 0, time.UTC)

// StartCluster starts the servers and stops them when the test ends.
func StartCluster(t testing.TB) *Cluster {
	t.Helper()
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	c := &Cluster{
		ClientTLS: &tls.Config{RootCAs: x509.NewCertPool()},
		view:      round.View{State: fleet.NewState(), Now: units.Instant(time.Hour), Time: StartTime},
		leader:    1, changed: make(chan struct{}),
	}
	c.ClientTLS.RootCAs.AddCert(certificateSource.Certificate())
	c.Profile.CACertificate = pem.EncodeToMemory(
		&pem.Block{Type: "CERTIFICATE", Bytes: certificateSource.Certificate().Raw},
	)
	c.KeyFile = filepath.Join(t.TempDir(), "secret.key")
	if err := os.WriteFile(c.KeyFile, make([]byte, len(auth.SecretKey{})), 0o600); err != nil {
		t.Fatal(err)
	}
	root, err := auth.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	c.Authority = root
	tokens := make([]config.Token, 2)
	c.Profile.Token, tokens[0] = config.GenerateToken("dispatcher", config.RoleOperator)
	c.ReadOnlyToken, tokens[1] = config.GenerateToken("analyst", config.RoleReadOnly)
	listeners, members := make([]net.Listener, GatewayID), make([]config.Member, GatewayID)
	for index := range listeners {
		var err error
		listeners[index], err = net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		members[index].ID, members[index].API = units.NodeID(index+1), listeners[index].Addr().String()
		c.Profile.Endpoints = append(c.Profile.Endpoints, members[index].API)
	}
	for index, member := range members {
		node := &config.Node{ID: member.ID, Members: members[:GatewayID-1], Tokens: tokens, KeyFile: c.KeyFile}
		replica, logger := backend{Cluster: c, id: member.ID}, slog.New(slog.DiscardHandler)
		sampler, auditQueue := sampling.NewSampler(replica, logger), &audit.Queue{}
		settlements := settlement.NewService(fixedTelemetry{}, &c.records)
		server := api.New(api.Config{
			Node: node, Cluster: fixedMembership{members: node.ListVoters()},
			Backend: replica, Telemetry: countedTelemetry{queryCount: &c.ReadingQueryCount}, Records: &c.records,
			ServerTLS:    &tls.Config{Certificates: certificateSource.TLS.Certificates},
			NewClientTLS: c.ClientTLS.Clone, Authority: newDistributor(t, c.Authority, member.ID),
			Dial: c.dialNode, OpenStream: c.openStream,
			Sampler: sampler, Reports: reporting.NewService(replica, fixedTelemetry{}, settlements),
			Settlement: settlements, AuditQueue: auditQueue, Logger: logger, GetCalendarTime: c.getCalendarTime,
			GetCertificateExpiry: func() time.Time { return StartTime.AddDate(1, 0, 0) },
			GetAuthorityExpiry:   func() time.Time { return StartTime.AddDate(20, 0, 0) },
		})
		c.servers = append(c.servers, server)
		c.samplers = append(c.samplers, sampler)
		c.AlarmRecorders = append(c.AlarmRecorders, alarming.NewRecorder(replica, &c.records))
		go c.saveAuditRecords(t.Context(), auditQueue)
		go func() { _ = server.Serve(listeners[index]) }()
		t.Cleanup(func() { _ = server.Close() })
	}
	return c
}

func (c *Cluster) dialNode(_ context.Context, address string) (net.Conn, error) {
	if c.IsAPIPortBlocked {
		return nil, errors.New("the API port is blocked")
	}
	return net.Dial("tcp", address)
}

func (c *Cluster) openStream(_ context.Context, to units.NodeID) (net.Conn, error) {
	if c.InterceptDial != nil {
		c.InterceptDial()
	}
	local, remote := net.Pipe()
	go func() {
		defer remote.Close()
		if !c.IgnoresStreams {
			c.servers[to-1].ServeStream(0, remote)
		}
	}()
	return local, nil
}

func (c *Cluster) saveAuditRecords(ctx context.Context, queue *audit.Queue) {
	for ctx.Err() == nil && queue.SaveRecords(ctx, &c.records) == nil {
		time.Sleep(500 * time.Millisecond)
	}
}

// NewClient returns an operator's client that uses one node only.
func (c *Cluster) NewClient(t testing.TB, node units.NodeID) *client.Client {
	t.Helper()
	profile := c.Profile
	profile.Endpoints, profile.Timeout = profile.Endpoints[node-1:node], time.Minute
	operator, err := client.New(profile)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(operator.Close)
	return operator
}

// SetLeader changes the leader. Zero means that the quorum is lost.
func (c *Cluster) SetLeader(leader units.NodeID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	close(c.changed)
	c.leader, c.changed = leader, make(chan struct{})
}

// UpdateView calls update with exclusive access to the state.
func (c *Cluster) UpdateView(update func(*round.View)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update(&c.view)
}

// AdvanceTime advances both clocks.
func (c *Cluster) AdvanceTime(duration time.Duration) {
	c.UpdateView(func(view *round.View) { view.Now, view.Time = view.Now.Add(duration), view.Time.Add(duration) })
}

func (c *Cluster) getCalendarTime() (now time.Time) {
	if !c.ServersUseCalendar.Load() {
		return time.Now()
	}
	c.UpdateView(func(view *round.View) { now = view.Time })
	return now
}

// RecordSamples makes each voter add a sample to its fleet series.
func (c *Cluster) RecordSamples(t testing.TB) {
	for _, sampler := range c.samplers[:GatewayID-1] {
		_ = sampler.RecordSample(t.Context()) // Without a quorum the series has a gap.
	}
}

// ApplyCommand applies command as the next log entry.
func (c *Cluster) ApplyCommand(command fleet.Command) (effect fleet.Effect) {
	c.UpdateView(func(view *round.View) {
		command.Time = fleet.UnixMilli(view.Time.UnixMilli())
		command.ClockSteps.Held = view.HeldStep
		command.AuditedSequence = view.State.Audit.LastSequence
		effect = view.State.Apply(view.State.Version.Index+1, 1, &command)
		c.records.addChanges(view.State.Audit.Changes)
		view.Records = append(view.Records, make([]contact.StatusRecord, len(view.State.Sites)-len(view.Records))...)
	})
	return effect
}

// ReportSite renews a site's lease, and records its acknowledgement of the new envelope with the given charge and
// power.
func (c *Cluster) ReportSite(site units.SiteIndex, charge units.WattHours, power units.Watts) {
	var renewal, acknowledgement fleet.Command
	c.UpdateView(func(view *round.View) {
		renewal.Renewals.Add(site, lease.Anchor{BootID: 1, Sequence: view.State.Version.Index})
	})
	c.ApplyCommand(renewal)
	c.UpdateView(func(view *round.View) {
		envelope, _ := view.State.GetEnvelope(1, site)
		status := wire.Status{
			Anchor: envelope.Anchor, Version: envelope.Version, Setpoint: envelope.Setpoint, Available: envelope.Power,
			Mode: wire.ModeLeased, SampledAt: view.Now, LeaseEnd: lease.ComputeEnd(view.Now, lease.Duration),
			SiteUnixMilli: view.Time.UnixMilli(), Charge: charge, Power: power,
		}
		view.Records[site] = contact.StatusRecord{
			Site:      site,
			Status:    status,
			Node:      1,
			SampledAt: view.Now,
			ContactAt: view.Now,
		}
		acknowledgement.Acknowledgements.Add(
			site,
			escrow.Acknowledgement{Version: envelope.Version, Held: min(charge, envelope.Floors.Total())},
		)
	})
	c.ApplyCommand(acknowledgement)
}

// fixedMembership supports only the queries of api.Cluster.
type fixedMembership struct {
	api.Cluster
	members []replica.Member
}

func (fixedMembership) ListAwaitedTelemetryVoters() []units.NodeID { return nil }

func (fixedMembership) TrustDisks([]units.NodeID) {}

func (fixedMembership) GetLoggedTokens() credential.Tokens { return nil }

func (fixedMembership) IsKnownGateway(units.NodeID) bool { return false }

func (f fixedMembership) GetMemberships() (control, telemetry replica.Membership) {
	return replica.Membership{Members: f.members}, replica.Membership{Members: f.members}
}

type backend struct {
	*Cluster
	id units.NodeID
}

// Submit supplies evidence and admissions from the present state of the sites.
func (b backend) Submit(ctx context.Context, change fleet.Change) (*fleet.Result, error) {
	if status, _ := b.WatchStatus(); !status.IsLeader {
		return nil, replica.ErrNotLeader
	}
	evidence := &fleet.Evidence{Term: 1}
	request := fleet.Request{Change: change, Evidence: evidence}
	b.UpdateView(func(view *round.View) {
		if change.SetSchedule != nil {
			request.Admission = new(
				round.AdmitSchedule(func(read func(*round.View)) { read(view) }, change.SetSchedule),
			)
		}
		if change.SetAward != nil {
			request.Admission = new(round.AdmitAward(func(read func(*round.View)) { read(view) }, change.SetAward))
		}
		if change.IsDispatch() {
			return
		}
		evidence.Split = view.FindSplit()
		for _, record := range view.Records {
			if record.IsReachable(view.Now) {
				evidence.Contacted = append(evidence.Contacted, record.Site)
			}
		}
	})
	result := b.ApplyCommand(fleet.Command{Requests: []fleet.Request{request}}).Results[0]
	if b.InterceptSubmit != nil {
		return result, b.InterceptSubmit(ctx, b.id)
	}
	return result, nil
}

func (b backend) WaitForRead(context.Context) error {
	if status, _ := b.WatchStatus(); !status.HasQuorum || b.id == GatewayID {
		return replica.ErrNotLeader
	}
	return nil
}

func (b backend) ReadApplied(read func(*round.View)) { b.UpdateView(read) }

func (b backend) ReadFleet(_ context.Context, read func(*round.View)) error {
	b.FleetReadCount.Add(1)
	b.UpdateView(read)
	return nil
}

func (b backend) GetTokens() (tokens credential.Tokens) {
	b.UpdateView(func(view *round.View) { tokens = view.State.Tokens })
	return tokens
}

func (b backend) WatchStatus() (replica.Status, <-chan struct{}) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return replica.Status{
		Leader:    b.leader,
		Term:      1,
		IsLeader:  b.leader == b.id,
		HasQuorum: b.leader != 0,
		CaughtUp:  b.leader != 0,
	}, b.changed
}

func (backend) Progress() replica.Progress { return replica.Progress{} }
