package api

import (
	"context"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/importer/siteimport"
)

func (s *Server) registerImport(api huma.API) {
	registerOperation(
		api,
		http.MethodPost,
		"/v1/site-imports",
		"import-sites",
		"Add the sites of a CSV file, all or none",
		s.importSites,
	)
	registerOperation(
		api,
		http.MethodPost,
		"/v1/site-imports/dry-run",
		"preview-import",
		"Check a CSV file of sites and save nothing",
		s.previewImport,
	)
}

// checkImport parses and checks a file. If key has a saved result, the request is a retry, whose sites may exist (R3).
func (s *Server) checkImport(ctx context.Context, csv []byte, key string) (*siteimport.File, error) {
	file, err := siteimport.ParseFile(csv)
	if err != nil {
		return nil, newFinalRefusal(client.CodeInvalid, "%v", err)
	}
	actor, _ := ctx.Value(actorKey{}).(string)
	return readCommittedFleetView(ctx, s.backend, func(view *round.View) (*siteimport.File, error) {
		if view.State.Results.FindForActor(actor, key) == nil {
			if err := file.CheckConflicts(view.State); err != nil {
				return nil, newFinalRefusal(client.CodeConflict, "%v", err)
			}
		}
		return file, nil
	})
}

func (s *Server) previewImport(
	ctx context.Context,
	input *struct{ Body client.ImportRequest },
) (client.ImportPreview, error) {
	file, err := s.checkImport(ctx, input.Body.CSV, "")
	if err == nil {
		err = checkChangeSize(fleet.Change{AddSites: listImportedSites(file)})
	}
	if err != nil {
		return client.ImportPreview{}, err
	}
	return client.ImportPreview{Sites: file.Sites, Terms: file.Terms, Warnings: file.Warnings}, nil
}

func (s *Server) importSites(ctx context.Context, input *changeInput[client.ImportRequest]) (client.Change, error) {
	file, err := s.checkImport(ctx, input.Body.CSV, input.Key)
	if err != nil {
		return client.Change{}, err
	}
	change, err := s.submitChange(ctx, fleet.Change{Key: input.Key, AddSites: listImportedSites(file)})
	change.Warnings = append(change.Warnings, file.Warnings...)
	return change, err
}

func listImportedSites(file *siteimport.File) []fleet.SiteDefinition {
	termsByID := map[string]*commercial.TermsUpdate{}
	for _, terms := range file.Terms {
		siteID := terms.SiteIDs[0]
		terms.SiteIDs = nil
		termsByID[siteID] = parseTermsUpdate(terms)
	}
	sites := presenter.ConvertAll(file.Sites, parseSiteSpec)
	for index, site := range sites {
		sites[index].Terms = termsByID[site.ID]
	}
	return sites
}
