package runner

import (
	"context"
	"time"

	"zephra.example/zephra/internal/platform/clock"
)

// authorityRetryInterval is the time between two attempts of a command of `zephra authority`.
const authorityRetryInterval = time.Second

// replaceAuthority repeats each command until it succeeds, as an operator would. A fault may delay it until the end of
// the run. Only the center decides whether every site has switched, and the checker judges that decision.
func (s *scheduler) replaceAuthority(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, s.end.Sub(clock.Now())+convergenceTimeout)
	defer cancel()
	if err := s.deployment.SaveSuccessor(); err != nil {
		return err
	}
	for _, runCommand := range []func(context.Context) error{s.deployment.StartSwitch, s.deployment.FinishReplacement} {
		if err := pollUntil(ctx, authorityRetryInterval, func() error { return runCommand(ctx) }); err != nil {
			return err
		}
	}
	return s.deployment.CheckOriginalRoot(ctx)
}
