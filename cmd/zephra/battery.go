package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/site/device/simulated"
	"zephra.example/zephra/internal/site/device/sunspec"
	"zephra.example/zephra/internal/site/siteconfig"
)

func newServeBatteryCommand() *cobra.Command {
	var address string
	var parameters siteconfig.Battery
	var factors sunspec.ScaleFactors
	command := &cobra.Command{
		Use:   "serve-battery",
		Short: "Serve a simulated battery as a SunSpec Modbus TCP inverter",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			battery, err := simulated.NewInMemory(parameters, clock.Now)
			if err != nil {
				return err
			}
			inverter, err := sunspec.NewInverter(battery, clock.Now, factors)
			if err != nil {
				return err
			}
			stop, err := sunspec.StartServer(address, inverter)
			if err != nil {
				return err
			}
			fmt.Fprintf(
				command.OutOrStdout(),
				"Serving a simulated battery at %s, unit ID %d.\n",
				address,
				siteconfig.DefaultUnitID,
			)
			<-command.Context().Done()
			return stop()
		},
	}
	flags := command.Flags()
	flags.StringVar(&address, "listen", "127.0.0.1:5020", "HOST:PORT to listen on; Modbus has no authentication")
	flags.Int64Var((*int64)(&parameters.Capacity), "capacity-wh", 600_000, "capacity")
	flags.Int64Var((*int64)(&parameters.RatedPower), "rated-power-w", 300_000, "rated power")
	flags.Int64Var((*int64)(&parameters.InitialCharge), "initial-charge-wh", 450_000, "charge at the start")
	flags.Int16Var(&factors.Setpoint, "setpoint-scale-factor", 0, "power of ten of WSet")
	flags.Int16Var(&factors.Percent, "soc-scale-factor", -2, "power of ten of SoC, -2 to 0")
	return command
}
