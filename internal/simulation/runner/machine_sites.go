package runner

import (
	"cmp"
	"context"
	"fmt"
	"syscall"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/simulation/deployment"
	"zephra.example/zephra/internal/simulation/load"
)

// RunSites runs the sites of one site machine, with their initial headroom and their churn, until ctx ends.
func (m *Machine) RunSites(ctx context.Context, machineIndex int) error {
	name := fmt.Sprint("sites_", machineIndex)
	if err := cmp.Or(checkIndex("machine", machineIndex, len(m.SiteMachines)), m.checkUnused(name)); err != nil {
		return err
	}
	lock, err := m.lockOutputDirectory(syscall.LOCK_SH)
	if err != nil {
		return err
	}
	defer lock.Close()
	return m.supervisePart(
		ctx,
		name,
		m.SiteMachines[machineIndex],
		func(ctx context.Context, target *deployment.Deployment, recorder history.Recorder) error {
			m.Announce(
				fmt.Sprintf(
					"running %d sites of region %s",
					len(target.Plan.Sites),
					m.SiteMachines[machineIndex].Region,
				),
			)
			if err := target.StartSites(ctx); err != nil {
				return err
			}
			start, err := waitForStart(ctx, target, machinePollInterval)
			if err != nil {
				return err
			}
			if _, err := setInitialCharges(ctx, target); err != nil {
				return err
			}
			return RunEvents(
				ctx,
				target,
				&load.Operator{Client: target.Client, Recorder: recorder},
				start,
				includeAllEvents,
			)
		},
	)
}
