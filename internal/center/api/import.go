package api

import (
	"context"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/importer/siteimport"
)

func (s *Server) registerImport(api huma.API) {
	registerOperation(api, http.MethodPost, "/v1/site-imports", "import-sites", "Add the sites of a CSV file, all or none", s.importSites)
	registerOperation(api, http.MethodPost, "/v1/site-imports/dry-run", "preview-import", "Check a CSV file of sites and save nothing", s.previewImport)
}

// checkImport returns the sites of a file. If key has a saved result, the request is a retry, whose sites may exist (R3).
func (s *Server) checkImport(ctx context.Context, csv []byte, key string) ([]client.SiteSpec, error) {
	file, err := siteimport.ParseFile(csv)
	if err != nil {
		return nil, newFinalRefusal(client.CodeInvalid, "%v", err)
	}
	return readView(ctx, s.backend, func(view *round.View) ([]client.SiteSpec, error) {
		if view.State.Results.Find(key) == nil {
			if err := file.CheckConflicts(view.State); err != nil {
				return nil, newFinalRefusal(client.CodeConflict, "%v", err)
			}
		}
		return file.Sites, nil
	})
}

func (s *Server) previewImport(ctx context.Context, input *struct{ Body client.ImportRequest }) (client.ImportPreview, error) {
	sites, err := s.checkImport(ctx, input.Body.CSV, "")
	return client.ImportPreview{Sites: sites}, err
}

func (s *Server) importSites(ctx context.Context, input *changeInput[client.ImportRequest]) (client.Change, error) {
	sites, err := s.checkImport(ctx, input.Body.CSV, input.Key)
	if err != nil {
		return client.Change{}, err
	}
	return s.addSites(ctx, &changeInput[client.AddSitesRequest]{ChangeHeaders: input.ChangeHeaders, Body: client.AddSitesRequest{Sites: sites}})
}
