package api

import (
	"cmp"
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/credential"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
)

const (
	backupPath      = clusterPath + "/backup"
	backupMediaType = "application/zip"
	minVoterCount   = 3
	maxVoterCount   = 7
)

// Cluster administers the node's two replicated logs.
type Cluster interface {
	GetMemberships() (control, telemetry replica.Membership)
	// WaitForTelemetryMembership makes the next GetMemberships linearizable for that log.
	WaitForTelemetryMembership(ctx context.Context) error
	// ListAwaitedTelemetryVoters returns replica.Progress.AwaitedVoters of that log.
	ListAwaitedTelemetryVoters() []units.NodeID
	// TrustDisks calls replica.Replica.TrustDisks for both logs. It needs a voter.
	TrustDisks(missingVoters []units.NodeID)
	// GetLoggedTokens returns the tokens after all entries of this voter's control log, committed or not.
	GetLoggedTokens() credential.Tokens
	// ChangeMembers saves the future voters of both logs. It and TransferLeadership need the control leader.
	ChangeMembers(ctx context.Context, target []replica.Member) error
	TransferLeadership(ctx context.Context, target units.NodeID) error
	// IsKnownGateway reports whether id has connected to this process with a gateway's certificate.
	IsKnownGateway(id units.NodeID) bool
	// RemoveGateway saves that every node refuses the key of id. It needs the control leader.
	RemoveGateway(ctx context.Context, id units.NodeID) error
	// WriteBackup needs a voter.
	WriteBackup(ctx context.Context, destination io.Writer) error
}

// SetMembers replaces the members to which requests are forwarded.
func (s *Server) SetMembers(members []replica.Member) { s.members.Store(&members) }

func (s *Server) findMember(id units.NodeID) *replica.Member {
	return replica.FindMember(*s.members.Load(), id)
}

func (s *Server) registerClusterOperations(api huma.API) {
	registerOperation(
		api,
		http.MethodPost,
		clusterPath+"/members",
		"add-member",
		"Add or replace a replica",
		s.addMember,
	)
	registerOperation(
		api,
		http.MethodDelete,
		clusterPath+"/members/{node_id}",
		"remove-member",
		"Remove a replica or a gateway",
		s.removeMember,
	)
	registerOperation(
		api,
		http.MethodPut,
		clusterPath+"/leader/{node_id}",
		"transfer-leadership",
		"Make a replica the leader",
		s.transferLeadership,
	)
	registerOperation(api, http.MethodPost, trustDisksPath, "trust-disks",
		"State that the disks of the running voters are current", s.trustDisks)
	api.OpenAPI().AddOperation(&huma.Operation{
		Method:      http.MethodPost,
		Path:        backupPath,
		OperationID: "create-backup",
		Summary:     "Stream a backup of both logs",
		Responses: map[string]*huma.Response{
			"200": {Description: "OK", Content: map[string]*huma.MediaType{backupMediaType: {}}},
		},
	})
}

type memberInput struct {
	NodeID units.NodeID `path:"node_id" minimum:"1"`
}

func (s *Server) addMember(ctx context.Context, input *struct{ Body client.NewMember }) (client.ClusterStatus, error) {
	body, replaced := input.Body, units.NodeID(input.Body.Replaces)
	added := replica.Member{
		ID:          units.NodeID(body.ID),
		Address:     body.PeerAddress,
		APIAddress:  body.APIAddress,
		SiteAddress: body.SiteAddress,
	}
	return s.changeMembers(ctx, func(current memberships) ([]replica.Member, error) {
		for _, address := range []string{added.Address, added.APIAddress, added.SiteAddress} {
			if _, _, err := net.SplitHostPort(address); err != nil {
				return nil, newFinalRefusal(client.CodeInvalid, "address %q is not HOST:PORT", address)
			}
		}
		return current.computeAddition(added, replaced)
	})
}

type removeMemberInput struct {
	NodeID    units.NodeID `path:"node_id" minimum:"1"`
	IsGateway bool         `query:"gateway" doc:"Needed for a gateway that has not connected to the leader."`
}

func (s *Server) removeGateway(ctx context.Context, id units.NodeID) (client.ClusterStatus, error) {
	s.membershipMutex.Lock()
	defer s.membershipMutex.Unlock()
	if err := s.backend.WaitForRead(ctx); err != nil {
		return client.ClusterStatus{}, convertBackendError(err)
	}
	if replica.FindMember(s.getMemberships().listMembers(), id) != nil {
		return client.ClusterStatus{}, newFinalRefusal(client.CodeConflict, "node %d is a replica, not a gateway", id)
	}
	if err := s.auditMembershipChange(ctx, func() error { return s.cluster.RemoveGateway(ctx, id) }); err != nil {
		return client.ClusterStatus{}, convertBackendError(err)
	}
	return s.getClusterStatus(ctx, nil)
}

func (s *Server) removeMember(ctx context.Context, input *removeMemberInput) (client.ClusterStatus, error) {
	isMember := replica.FindMember(s.getMemberships().listMembers(), input.NodeID) != nil
	if input.IsGateway || !isMember && s.cluster.IsKnownGateway(input.NodeID) {
		return s.removeGateway(ctx, input.NodeID)
	}
	return s.changeMembers(ctx, func(current memberships) ([]replica.Member, error) {
		return current.computeRemoval(input.NodeID, s.backend.Progress())
	})
}

func (s *Server) getMemberships() (current memberships) {
	current.control, current.telemetry = s.cluster.GetMemberships()
	return current
}

func (s *Server) changeMembers(
	ctx context.Context,
	computeTarget func(memberships) ([]replica.Member, error),
) (client.ClusterStatus, error) {
	s.membershipMutex.Lock()
	defer s.membershipMutex.Unlock()
	// A deposed leader must not answer from its old membership.
	if err := s.backend.WaitForRead(ctx); err != nil {
		return client.ClusterStatus{}, convertBackendError(err)
	}
	readContext, cancel := context.WithTimeout(ctx, noQuorumReadTimeout)
	defer cancel()
	if err := s.cluster.WaitForTelemetryMembership(readContext); err != nil {
		cause := cmp.Or(s.describeWait(s.backend.Progress()), err.Error())
		return client.ClusterStatus{}, newRefusal(client.CodeNoQuorum, "the telemetry log did not answer: %s", cause)
	}
	target, err := computeTarget(s.getMemberships())
	if err == nil && (len(target) < minVoterCount || len(target) > maxVoterCount) {
		err = newFinalRefusal(
			client.CodeConflict,
			"the cluster would have %d voters, expected %d to %d",
			len(target),
			minVoterCount,
			maxVoterCount,
		)
	}
	if err != nil {
		return client.ClusterStatus{}, err
	}
	if err := s.auditMembershipChange(ctx, func() error { return s.cluster.ChangeMembers(ctx, target) }); err != nil {
		return client.ClusterStatus{}, convertBackendError(err)
	}
	return s.getClusterStatus(ctx, nil)
}

func (s *Server) transferLeadership(ctx context.Context, input *memberInput) (client.ClusterStatus, error) {
	if !slices.ContainsFunc(s.backend.Progress().Members, func(member replica.MemberProgress) bool {
		return member.ID == input.NodeID && member.IsActive && !member.IsLearner
	}) {
		return client.ClusterStatus{}, newFinalRefusal(
			client.CodeConflict,
			"node %d is not an active voter",
			input.NodeID,
		)
	}
	if err := s.cluster.TransferLeadership(ctx, input.NodeID); err != nil {
		return client.ClusterStatus{}, convertBackendError(err)
	}
	return s.getClusterStatus(ctx, nil)
}

// listMembers returns the members of either log.
func (s *Server) listMembers(progress replica.Progress) []client.Member {
	current := s.getMemberships()
	return presenter.ConvertAll(current.listMembers(), func(saved replica.Member) client.Member {
		member := client.Member{
			ID:          uint64(saved.ID),
			APIAddress:  saved.APIAddress,
			SiteAddress: saved.SiteAddress,
			PeerAddress: saved.Address,
			State:       current.getMemberState(saved.ID),
		}
		for _, replication := range progress.Members {
			if replication.ID == saved.ID {
				member.Active, member.MatchIndex = replication.IsActive, replication.MatchIndex
			}
		}
		return member
	})
}

const streamingChunkSize = 256 << 10

// streamingWriter applies transferTimeout to each streamingChunkSize bytes, so that a large body may take longer.
type streamingWriter struct {
	http.ResponseWriter
	hasWritten bool
}

func (w *streamingWriter) Write(data []byte) (byteCount int, _ error) {
	controller := http.NewResponseController(w.ResponseWriter)
	for chunk := range slices.Chunk(data, streamingChunkSize) {
		if err := controller.SetWriteDeadline(time.Now().Add(transferTimeout)); err != nil {
			return byteCount, err
		}
		w.hasWritten = true
		writtenCount, err := w.ResponseWriter.Write(chunk)
		if byteCount += writtenCount; err != nil {
			return byteCount, err
		}
	}
	return byteCount, nil
}

func (s *Server) serveBackup(writer http.ResponseWriter, request *http.Request, actor string) {
	if s.node.IsGateway() || !s.isReady() {
		writeError(writer, newRefusal(client.CodeNoQuorum, "node %d is a gateway or has not caught up", s.node.ID))
		return
	}
	s.auditRequest(request, actor, nil, nil)
	writer.Header().Set("Content-Type", backupMediaType)
	body := &streamingWriter{ResponseWriter: writer}
	if err := s.cluster.WriteBackup(request.Context(), body); err != nil {
		if body.hasWritten {
			s.server.ErrorLog.Printf("backup interrupted: %v", err)
			panic(http.ErrAbortHandler) // The client must not see a complete body.
		}
		writeError(writer, newRefusal(client.CodeOverloaded, "%v", err))
	}
}
