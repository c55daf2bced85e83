package openadr

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"zephra.example/zephra/internal/control/openadrstate"
)

const (
	// maxUnitsLength bounds the saved text of the program's units.
	maxUnitsLength = 40
	// programRefreshTimeout bounds the time for which a poll waits for a response that no new event needs.
	programRefreshTimeout = time.Second
)

// programResponse is the outcome of a request for the program.
type programResponse struct {
	descriptors []openadrstate.PayloadUnits
	err         error
}

// requestProgram starts a request that may outlast the poll. It therefore runs on a copy of c.
func (c *connection) requestProgram(ctx context.Context) <-chan programResponse {
	copied, responses := *c, make(chan programResponse, 1)
	send := copied.sendRequest
	if c.token.Valid() { // The list of events has just validated the token, so status 403 is no reason to renew it.
		send = copied.sendOnce
	}
	go func() {
		var program struct{ PayloadDescriptors []openadrstate.PayloadUnits }
		path := "/programs/" + url.PathEscape(copied.settings.ProgramID)
		err := send(ctx, http.MethodGet, path, nil, decodeInto(&program))
		responses <- programResponse{program.PayloadDescriptors, err}
	}()
	return responses
}

// fetchProgramUnits updates progress.ProgramUnits. If isNeeded is set and the last request has not failed, it waits for
// a new response. Otherwise it leaves a response that takes over programRefreshTimeout to a later poll.
func (c *connection) fetchProgramUnits(ctx context.Context, progress *openadrstate.Progress, isNeeded bool) error {
	isNeeded = isNeeded && c.programFailure == nil
	if isNeeded || c.programResponses == nil {
		c.programResponses = c.requestProgram(ctx)
	}
	if !isNeeded {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, programRefreshTimeout)
		defer cancel()
	}
	select {
	case response := <-c.programResponses:
		c.programResponses, c.programFailure = nil, c.applyProgramResponse(progress, response)
	case <-ctx.Done():
	}
	return c.programFailure
}

// applyProgramResponse returns the error of a transient failure. A server need not show a client its program.
func (c *connection) applyProgramResponse(progress *openadrstate.Progress, response programResponse) error {
	if response.err != nil {
		status, isAnswered := errors.AsType[statusError](response.err)
		isTransient := status == http.StatusRequestTimeout || status == http.StatusTooManyRequests
		if !isAnswered || isTransient ||
			status >= http.StatusInternalServerError && status != http.StatusNotImplemented {
			return response.err
		}
		response.descriptors = progress.ProgramUnits
	}
	progress.ProgramUnits = nil
	for _, mapping := range c.settings.Mappings {
		stated := findUnits(response.descriptors, mapping.PayloadType)
		progress.ProgramUnits = append(progress.ProgramUnits, openadrstate.PayloadUnits{
			PayloadType: mapping.PayloadType, Units: fmt.Sprintf("%.*s", maxUnitsLength, stated),
		})
	}
	for index := range progress.Events {
		if saved := &progress.Events[index]; saved.AwaitsProgram && !saved.IsDeleted {
			saved.AwaitsProgram, saved.IsApplied = false, false
		}
	}
	return nil
}
