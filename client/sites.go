package client

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

// SiteSpec describes a site to add.
type SiteSpec struct {
	ID            string    `json:"id" pattern:"^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$"`
	Region        string    `json:"region" pattern:"^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$"`
	Group         string    `json:"group,omitempty" maxLength:"259" doc:"A path such as north/node-11/feeder-17. A request may omit the region."`
	Capacity      WattHours `json:"capacity_wh" minimum:"1000" maximum:"1000000000000"`
	RatedPower    Watts     `json:"rated_power_w" minimum:"1" maximum:"1000000000000"`
	MakerMinimum  WattHours `json:"maker_minimum_wh" minimum:"0"`
	ClientReserve WattHours `json:"client_reserve_wh" minimum:"0"`
}

// LeaseState is the state of a site's lease in the ledger.
type LeaseState string

// Values of LeaseState.
const (
	LeaseNone    LeaseState = "none"
	LeaseLive    LeaseState = "live"
	LeaseSilent  LeaseState = "silent"
	LeaseExpired LeaseState = "expired"
	LeaseRetired LeaseState = "retired"
)

// SiteCondition is a reason why a site needs attention.
type SiteCondition string

// Values of SiteCondition. ConditionAny is valid only in a query.
const (
	ConditionAny             SiteCondition = "any"
	ConditionBelowFloor      SiteCondition = "below_floor"
	ConditionPendingFloor    SiteCondition = "pending_floor"
	ConditionOutOfContact    SiteCondition = "out_of_contact"
	ConditionFallback        SiteCondition = "fallback"
	ConditionDeviceFault     SiteCondition = "device_fault"
	ConditionBatteryMismatch SiteCondition = "battery_mismatch"
	ConditionIslanded        SiteCondition = "islanded"
	ConditionDraining        SiteCondition = "draining"
	ConditionOutOfService    SiteCondition = "out_of_service"
)

// Site is a site's saved state and newest reading.
type Site struct {
	SiteSpec
	Weight         float64        `json:"weight"`
	Version        Version        `json:"version" doc:"Version of the newest saved envelope."`
	Lease          LeaseState     `json:"lease" enum:"none,live,silent,expired,retired"`
	ReserveState   ChangeState    `json:"reserve_state" enum:"saved,pending,enforced" doc:"Progress of client_reserve_wh."`
	ActiveBase     WattHours      `json:"active_base_wh" doc:"Part of max(maker minimum, client reserve) that the site has confirmed in charge."`
	GrantedShare   WattHours      `json:"granted_share_wh"`
	ConfirmedShare WattHours      `json:"confirmed_share_wh"`
	Floor          WattHours      `json:"floor_wh" doc:"Highest of the three saved floors."`
	Setpoint       Watts          `json:"setpoint_w"`
	Credential     SiteCredential `json:"credential"`
	Reading        *LiveReading   `json:"reading,omitempty" doc:"Absent if the site has not reported since the responding node started, or has just connected and its clock is not yet known."`

	// RegisteredCapacity exceeds Capacity while the site reports a smaller battery.
	RegisteredCapacity WattHours `json:"registered_capacity_wh" doc:"capacity_wh is less if less is installed."`

	Service        ServiceState `json:"service" enum:"in_service,draining,out_of_service"`
	DrainCause     DrainCause   `json:"drain_cause,omitempty" enum:"holds_share,no_contact,old_release,not_at_rest"`
	RegularReserve WattHours    `json:"regular_reserve_wh" doc:"client_reserve_wh without temporary raises."`

	NextGroup *string `json:"next_group,omitempty" doc:"Present while a move is pending. Empty for no group."`

	Conditions []SiteCondition `json:"conditions,omitempty" doc:"Why the site needs attention, as of its reading."`

	Controller *SiteController `json:"controller,omitempty" doc:"As of the site's newest session. Absent if no running node has had one, or if the controller or its node runs an earlier release."`
}

// SiteController is what a site's controller states about itself.
type SiteController struct {
	SoftwareVersion      string    `json:"software_version"`
	CertificateExpiresAt time.Time `json:"certificate_expires_at"`
}

// UnknownStalenessMS, 100 years, is the staleness of a stored reading whose site has not reported since the
// whole center last started, or that has the flag time_estimated.
const UnknownStalenessMS int64 = 100 * 365 * 24 * 60 * 60 * 1000

// Freshness states when a reading was taken and how old it is (P5, T4).
type Freshness struct {
	Timestamp     time.Time `json:"timestamp" doc:"Sample time, corrected for the site's clock offset."`
	SiteTimestamp time.Time `json:"site_timestamp" doc:"Sample time on the site's own wall clock."`
	StalenessMS   int64     `json:"staleness_ms" doc:"Upper bound on the age when the response was produced."`
}

// LiveReading is the newest status that a site has sent.
type LiveReading struct {
	Freshness
	Equipment
	BootID   uint64    `json:"boot_id,string"`
	Sequence uint64    `json:"sequence" doc:"Sequence of the newest reading that the site had sent before this status."`
	Charge   WattHours `json:"charge_wh"`
	Power    Watts     `json:"power_w"`
	Load     Watts     `json:"load_w"`
	Mode     string    `json:"mode" enum:"hold,leased,fallback"`
	Limit    string    `json:"limit" doc:"Constraint that keeps the battery from its setpoint, or none."`
	Flags    []string  `json:"flags,omitempty"`
	Applied  Version   `json:"applied_version"`

	Level *ChargeLevel `json:"level,omitempty" doc:"Absent if the charge is invalid."`
}

// ChargeLevel relates a charge to the site's capacity and floor.
type ChargeLevel struct {
	Percent float64   `json:"charge_percent"`
	Margin  WattHours `json:"margin_wh" doc:"Charge minus floor_wh."`
}

// SiteQuery selects a page of sites. Zero fields select everything.
type SiteQuery struct {
	// Search is a substring of the site ID.
	Search string
	// Region is the path of a region or a group.
	Region    string
	Lease     LeaseState
	Condition SiteCondition
	// MaxChargePercent and MaxMargin, unless nil, are inclusive bounds of a site's ChargeLevel.
	MaxChargePercent *float64
	MaxMargin        *WattHours
	// Sort is "charge" or "margin" for the lowest first, and "-charge" or "-margin" for the highest first.
	Sort string
	// Limit is the page size: 100 if zero, at most 10,000.
	Limit     int
	PageToken string
}

// SitePage is one page of sites, by default in the order in which they were added.
type SitePage struct {
	NextPageToken   string   `json:"next_page_token,omitempty"`
	LaterPageTokens []string `json:"later_page_tokens,omitempty" doc:"Tokens of some pages after the next, for concurrent requests. Use such a page only if its token is the next_page_token of the page before it."`
	Sites           []Site   `json:"sites"`
	MatchCount      int      `json:"match_count" doc:"Matching sites on all pages."`
}

// SiteSelection holds what a bulk change needs of each matching site, in the order in which they were added.
type SiteSelection struct {
	SiteIDs    []string    `json:"site_ids"`
	Capacities []WattHours `json:"capacities_wh" doc:"In the order of site_ids."`
}

// AddSitesRequest is the body of Client.AddSites.
type AddSitesRequest struct {
	Sites []SiteSpec `json:"sites" minItems:"1" maxItems:"100000" nullable:"false"`
}

// ClientReserve is a new client reserve for one site.
type ClientReserve struct {
	SiteID       string     `json:"site_id" maxLength:"64"`
	Reserve      WattHours  `json:"client_reserve_wh" minimum:"0"`
	MakerMinimum *WattHours `json:"maker_minimum_wh,omitempty" minimum:"0" doc:"Unchanged if absent."`

	ExpectedReserve *WattHours `json:"expected_reserve_wh,omitempty" minimum:"0" doc:"The whole change is a conflict unless regular_reserve_wh has this value."`
}

// ClientReservesRequest is the body of Client.SetClientReserves.
type ClientReservesRequest struct {
	Reserves []ClientReserve `json:"reserves" minItems:"1" maxItems:"100000" nullable:"false"`
}

func getSitePath(siteID string) string { return "/v1/sites/" + url.PathEscape(siteID) }

// ListSites returns one page of sites.
func (c *Client) ListSites(ctx context.Context, query SiteQuery) (SitePage, error) {
	return getResource[SitePage](ctx, c, "/v1/sites", parameters{
		"search": query.Search, "region": query.Region, "lease": query.Lease,
		"condition": query.Condition, "max_charge_percent": query.MaxChargePercent, "max_margin_wh": query.MaxMargin,
		"sort": query.Sort, "limit": query.Limit, "page_token": query.PageToken,
	})
}

// SelectSites returns the unretired sites of a region or a group, or of the fleet if region is empty. If isNew is true,
// it returns only those that have never enrolled or connected, and have no valid enrollment token.
func (c *Client) SelectSites(ctx context.Context, region string, isNew bool) (SiteSelection, error) {
	return getResource[SiteSelection](ctx, c, "/v1/site-ids", parameters{"region": region, "new": isNew})
}

// GetSite returns one site.
func (c *Client) GetSite(ctx context.Context, siteID string) (Site, error) {
	return getResource[Site](ctx, c, getSitePath(siteID), nil)
}

// AddSites adds up to 100,000 sites: all of them or none.
func (c *Client) AddSites(ctx context.Context, sites []SiteSpec) (Change, error) {
	return c.submitChange(ctx, http.MethodPost, "/v1/sites", AddSitesRequest{Sites: sites})
}

// RetireSite removes a site from every total. The site keeps its floors (E5).
func (c *Client) RetireSite(ctx context.Context, siteID string) (Change, error) {
	return c.submitChange(ctx, http.MethodDelete, getSitePath(siteID), nil)
}

// SetClientReserves sets up to 100,000 client reserves, each decided separately (E5). If all are refused
// it returns an Error. If only some are, Change.RefusedSites lists them.
func (c *Client) SetClientReserves(ctx context.Context, reserves []ClientReserve) (Change, error) {
	return c.submitChange(ctx, http.MethodPost, "/v1/client-reserves", ClientReservesRequest{Reserves: reserves})
}
