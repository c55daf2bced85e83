package collector

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"
)

// Milestone is a stage of a run that other machines can wait for.
type Milestone string

// The milestones, in their order.
const (
	SitesAdded  Milestone = "sites-added"
	LoadStarted Milestone = "load-started"
)

const milestoneRetryInterval = 200 * time.Millisecond

// handleMilestones adds the routes of each milestone. A GET is answered after the first PUT.
func handleMilestones(router *http.ServeMux) {
	for _, milestone := range []Milestone{SitesAdded, LoadStarted} {
		reached := make(chan struct{})
		closeOnce := sync.OnceFunc(func() { close(reached) })
		router.HandleFunc("PUT "+milestone.getPath(), func(http.ResponseWriter, *http.Request) { closeOnce() })
		router.HandleFunc("GET "+milestone.getPath(), func(_ http.ResponseWriter, request *http.Request) {
			select {
			case <-reached:
			case <-request.Context().Done():
				panic(http.ErrAbortHandler) // Returning would answer with status 200.
			}
		})
	}
}

func (m Milestone) getPath() string { return "/v1/milestones/" + string(m) }

// PublishMilestone ends every present and later WaitForMilestone for milestone.
func (c Config) PublishMilestone(ctx context.Context, milestone Milestone) error {
	return c.requestMilestone(ctx, http.MethodPut, milestone)
}

// WaitForMilestone returns one network delay after PublishMilestone.
func (c Config) WaitForMilestone(ctx context.Context, milestone Milestone) error {
	return c.requestMilestone(ctx, http.MethodGet, milestone)
}

// requestMilestone retries until ctx ends, because the collector may start later.
func (c Config) requestMilestone(ctx context.Context, method string, milestone Milestone) error {
	httpClient, err := c.newHTTPClient()
	if err != nil {
		return err
	}
	defer httpClient.CloseIdleConnections()
	for {
		err := c.sendRequest(ctx, httpClient, method, milestone.getPath(), nil)
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("milestone %s at the collector: %w", milestone, err)
		case <-time.After(milestoneRetryInterval):
		}
	}
}
