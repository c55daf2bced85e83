package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"

	"zephra.example/zephra/internal/protocol/units"
)

// WattHours is an amount of energy.
type WattHours = units.WattHours

// Watts is battery power. Positive is discharge, negative is charge.
type Watts = units.Watts

// HTTP headers of the operator API.
const (
	// HeaderIdempotencyKey identifies a change across retries.
	HeaderIdempotencyKey = "Idempotency-Key"
	// HeaderFingerprint identifies a change whose body differs between retries.
	HeaderFingerprint = "Idempotency-Fingerprint"
	// HeaderLeader is the API address of the leader, as the responding node knows it.
	HeaderLeader = "Zephra-Leader"
)

// Version is a position in the replicated log. Sites apply envelopes in Version order.
type Version struct {
	Epoch uint64 `json:"epoch"`
	Index uint64 `json:"index"`
}

func (v Version) String() string { return fmt.Sprintf("%d.%d", v.Epoch, v.Index) }

// ChangeState is the progress of a change that a majority of replicas has saved.
type ChangeState string

const (
	// StateSaved means that the sites have not acknowledged the change yet.
	StateSaved ChangeState = "saved"
	// StatePending means that the change waits for batteries to charge or for shares to be confirmed.
	StatePending ChangeState = "pending"
	// StateEnforced means that the sites have confirmed the change.
	StateEnforced ChangeState = "enforced"
	// StatePartlySuperseded means that later changes overwrote some of its values, and the others are in effect.
	StatePartlySuperseded ChangeState = "partly_superseded"
	// StateSuperseded means that later changes overwrote all of its values, or replaced its order.
	StateSuperseded ChangeState = "superseded"
	// StateCancelled means that the order that the change placed was cancelled.
	StateCancelled ChangeState = "cancelled"
	// StateCompleted means that the order that the change placed has reached its end.
	StateCompleted ChangeState = "completed"
)

// IsInProgress reports whether the change has yet to take effect, so that waiting for it is useful.
func (s ChangeState) IsInProgress() bool { return s == StateSaved || s == StatePending }

// Change is the result of a saved change.
type Change struct {
	Key          string         `json:"idempotency_key"`
	State        ChangeState    `json:"state" enum:"saved,pending,enforced,partly_superseded,superseded,cancelled,completed"`
	Version      Version        `json:"version" doc:"Log entry that saved the change."`
	OrderID      uint64         `json:"order_id,omitempty" doc:"Set when the change placed or cancelled an order."`
	CallID       uint64         `json:"call_id,omitempty" doc:"Set when the change placed or ended a standby call."`
	AwardID      uint64         `json:"award_id,omitempty" doc:"Set when the change saved or withdrew an award."`
	ScheduleID   uint64         `json:"schedule_id,omitempty" doc:"Set when the change saved or withdrew a schedule."`
	RaiseID      uint64         `json:"raise_id,omitempty" doc:"Set when the change started or ended a raise."`
	StopID       uint64         `json:"stop_id,omitempty" doc:"Set when the change started or ended a stop."`
	Stop         *StopReport    `json:"stop,omitempty" doc:"Set while the stop that the change started is in force, unless the leader is busy."`
	Limit        *LimitReport   `json:"limit,omitempty" doc:"Set while the limit that the change set exists, unless the leader is busy."`
	LoweredCount int            `json:"lowered_count,omitempty" doc:"Sites at which the change lowered a floor."`
	Estimate     *OrderEstimate `json:"estimate,omitempty" doc:"In the response to an order, unless the leader is busy."`
	RefusedSites []SiteRefusal  `json:"refused_sites,omitempty" doc:"Parts of a multi-site request that were refused. All other parts are saved."`
	Warnings     []string       `json:"warnings,omitempty" doc:"What limits the change's effect, for people to read."`
}

// GetChange returns the present state of the change with the given idempotency key. For a refused change it
// returns the original Error. For a key without a saved result it returns CodeNotFound and OutcomeUnknown.
func (c *Client) GetChange(ctx context.Context, key string) (Change, error) {
	return getResource[Change](ctx, c, "/v1/changes/"+url.PathEscape(key), nil)
}

// SiteRefusal is the refusal of one site's part of a multi-site request.
type SiteRefusal struct {
	SiteID string `json:"site_id"`
	Code   Code   `json:"code"`
	Reason string `json:"reason"`
}

// Outcome is how a change request ended: saved, refused or unknown (R3).
type Outcome string

const (
	// OutcomeSaved means that a majority of replicas saved the change.
	OutcomeSaved Outcome = "saved"
	// OutcomeRefused means that the change was not saved and never will be.
	OutcomeRefused Outcome = "refused"
	// OutcomeUnknown means that the change may be saved, now or later.
	OutcomeUnknown Outcome = "unknown"
)

// Code is the machine-readable cause of an Error.
type Code string

// Values of Code.
const (
	CodeInvalid         Code = "invalid"
	CodeUnauthenticated Code = "unauthenticated"
	CodeForbidden       Code = "forbidden"
	CodeNotFound        Code = "not_found"
	CodeConflict        Code = "conflict"
	CodeCommitment      Code = "commitment"
	CodeCapacity        Code = "capacity"
	CodeSplit           Code = "split"
	CodeNoContact       Code = "no_contact"
	CodeNoQuorum        Code = "no_quorum"
	CodeOverloaded      Code = "overloaded"
	CodeTimeout         Code = "timeout"
	CodeUnreachable     Code = "unreachable"
	CodeInternal        Code = "internal"
	CodeCursorExpired   Code = "cursor_expired"
)

// Error is the body of every error response, and the type of every error that a Client method returns.
type Error struct {
	// Status is the HTTP status, or zero if no response arrived.
	Status       int           `json:"status,omitempty"`
	Code         Code          `json:"code"`
	Reason       string        `json:"reason"`
	Outcome      Outcome       `json:"outcome" enum:"refused,unknown" doc:"Whether this request may still be saved."`
	Final        bool          `json:"final,omitempty" doc:"The refusal also holds for every other attempt with this idempotency key."`
	RefusedSites []SiteRefusal `json:"refused_sites,omitempty" doc:"Set when every site of a multi-site request was refused."`
	Fit          *ScheduleFit  `json:"fit,omitempty" doc:"Set when the fleet cannot deliver a schedule."`
}

// ParseError decodes an error response. A body that no node produced, such as a proxy's, has OutcomeUnknown.
func ParseError(status int, body []byte) *Error {
	failure := &Error{}
	if json.Unmarshal(body, failure) != nil || failure.Outcome == "" {
		failure = &Error{
			Code:    CodeInternal,
			Reason:  fmt.Sprintf("HTTP status %d with body %.80q", status, body),
			Outcome: OutcomeUnknown,
		}
	}
	failure.Status = status
	return failure
}

func (e *Error) Error() string { return fmt.Sprintf("%s: %s", e.Code, e.Reason) }

// GetStatus returns the HTTP status.
func (e *Error) GetStatus() int { return e.Status }

// GetOutcome returns the outcome of a change whose Client method returned err.
func GetOutcome(err error) Outcome {
	if err == nil {
		return OutcomeSaved
	}
	if failure, ok := errors.AsType[*Error](err); ok {
		return failure.Outcome
	}
	return OutcomeUnknown
}
