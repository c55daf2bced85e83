package api

import (
	"context"
	"net/http"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/authority"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	authorityPath = "/v1/authority"
	// maxPendingSiteCount bounds the IDs in a status, and maxRefusedSiteCount those in a refusal.
	maxPendingSiteCount = 1000
	maxRefusedSiteCount = 10
)

func (s *Server) registerAuthorityOperations(api huma.API) {
	registerOperation(api, http.MethodGet, authorityPath, "get-authority",
		"The certificate authority, and the progress of its replacement", s.getAuthority)
	registerOperation(api, http.MethodPut, authorityPath, "replace-authority",
		"Start a phase of the replacement of the certificate authority", s.replaceAuthority)
	registerOperation(api, http.MethodGet, authorityPath+"/replacement", "get-authority-replacement",
		"The proof of the newest certificate authority", s.getAuthorityReplacement)
}

func (s *Server) getAuthorityReplacement(context.Context, *struct{}) (client.AuthorityReplacement, error) {
	return client.AuthorityReplacement{Replacement: s.authority.Credentials.GetReplacement().Encode()}, nil
}

func convertProgress(report *authority.Report) client.AuthorityProgress {
	return client.AuthorityProgress{
		Generation: report.Generation, Phase: client.AuthorityPhase(report.Phase.String()), SHA256: report.RootHash,
	}
}

func (s *Server) getAuthority(ctx context.Context, _ *struct{}) (client.AuthorityStatus, error) {
	progress := convertProgress(new(s.authority.GetNewestReport()))
	status, err := s.countPendingSites(ctx, progress.Generation)
	status.AuthorityProgress, status.ExpiresAt = progress, s.authority.Credentials.GetAuthorityExpiry()
	for _, node := range s.authority.ListNodes() {
		converted := client.AuthorityNode{ID: uint64(node.ID)}
		if report := node.Report; report != nil {
			converted.Progress = new(convertProgress(report))
			converted.Failure, converted.Certificate = report.Failure, report.Issuer
		}
		status.Nodes = append(status.Nodes, converted)
	}
	return status, err
}

// countPendingSites counts a site as pending unless its newest session states generation. So one that no running node
// has heard from is pending, as is a controller of an earlier release.
func (s *Server) countPendingSites(ctx context.Context, generation uint32) (client.AuthorityStatus, error) {
	return readFleetView(ctx, s.backend, func(view *round.View) (status client.AuthorityStatus, _ error) {
		for index := range units.SiteIndex(len(view.State.Sites)) {
			state, key := view.State.Ledger.Rows[index].State, view.State.Credentials.Get(index)
			if state == escrow.Retired || key.IsRevoked || state == escrow.NeverLeased && key.KeyHash == "" {
				continue
			}
			status.SiteCount++
			if generation != 0 && view.Records[index].Controller.AuthorityGeneration != generation {
				if status.PendingSiteCount++; status.PendingSiteCount <= maxPendingSiteCount {
					status.PendingSiteIDs = append(status.PendingSiteIDs, view.State.Sites[index].ID)
				}
			}
		}
		return status, nil
	})
}

func (s *Server) replaceAuthority(
	ctx context.Context, input *struct{ Body client.AuthorityRequest },
) (status client.AuthorityStatus, _ error) {
	body := input.Body
	offered, err := auth.ParseReplacement(body.Replacement)
	if err != nil {
		return status, newFinalRefusal(client.CodeInvalid, "%v", err)
	}
	phase, hash := offered.GetPhase().String(), auth.HashCertificate(offered.GetRoot())
	if string(body.Phase) != phase || body.SHA256 != hash {
		return status, newFinalRefusal(
			client.CodeInvalid,
			"replacement has phase %s and authority_sha256 %s",
			phase,
			hash,
		)
	}
	granted := map[units.NodeID][]byte{}
	for _, node := range body.NodeCertificates {
		granted[units.NodeID(node.ID)] = node.Certificate
	}
	s.membershipMutex.Lock()
	defer s.membershipMutex.Unlock()
	if err := s.backend.WaitForRead(ctx); err != nil {
		return status, convertBackendError(err)
	}
	if err := s.checkReplacement(ctx, offered, body.Force); err != nil {
		return status, err
	}
	err = s.auditMembershipChange(ctx, func() error { return s.authority.SubmitReplacement(offered, granted) })
	if err != nil {
		return status, newFinalRefusal(client.CodeConflict, "node %d cannot save the replacement: %v", s.node.ID, err)
	}
	return s.getAuthority(ctx, nil)
}

func (s *Server) checkReplacement(ctx context.Context, offered *auth.Replacement, isForced bool) error {
	if err := s.authority.CheckNodes(offered); err != nil {
		return newFinalRefusal(client.CodeConflict, "%s", strings.ReplaceAll(err.Error(), "\n", "; "))
	}
	if offered.IsInProgress() || isForced || offered.GetStep() <= s.authority.GetNewestReport().Step {
		return nil
	}
	sites, err := s.countPendingSites(ctx, offered.GetGeneration())
	if err != nil || sites.PendingSiteCount == 0 {
		return err
	}
	return newFinalRefusal(client.CodeConflict,
		"%d of %d sites have not confirmed the new authority, and may be locked out: %s. Wait for them, or use force",
		sites.PendingSiteCount, sites.SiteCount,
		strings.Join(sites.PendingSiteIDs[:min(len(sites.PendingSiteIDs), maxRefusedSiteCount)], ", "))
}
