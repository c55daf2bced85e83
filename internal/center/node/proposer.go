package node

import (
	"context"
	"log/slog"
	"time"

	"zephra.example/zephra/internal/center/controlplane"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/platform/clock"
)

// proposalRetryDelay spaces plans while the log refuses proposals, as it does during a leadership transfer.
const proposalRetryDelay = 10 * time.Millisecond

// reservePollInterval is the longest time for which a due task of allocation or lowerings waits.
const reservePollInterval = 5 * time.Millisecond

// salesPollInterval is the longest time for which a submitted schedule waits on an idle leader.
const salesPollInterval = 25 * time.Millisecond

// proposer appends the leader's rounds to the control log.
type proposer struct {
	plane        *controlplane.Node
	log          *controlLog
	audit        *auditRecorder
	planRequests signal
	monitor      *stepMonitor
	logger       *slog.Logger
}

// run returns when ctx ends. The status exchange wakes it at least every contact.FlushInterval.
func (p *proposer) run(ctx context.Context) {
	timer := time.NewTimer(0)
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.planRequests:
		case <-timer.C:
		}
		p.monitor.startStep()
		wakeAt, err := p.plane.PlanRounds()
		p.monitor.endStep()
		if err != nil {
			p.logger.Warn("round not proposed", "error", err)
			time.Sleep(proposalRetryDelay)
		}
		if wakeAt != 0 {
			timer.Reset(wakeAt.Sub(clock.Now()))
		}
		p.log.pauseWhileFollowing(ctx)
	}
}

func (p *proposer) RequestPlan() { p.planRequests.notify() }

func (p *proposer) ProposeCommand(term uint64, command *fleet.Command) error {
	command.AuditedSequence = p.audit.savedSequence.Load()
	data, err := command.Encode()
	if err != nil {
		return err
	}
	return p.log.group.Propose(term, data)
}
