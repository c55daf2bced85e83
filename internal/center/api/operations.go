package api

import (
	"context"
	"net/http"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"zephra.example/zephra/internal/protocol/wire"
)

const (
	openAPIPath        = "/openapi"
	clusterPath        = "/v1/cluster"
	clientReservesPath = "/v1/client-reserves"
)

func (s *Server) registerOperations() *http.ServeMux {
	settings := huma.DefaultConfig("Zephra operator API", "1")
	// The documentation page would load scripts from a third party, and the hook would add $schema to each body.
	settings.DocsPath, settings.SchemasPath, settings.CreateHooks = "", "", nil
	settings.OpenAPIPath = openAPIPath
	settings.Formats = map[string]huma.Format{
		"application/json": {Marshal: huma.DefaultJSONFormat.Marshal, Unmarshal: unmarshalBody},
	}
	settings.RejectUnknownQueryParameters = true
	settings.Components.SecuritySchemes = map[string]*huma.SecurityScheme{"token": {Type: "http", Scheme: "bearer"}}
	settings.Security = []map[string][]string{{"token": {}}}
	mux := http.NewServeMux()
	api := humago.New(mux, settings)
	s.enablePermissions(api)
	api.UseMiddleware(s.admitRead)

	registerOperation(
		api,
		http.MethodGet,
		fleetPath,
		"get-fleet-status",
		"Reserves, settings, regions and open orders",
		s.getFleetStatus,
	)
	registerOperation(
		api,
		http.MethodGet,
		"/v1/fleet/energy",
		"get-fleet-energy",
		"5-minute energy totals of the fleet",
		s.getFleetEnergy,
	)
	registerOperation(
		api,
		http.MethodGet,
		"/v1/fleet/series",
		"get-fleet-series",
		"Reserve and power in the last hour",
		s.getFleetSeries,
	)
	registerOperation(
		api,
		http.MethodPatch,
		"/v1/settings",
		"update-settings",
		"Change the commitment or other settings",
		s.updateSettings,
	)
	registerOperation(
		api,
		http.MethodPost,
		"/v1/rebalance",
		"start-rebalance",
		"Set weights and start a rebalance",
		s.startRebalance,
	)
	registerOperation(
		api,
		http.MethodGet,
		"/v1/rebalance",
		"get-rebalance",
		"Progress of the newest rebalance",
		s.getRebalanceStatus,
	)
	registerOperation(api, http.MethodGet, "/v1/sites", "list-sites", "Search and page through sites", s.listSites)
	registerOperation(
		api,
		http.MethodGet,
		"/v1/site-ids",
		"select-sites",
		"IDs and capacities of sites, for a bulk change",
		s.selectSites,
	)
	registerOperation(api, http.MethodPost, "/v1/sites", "add-sites", "Add sites, all or none", s.addSites)
	registerOperation(
		api,
		http.MethodGet,
		"/v1/sites/{site_id}",
		"get-site",
		"Saved state and newest reading of a site",
		s.getSite,
	)
	registerOperation(api, http.MethodDelete, "/v1/sites/{site_id}", "retire-site", "Retire a site", s.retireSite)
	registerOperation(
		api,
		http.MethodGet,
		"/v1/sites/{site_id}/readings",
		"list-readings",
		"Stored readings of a site",
		s.listReadings,
	)
	registerOperation(
		api,
		http.MethodGet,
		"/v1/sites/{site_id}/energy",
		"get-site-energy",
		"5-minute and lifetime energy of a site",
		s.getSiteEnergy,
	)
	registerOperation(api, http.MethodGet, "/v1/meter-data", "list-meter-data", "Registers of sites", s.listMeterData)
	registerOperation(
		api,
		http.MethodPost,
		clientReservesPath,
		"set-client-reserves",
		"Set client reserves, site by site",
		s.setClientReserves,
	)
	registerOperation(api, http.MethodGet, "/v1/orders", "list-orders", "Open and recently ended orders", s.listOrders)
	registerOperation(
		api,
		http.MethodPost,
		"/v1/orders",
		"place-order",
		"Place a fleet or regional order",
		s.placeOrder,
	)
	registerOperation(
		api,
		http.MethodGet,
		"/v1/orders/{order_id}",
		"get-order",
		"Requested and delivered power of an order",
		s.getOrder,
	)
	registerOperation(api, http.MethodDelete, "/v1/orders/{order_id}", "cancel-order", "Cancel an order", s.cancelOrder)
	registerOperation(
		api,
		http.MethodGet,
		"/v1/changes/{key}",
		"get-change",
		"Whether a change is saved, pending or enforced",
		s.getChange,
	)
	registerOperation(
		api,
		http.MethodGet,
		clusterPath,
		"get-cluster-status",
		"This node's view of the replicas",
		s.getClusterStatus,
	)
	registerOperation(
		api,
		http.MethodGet,
		"/v1/audit",
		"list-audit-records",
		"Saved and refused changes, newest first",
		s.listAuditRecords,
	)
	registerOperation(
		api,
		http.MethodGet,
		"/v1/standby-report",
		"get-standby-report",
		"Lowest reserve in each interval",
		s.getStandbyReport,
	)
	registerOperation(api, http.MethodGet, "/v1/quantity", "parse-quantity", "Read a typed quantity", parseQuantity)
	registerCSV(
		api,
		"/v1/standby-report.csv",
		"export-standby-report",
		"The standby report as CSV",
		s.exportStandbyReport,
	)
	s.registerOpenADR(api)
	s.registerCalls(api)
	s.registerMaintenance(api)
	s.registerGroups(api)
	s.registerRaises(api)
	s.registerStops(api)
	s.registerLimits(api)
	s.registerAwards(api)
	s.registerTrading(api)
	s.registerImport(api)
	s.registerEnrollment(api)
	s.registerTokens(api)
	s.registerExport(api)
	s.registerEvents(api)
	s.registerAlarms(api)
	s.registerClock(api)
	s.registerEconomics(api)
	s.registerSettlement(api)
	s.registerPastLoad(api)
	s.registerClusterOperations(api)
	s.registerAuthorityOperations(api)

	// huma ignores the ",string" option, which keeps random 64-bit identifiers exact in JavaScript.
	for _, schema := range api.OpenAPI().Components.Schemas.Map() {
		for _, name := range []string{"boot_id", "meter_epoch"} {
			if schema.Properties[name] != nil {
				schema.Properties[name] = &huma.Schema{Type: huma.TypeString}
			}
		}
		// No tag of huma limits the elements of a list.
		if siteIDs := schema.Properties["site_ids"]; siteIDs != nil {
			siteIDs.Items.MaxLength = new(wire.MaxSiteIDLength)
			siteIDs.Items.PrecomputeMessages()
		}
	}
	return mux
}

func registerOperation[Input, Body any](
	api huma.API,
	method, path, id, summary string,
	handler func(context.Context, *Input) (Body, error),
) {
	type output struct{ Body Body }
	// handleRequest has already limited the size and transfer time of the body.
	operation := huma.Operation{
		Method:          method,
		Path:            path,
		OperationID:     id,
		Summary:         summary,
		MaxBodyBytes:    -1,
		BodyReadTimeout: -1,
	}
	huma.Register(api, operation, func(ctx context.Context, input *Input) (*output, error) {
		body, err := handler(ctx, input)
		return &output{Body: body}, err
	})
}

func registerCSV[Input any](
	api huma.API,
	path, id, summary string,
	handler func(context.Context, *Input) (*fileOutput, error),
) {
	huma.Register(api, huma.Operation{
		Method:      http.MethodGet,
		Path:        path,
		OperationID: id,
		Summary:     summary,
		Responses: map[string]*huma.Response{
			"200": {Description: "OK", Content: map[string]*huma.MediaType{"text/csv": {}}},
		},
	}, handler)
}
