package controlplane

import (
	"zephra.example/zephra/internal/center/feed"
	"zephra.example/zephra/internal/center/session"
	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
)

// GatewayHost is the further environment of a Gateway.
type GatewayHost interface {
	// RequestFeedFlush asks for a call of Gateway.Subscriber.Flush soon. It does not block.
	RequestFeedFlush()
	// HandleView receives the global state after each update from the voter.
	HandleView(view feed.View)
}

// Gateway is the session.Handler of a node that applies no entry. The State of its Node stays empty, and it takes
// its own sites from a voter's feed.
type Gateway struct {
	*Node
	Subscriber *feed.Subscriber
}

// NewGateway makes node, whose ID is self, a gateway. members serve until a voter has sent the membership.
func NewGateway(node *Node, self units.NodeID, members []replica.Member, host GatewayHost) *Gateway {
	node.Contacts.MakeGateway()
	gateway := &Gateway{Node: node}
	gateway.Subscriber = feed.NewSubscriber(self, members, feedReceiver{gateway, host})
	return gateway
}

// AdmitSite implements session.Handler.
func (g *Gateway) AdmitSite(id string, key auth.SiteKey) (session.Site, error) {
	switch access, lookup := g.Subscriber.Sites.FindAccess(id); lookup {
	case feed.LookupPending:
		return session.Site{}, session.ErrAdmissionPending
	case feed.LookupFound:
		return g.checkAccess(access, key)
	default:
		return session.Site{}, newUnregisteredError(id)
	}
}

// GetEnvelope implements session.Handler.
func (g *Gateway) GetEnvelope(site units.SiteIndex) (lease.Envelope, bool) {
	return g.Subscriber.Sites.GetEnvelope(site)
}

// feedReceiver implements feed.Gateway.
type feedReceiver struct {
	gateway *Gateway
	host    GatewayHost
}

func (r feedReceiver) SendRequest(to units.NodeID, payload []byte) {
	r.gateway.host.SendFeedMessage(to, payload)
}

func (r feedReceiver) RequestFlush() { r.host.RequestFeedFlush() }

func (r feedReceiver) DeliverChanges(updated, revoked []units.SiteIndex) {
	r.gateway.deliverChanges(updated, revoked, r.gateway.GetEnvelope)
}

func (r feedReceiver) SetKeepsFloors(keepsFloors bool) {
	r.gateway.Sessions.SetKeepsFloors(keepsFloors)
}

func (r feedReceiver) ConfirmSteps() { r.gateway.host.RequestFlush() }

func (r feedReceiver) RetryAdmissions() { r.gateway.Sessions.RetryAdmissions() }

func (r feedReceiver) GetConnections(site units.SiteIndex) (hasSession, hasSpare bool) {
	return r.gateway.Sessions.GetConnections(site)
}

func (r feedReceiver) SetView(view feed.View) {
	r.gateway.Lock()
	r.gateway.Contacts.SetSavedCalendar(view.Calendar)
	r.gateway.Contacts.Grow(view.SiteCount)
	r.gateway.Contacts.SetAppliedIndex(view.Version.Index)
	r.gateway.Unlock()
	r.host.HandleView(view)
}
