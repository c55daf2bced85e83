package api

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
)

const (
	trustDisksPath = clusterPath + "/trust-disks"
	// A statement is repeated at statementInterval, for at most statementTimeout.
	statementInterval = 100 * time.Millisecond
	statementTimeout  = 6 * time.Second
	// tokenCheckTimeout bounds checkTokenAtVoters.
	tokenCheckTimeout = 3 * time.Second
)

// listAwaitedVoters returns the voters for which either log waits.
func (s *Server) listAwaitedVoters(control replica.Progress) []units.NodeID {
	awaited := slices.Concat(control.AwaitedVoters, s.cluster.ListAwaitedTelemetryVoters())
	slices.Sort(awaited)
	return slices.Compact(awaited)
}

// describeWait returns client.ClusterStatus.WaitingReason.
func (s *Server) describeWait(control replica.Progress) string {
	awaited := s.listAwaitedVoters(control)
	if len(awaited) == 0 {
		return ""
	}
	reason := fmt.Sprintf("a running voter cannot yet prove that its disk has every saved change, and waits for "+
		"voters %d. Start them, with an empty data directory if a disk is lost", awaited)
	if 2*len(awaited) >= len(control.Members) {
		return reason
	}
	ids := presenter.ConvertAll(awaited, func(id units.NodeID) string { return fmt.Sprint(id) })
	return fmt.Sprintf("%s. If they cannot start, run: zephra cluster trust-disks --missing %s --reason TEXT. "+
		"That can lose saved changes if a running voter has an older copy of its disk", reason, strings.Join(ids, ","))
}

// executeWithAudit is routeWithAudit for a request that this node answers without a leader. The client cancels it once
// another node has answered, which must not prevent the record.
func (s *Server) executeWithAudit(request *http.Request, actor string, body []byte) ([]byte, *client.Error) {
	audited := &auditedRequest{}
	ctx := context.WithValue(context.WithoutCancel(request.Context()), auditedKey{}, audited)
	response, failure := s.executeLocally(request.WithContext(ctx), body)
	if !audited.isAudited {
		s.auditRequest(request.WithContext(ctx), actor, body, failure)
	}
	return response, failure
}

// checkTokenAtVoters refuses a token that the log of a running voter revokes. A confirmed revocation is in the logs of a
// majority, but this voter need not belong to it. A voter that lags may lack the token, which is no reason to refuse it.
func (s *Server) checkTokenAtVoters(
	ctx context.Context, authorization string, progress replica.Progress, missing []units.NodeID,
) *client.Error {
	ctx, cancel := context.WithTimeout(ctx, tokenCheckTimeout)
	defer cancel()
	request := &http.Request{
		Method: http.MethodGet, URL: &url.URL{Path: clusterPath}, Header: http.Header{"Authorization": {authorization}},
	}
	failures := make([]*client.Error, len(progress.Members))
	var checks sync.WaitGroup
	for index, voter := range progress.Members {
		if voter.ID == s.node.ID || voter.IsLearner || slices.Contains(progress.AwaitedVoters, voter.ID) {
			continue
		}
		checks.Go(func() {
			status, _, response, err := s.sendToNode(ctx, voter.ID, request, nil)
			if err != nil && !slices.Contains(missing, voter.ID) {
				failures[index] = newRefusal(client.CodeNoQuorum, "voter %d must check the token: %v", voter.ID, err)
			} else if status == http.StatusUnauthorized {
				failures[index] = client.ParseError(status, response)
			}
		})
	}
	checks.Wait()
	return cmp.Or(failures...)
}

type trustDisksInput struct {
	Authorization string `header:"Authorization" hidden:"true"`
	Body          client.TrustDisksRequest
}

// trustDisks returns once this node is ready. It has no effect on a node that already is.
func (s *Server) trustDisks(ctx context.Context, input *trustDisksInput) (client.ClusterStatus, error) {
	missing := presenter.ConvertAll(input.Body.MissingNodeIDs, func(id uint64) units.NodeID { return units.NodeID(id) })
	slices.Sort(missing)
	missing = slices.Compact(missing)
	progress := s.backend.Progress()
	switch awaited := s.listAwaitedVoters(progress); {
	case len(awaited) == 0:
		markAudited(ctx)
		if !s.isReady() {
			return client.ClusterStatus{}, newRefusal(
				client.CodeNoQuorum,
				"node %d waits for no voter, but is not ready",
				s.node.ID,
			)
		}
		return s.getClusterStatus(ctx, nil)
	case 2*len(missing) >= len(progress.Members):
		return client.ClusterStatus{}, newFinalRefusal(client.CodeConflict,
			"%d of %d voters are missing, so no majority runs; start one, or use zephra cluster force-recovery",
			len(missing), len(progress.Members))
	case slices.ContainsFunc(awaited, func(id units.NodeID) bool { return !slices.Contains(missing, id) }):
		return client.ClusterStatus{}, newFinalRefusal(client.CodeConflict,
			"node %d waits for voters %d, but the request names %d as missing", s.node.ID, awaited, missing)
	}
	if failure := s.checkTokenAtVoters(ctx, input.Authorization, progress, missing); failure != nil {
		return client.ClusterStatus{}, failure
	}
	actor, _ := ctx.Value(actorKey{}).(string)
	s.logger.Warn("an operator states that the running voters' disks are current",
		"actor", actor, "missing_voters", missing, "reason", input.Body.Reason)
	for deadline := time.Now().Add(statementTimeout); !s.isReady(); time.Sleep(statementInterval) {
		if time.Now().After(deadline) {
			failure := newFinalRefusal(client.CodeNoQuorum, "node %d is not ready after %v. The statement needs a "+
				"majority of upgraded voters whose disks are neither empty nor partly refilled", s.node.ID, statementTimeout)
			failure.Outcome = client.OutcomeUnknown
			return client.ClusterStatus{}, failure
		}
		s.cluster.TrustDisks(missing)
	}
	return s.getClusterStatus(ctx, nil)
}
