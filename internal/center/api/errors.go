package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/controllog"
	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/replication/replica"
	"zephra.example/zephra/internal/storage/telemetry"
)

// maxDetailCount bounds the validation failures that one response lists.
const maxDetailCount = 5

var statusByCode = map[client.Code]int{
	client.CodeInvalid:         http.StatusUnprocessableEntity,
	client.CodeUnauthenticated: http.StatusUnauthorized,
	client.CodeForbidden:       http.StatusForbidden,
	client.CodeNotFound:        http.StatusNotFound,
	client.CodeCursorExpired:   http.StatusGone,
	client.CodeConflict:        http.StatusConflict,
	client.CodeCommitment:      http.StatusConflict,
	client.CodeCapacity:        http.StatusConflict,
	client.CodeSplit:           http.StatusConflict,
	client.CodeNoContact:       http.StatusConflict,
	client.CodeNoQuorum:        http.StatusServiceUnavailable,
	client.CodeOverloaded:      http.StatusServiceUnavailable,
	client.CodeTimeout:         http.StatusGatewayTimeout,
	client.CodeInternal:        http.StatusInternalServerError,
}

// huma has only package-level settings for its error type and for the case sensitivity of field names.
func init() {
	huma.NewError = newValidationError
	// encoding/json ignores case, so without this a field named POWER_W would be decoded but not validated.
	huma.ValidateStrictCasing = true
}

// newRefusal returns the error for an attempt that saved nothing.
func newRefusal(code client.Code, format string, arguments ...any) *client.Error {
	return &client.Error{
		Status:  statusByCode[code],
		Code:    code,
		Reason:  fmt.Sprintf(format, arguments...),
		Outcome: client.OutcomeRefused,
	}
}

// newFinalRefusal returns a refusal that holds for every attempt of the request.
func newFinalRefusal(code client.Code, format string, arguments ...any) *client.Error {
	refusal := newRefusal(code, format, arguments...)
	refusal.Final = true
	return refusal
}

// describeCause names the location and, unless it is a whole body, object or array, the invalid value.
func describeCause(cause error) string {
	detail, ok := errors.AsType[*huma.ErrorDetail](cause)
	if !ok {
		return fmt.Sprint(cause)
	}
	description := fmt.Sprintf("%.80s: %.200s", detail.Location, detail.Message)
	if detail.Location == "body" { // A malformed body may hold a secret.
		return description
	}
	switch detail.Value.(type) {
	case string, float64, int64, uint64:
		description += fmt.Sprintf(", actual %.80q", fmt.Sprint(detail.Value))
	}
	return description
}

func newValidationError(status int, message string, causes ...error) huma.StatusError {
	if len(causes) > 0 {
		message = strings.Join(presenter.ConvertAll(causes[:min(len(causes), maxDetailCount)], describeCause), "; ")
	}
	if status >= http.StatusInternalServerError {
		return &client.Error{Status: status, Code: client.CodeInternal, Reason: message, Outcome: client.OutcomeUnknown}
	}
	refusal := newFinalRefusal(client.CodeInvalid, "%s", message)
	refusal.Status = status
	return refusal
}

// convertBackendError classifies an error of Backend, of Telemetry or of the connection to the leader.
func convertBackendError(err error) *client.Error {
	code, cause := client.CodeNoQuorum, "the request was not confirmed"
	switch {
	case errors.Is(err, telemetry.ErrInvalidArgument):
		return newFinalRefusal(client.CodeInvalid, "%v", err)
	case errors.Is(err, controllog.ErrUpgradeIncomplete):
		return newRefusal(client.CodeConflict, "%v", err)
	case errors.Is(err, replica.ErrNotLeader):
		return newRefusal(client.CodeNoQuorum, "%v", err)
	case errors.Is(err, replica.ErrOverloaded):
		return newRefusal(client.CodeOverloaded, "%v", err)
	case errors.Is(err, controllog.ErrSplit):
		return newRefusal(client.CodeSplit, "%v", err)
	case errors.Is(err, controllog.ErrCheckIncomplete):
		failure := newRefusal(client.CodeOverloaded, "%v", err)
		failure.Outcome = client.OutcomeUnknown // Another attempt with the same key may be in progress.
		return failure
	case errors.Is(err, context.DeadlineExceeded):
		code, cause = client.CodeTimeout, "the request did not finish before its timeout"
	}
	failure := newRefusal(code, "%s: %v", cause, err)
	failure.Outcome = client.OutcomeUnknown
	return failure
}
