package client

import (
	"context"
	"net/http"
	"time"
)

// Values of OpenADRMapping.Action.
const (
	OpenADRStandbyCall    = "standby_call"
	OpenADRDayAheadPrice  = "day_ahead_price"
	OpenADRRealTimePrice  = "real_time_price"
	OpenADRDischargeLimit = "discharge_limit"
	OpenADRChargeLimit    = "charge_limit"
	OpenADREnergyReport   = "energy_report"
	OpenADRIgnore         = "ignore"
)

// OpenADRMapping gives an OpenADR payload type a meaning.
type OpenADRMapping struct {
	PayloadType string  `json:"payload_type" minLength:"1" maxLength:"128"`
	Action      string  `json:"action" enum:"standby_call,day_ahead_price,real_time_price,discharge_limit,charge_limit,energy_report,ignore"`
	Scale       float64 `json:"scale" required:"false" doc:"A value of 1 in W of discharge or of a limit, price per MWh, or Wh."`

	OfflineDurationMS int64 `json:"offline_duration_ms,omitempty" doc:"That of the calls of a standby_call mapping."`

	Scope   string `json:"scope,omitempty" maxLength:"300" doc:"That of a limit: fleet, a region, a group or site:ID."`
	Default *Watts `json:"default_w,omitempty" minimum:"0" maximum:"1000000000000" doc:"The default of a limit. Without it, no limit applies between the events."`
}

// OpenADRSettings configure the connection to a utility's OpenADR 3.1 server.
type OpenADRSettings struct {
	URL           string           `json:"url" maxLength:"500"`
	ProgramID     string           `json:"program_id" pattern:"^[a-zA-Z0-9_-]{1,128}$"`
	ClientName    string           `json:"client_name" minLength:"1" maxLength:"128"`
	ClientID      string           `json:"client_id" minLength:"1" maxLength:"4096"`
	CACertificate string           `json:"ca_certificate,omitempty" maxLength:"65536" doc:"PEM. Absent: system roots."`
	Targets       []string         `json:"targets,omitempty" maxItems:"20"`
	PollSeconds   int              `json:"poll_seconds,omitempty" minimum:"0" maximum:"3600" doc:"Absent: 10."`
	Mappings      []OpenADRMapping `json:"mappings" minItems:"1" maxItems:"20"`
}

// OpenADRRequest adds the secret, which no operation returns.
type OpenADRRequest struct {
	OpenADRSettings
	// ClientSecret has no schema constraint, because a violation would quote the value.
	ClientSecret string `json:"client_secret"`
	FreesSites   bool   `json:"free_sites,omitempty" doc:"Permits mappings that end a limit of the utility for a site."`
}

// OpenADREvent is an event that the center has saved.
type OpenADREvent struct {
	ID         string    `json:"id"`
	ReceivedAt time.Time `json:"received_at"`
	IsReported bool      `json:"reported"`
	Problem    string    `json:"problem,omitempty" doc:"Why a part of the event is not followed."`
}

// OpenADRStatus is the state of the OpenADR client.
type OpenADRStatus struct {
	State    string           `json:"state" enum:"disabled,connecting,connected,failing"`
	Failure  string           `json:"failure,omitempty"`
	Settings *OpenADRSettings `json:"settings,omitempty"`
	Events   []OpenADREvent   `json:"events,omitempty"`
}

const openADRPath = "/v1/openadr"

// SetOpenADR replaces the settings of the OpenADR client and enables it.
func (c *Client) SetOpenADR(ctx context.Context, request OpenADRRequest) (Change, error) {
	return c.submitChange(ctx, http.MethodPut, openADRPath, request)
}

// DisableOpenADR removes the settings and the events, and ends a standby call that the client placed.
func (c *Client) DisableOpenADR(ctx context.Context) (Change, error) {
	return c.submitChange(ctx, http.MethodDelete, openADRPath, nil)
}

// GetOpenADRStatus returns the settings without the secret, and the saved events.
func (c *Client) GetOpenADRStatus(ctx context.Context) (OpenADRStatus, error) {
	return getResource[OpenADRStatus](ctx, c, openADRPath, nil)
}
