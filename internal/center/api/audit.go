package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/audit"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/recordstore"
)

// anonymousActor is not a valid name for a created token.
const anonymousActor = "(anonymous)"

// auditSaveTimeout bounds the wait of a request for its audit record.
const auditSaveTimeout = 2 * time.Second

// refusalAuditTimeout replaces it for a refusal. After 250 ms a client also sends its request to another node, which
// would record it again and leave its outcome unknown.
const refusalAuditTimeout = 180 * time.Millisecond

// RecordStore holds the audit log, the standby records and the ended alarms.
type RecordStore interface {
	recordstore.Reader
	recordstore.Writer
	IsCaughtUp() bool
}

// auditedKey is the context key of an *auditedRequest.
type auditedKey struct{}

// auditedRequest holds the arguments of routeWithAudit, and a flag that markAudited sets.
type auditedRequest struct {
	request   *http.Request
	actor     string
	body      []byte
	isAudited bool
}

// markAudited notes that the control log or the leader records the request's outcome, so this node must not.
func markAudited(ctx context.Context) {
	if audited, ok := ctx.Value(auditedKey{}).(*auditedRequest); ok {
		audited.isAudited = true
	}
}

// routeWithAudit calls routeToLeader, and records a change's outcome unless something else does.
func (s *Server) routeWithAudit(request *http.Request, actor string, body []byte) ([]byte, *client.Error) {
	audited := &auditedRequest{request: request, actor: actor, body: body}
	audited.isAudited = strings.HasSuffix(request.URL.Path, "/site-imports/dry-run") ||
		slices.Contains([]string{scheduleFilePath, scheduleCheckPath, awardFilePath, awardCheckPath, limitFilePath},
			request.URL.Path)
	response, failure := s.routeToLeader(
		request.WithContext(context.WithValue(request.Context(), auditedKey{}, audited)),
		body,
	)
	isRetriedBySender := request.Header.Get(headerForwarded) != "" && failure != nil && !failure.Final
	isRepeatedEnrollment := actor == enrollmentActor && failure == nil
	// A client cancels its other attempts once one is answered. If such an attempt is saved, the leader records it.
	isAbandoned := errors.Is(request.Context().Err(), context.Canceled) && failure != nil && !failure.Final &&
		!strings.HasPrefix(request.URL.Path, clusterPath+"/leader/") && failure.Outcome == client.OutcomeUnknown
	if !audited.isAudited && !isAbandoned && !isRetriedBySender && !isRepeatedEnrollment {
		s.auditRequest(request, actor, body, failure)
	}
	return response, failure
}

// auditRequest records a change that the control log did not decide. It ignores reads.
func (s *Server) auditRequest(request *http.Request, actor string, body []byte, failure *client.Error) {
	if request.Method == http.MethodGet {
		return
	}
	record := s.newAuditRecord(request, actor)
	if request.URL.Path == backupPath && failure == nil {
		record.Detail = "download started"
	}
	if failure != nil {
		record.Outcome, record.Code, record.Reason = failure.Outcome, failure.Code, failure.Reason
	}
	if !s.auditQueue.AddRequest(record, selectAuditedBody(request, actor, body, failure)) {
		s.metrics.droppedAuditCount.Inc()
	} else if failure == nil {
		s.saveQueuedRecords(request.Context())
	} else if statusByCode[failure.Code] < http.StatusInternalServerError {
		ctx, cancel := context.WithTimeout(request.Context(), refusalAuditTimeout)
		defer cancel()
		s.saveQueuedRecords(ctx)
	} else {
		// After a server error the client must try another node at once, and this one can rarely save anything.
		s.auditQueue.LogUnsavedRecords(s.logger)
	}
}

func (s *Server) newAuditRecord(request *http.Request, actor string) client.AuditRecord {
	return client.AuditRecord{
		Time:      s.getCalendarTime(),
		Actor:     cmp.Or(actor, anonymousActor),
		Operation: fmt.Sprintf("%.10s %.200s", request.Method, request.URL.EscapedPath()),
		SiteID:    findPathSite(request),
		Outcome:   client.OutcomeSaved,
		Key:       fmt.Sprintf("%.128s", cmp.Or(request.Header.Get(client.HeaderIdempotencyKey), rand.Text())),
	}
}

// membershipAudit is the audit record of this node's newest change of membership.
type membershipAudit struct {
	audit.Request
	// identity is the same for all repetitions of the request, which has no idempotency key.
	identity [3]string
}

// auditMembershipChange runs change under membershipMutex. A membership entry bypasses the audit outbox, so the record
// is saved before it with an unknown outcome, which the success of change, or of a repetition, replaces.
func (s *Server) auditMembershipChange(ctx context.Context, change func() error) error {
	audited, _ := ctx.Value(auditedKey{}).(*auditedRequest)
	record, hasRecord := s.newAuditRecord(audited.request, audited.actor), true
	identity := [3]string{record.Actor, record.Operation, string(audited.body)}
	if identity != s.membershipAudit.identity {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), auditSaveTimeout)
		defer cancel()
		request, isStored := audit.FindRequest(ctx, s.records, record, audited.body) // An earlier leader may have it.
		s.membershipAudit = membershipAudit{request, identity}
		// The change goes ahead after an error, because it may repair the telemetry log.
		items := request.EncodeRecords(client.OutcomeUnknown)
		hasRecord = isStored || s.records.SaveRecords(ctx, recordstore.Audit, items) == nil
	}
	if err := change(); err != nil {
		audited.isAudited = hasRecord
		return err
	}
	audited.isAudited = s.auditQueue.AddOutcome(record, func() audit.Request { return s.membershipAudit.Request })
	s.saveQueuedRecords(ctx)
	return nil
}

// saveQueuedRecords keeps a crash after an answer from losing its record. After an error, the record is in the node's
// log, and the periodic job saves it.
func (s *Server) saveQueuedRecords(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, auditSaveTimeout)
	defer cancel()
	if s.auditQueue.SaveRecords(ctx, s.records) != nil {
		s.auditQueue.LogUnsavedRecords(s.logger)
	}
}

// findPathSite returns the ID of the site that the request's path names, or "".
func findPathSite(request *http.Request) string {
	_, sitePath, _ := strings.Cut(request.URL.Path, "/v1/sites/")
	siteID, _, _ := strings.Cut(sitePath, "/")
	return siteID
}

// selectAuditedBody returns the body whose values the audit record shows. Only a known token's values are shown.
func selectAuditedBody(request *http.Request, actor string, body []byte, failure *client.Error) []byte {
	switch {
	case failure == nil:
		return body
	case actor == "" || actor == enrollmentActor:
		return nil
	case failure.Code == client.CodeInvalid || failure.Code == client.CodeUnauthenticated:
		return nil // An invalid body may hold a secret in any field.
	case body == nil: // The request was refused before its body was read.
		body, _ = io.ReadAll(io.LimitReader(request.Body, audit.MaxBodySize)) // The record notes an incomplete body.
	}
	return body
}

type listAuditInput struct {
	RecordQuery
	Actor   string `query:"actor" maxLength:"64" doc:"Whole token name, in any case."`
	SiteID  string `query:"site_id" maxLength:"64" doc:"Whole site ID, in any case. Includes the raises of its scope."`
	Outcome string `query:"outcome" enum:"saved,refused,unknown"`
}

func (s *Server) listAuditRecords(ctx context.Context, input *listAuditInput) (client.AuditPage, error) {
	query := &input.RecordQuery
	fields := map[string]string{"actor": input.Actor, "outcome": input.Outcome}
	if input.SiteID != "" {
		s.backend.ReadApplied(func(view *round.View) { query.matchesSite = newSiteMatcher(view.State, input.SiteID) })
	}
	records, nextPageToken, err := readRecordPage[client.AuditRecord](ctx, s.records, recordstore.Audit, query, fields)
	return client.AuditPage{Records: records, NextPageToken: nextPageToken}, err
}

// newSiteMatcher selects the records that name a site, and the raises of its present scopes, which
// change its reserve without naming it.
func newSiteMatcher(state *fleet.State, siteID string) func(encoded []byte) bool {
	filters := []recordFilter{newRecordFilter("", map[string]string{"site_id": siteID})}
	site := slices.IndexFunc(state.Sites, func(site fleet.Site) bool { return strings.EqualFold(site.ID, siteID) })
	if site >= 0 {
		scopes := []string{"scope=fleet"}
		scope := state.GetSiteScope(units.SiteIndex(site))
		for ; scope != scopetree.Fleet; scope = scopetree.GetParent(scope) {
			scopes = append(scopes, "region="+state.GetScopePath(scope))
		}
		raises := map[string]string{"operation": string(fleet.OperationStartRaise)}
		for _, scope := range scopes {
			filters = append(filters, newRecordFilter(scope+" ", raises))
		}
	}
	return func(encoded []byte) bool {
		return slices.ContainsFunc(filters, func(filter recordFilter) bool { return filter.matchesRecord(encoded) })
	}
}
