package cli

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
)

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the fleet's reserve, power, regions and orders",
		Args:  cobra.NoArgs,
	}
	var scope string
	addPathFlags(command, &scope, "show only this region or `group`, and the groups in it")
	return bindClient(command, func(ctx context.Context, call invocation) error {
		if scope != "" {
			status, err := call.api.GetScopeStatus(ctx, scope)
			return writeResult(call, writeScopeStatus, status, err)
		}
		status, err := call.api.GetFleetStatus(ctx)
		return writeResult(call, WriteFleetStatus, status, err)
	})
}

// WriteFleetStatus prints status as `zephra status` does.
func WriteFleetStatus(output io.Writer, status client.FleetStatus) {
	table := newTable(output)
	defer table.Flush()
	table.addSiteCounts(status.Totals)
	table.addField("Commitment", "%v, %v", status.Settings.Commitment, status.CommitmentState)
	table.addField("Callable", "%v", status.Callable)
	table.addField("Reserve", "%v enforced, %v leased", status.EnforcedReserve, status.LeasedReserve)
	if expired := status.EnforcedReserve - status.ConfirmedReserve; expired > 0 {
		table.addField("Uncertain", "%v of the enforced reserve is at expired sites", expired)
	}
	contingencyState := "met"
	if !status.Contingency.Met {
		contingencyState = "NOT MET by " + formatValue(status.Contingency.Shortfall)
	}
	table.addField("Contingency", "%v, %v: %v held, %v required",
		status.Settings.Contingency, contingencyState, status.Contingency.Held, status.Contingency.Required)
	table.addReadings(status.Totals)
	if status.Rebalance.Active {
		table.addField(
			"Rebalance",
			"%v of %v share changes saved",
			status.Rebalance.SavedChangeCount,
			status.Rebalance.TotalChangeCount,
		)
	}
	if status.Deficit > 0 {
		table.addField("DEFICIT", "the enforced reserve is %v below the commitment", status.Deficit)
	}
	if status.Undeliverable > 0 {
		table.addField(
			"UNDELIVERABLE",
			"stops and limits keep %v of the reserve from the grid, and the commitment needs %v of it",
			status.Undeliverable,
			status.UndeliverableCommitment,
		)
	}
	if status.Refill != nil {
		table.addRow("Refill", formatRefill(status.Refill))
	}
	if status.AwaitsCommitment {
		table.addRow("RECOVERED", "no share is lowered until `zephra commitment set` states the commitment again")
	}
	if status.Split {
		table.addField("SPLIT", "%v; changes that lower a reserve are refused", status.SplitReason)
	}
	if len(status.Stops) > 0 {
		table.addRow()
		writeStops(table, client.StopList{Stops: status.Stops})
	}
	table.addScopes("REGION", status.Regions)
	if len(status.Orders) > 0 {
		table.addRow()
		writeOrders(table, client.OrderList{Orders: status.Orders})
	}
}

func (t table) addSiteCounts(totals client.Totals) {
	t.addField("Sites", "%v: %v reachable, %v leased, %v expired, %v with a pending reserve",
		totals.SiteCount, totals.ReachableCount, totals.LeasedCount, totals.ExpiredCount, totals.PendingCount)
}

func (t table) addReadings(totals client.Totals) {
	t.addField("Charge", "%v of %v", formatTotalCharge(totals), totals.Capacity)
	t.addField("Power", "%v of %v rated", formatSum(totals.Power, totals.Coverage.ReportingCount), totals.RatedPower)
	t.addRow("Readings", formatReadings(totals))
}

func (t table) addScopes(heading string, scopes []client.Region) {
	t.addRow()
	t.addRow(heading, "ENFORCED", "LEASED", "CHARGE", "POWER", "READINGS")
	for _, scope := range scopes {
		t.addRow(scope.Name, scope.EnforcedReserve, scope.LeasedReserve, formatTotalCharge(scope.Totals),
			formatSum(scope.Power, scope.Coverage.ReportingCount), formatReadings(scope.Totals))
	}
}

func formatTotalCharge(totals client.Totals) string {
	return formatSum(totals.Charge, totals.ReachableCount-totals.UnknownChargeCount)
}

func formatReadings(totals client.Totals) string {
	text := formatValue(totals.Coverage)
	if last := totals.LastContact; last != nil {
		text += fmt.Sprintf(
			", last contact %s (age %s)",
			formatValue(last.Timestamp),
			formatStaleness(last.StalenessMS),
		)
	}
	if totals.UnknownChargeCount > 0 {
		text += fmt.Sprintf(", %d with an unknown charge", totals.UnknownChargeCount)
	}
	return text
}

func newClusterStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Show the leader and the voters", Args: cobra.NoArgs}
	return bindQuery(
		command,
		writeClusterStatus,
		func(ctx context.Context, api *client.Client, _ []string) (client.ClusterStatus, error) {
			status, err := api.GetClusterStatus(ctx)
			if err != nil || status.NodeID == status.LeaderID {
				return status, err
			}
			// Only the leader knows the voters' progress, and the first response has directed the client to it.
			return api.GetClusterStatus(ctx)
		},
	)
}

func writeClusterStatus(output io.Writer, status client.ClusterStatus) {
	table := newTable(output)
	defer table.Flush()
	table.addField("Reported by", "node %v at applied index %v", status.NodeID, status.AppliedIndex)
	table.addRow("Term", status.Term)
	table.addRow("Quorum", status.HasQuorum)
	if status.WaitingReason != "" {
		table.addField("Waiting", "%v", status.WaitingReason)
	}
	if message := describeOutdatedNode(fmt.Sprint("node ", status.NodeID), status.SupportedVersion); message != "" {
		table.addRow("Upgrade", message)
	}
	if len(status.RemovedNodeIDs) > 0 {
		table.addRow("Removed nodes", strings.Trim(fmt.Sprint(status.RemovedNodeIDs), "[]"))
	}
	table.addRow()
	table.addRow("NODE", "API", "ROLE", "ACTIVE", "SAVED INDEX")
	for _, member := range status.Members {
		role := "follower"
		if member.ID == status.LeaderID {
			role = "leader"
		}
		if member.State != client.MemberVoter {
			role += ", " + string(member.State)
		}
		if status.NodeID == status.LeaderID {
			table.addRow(member.ID, member.APIAddress, role, member.Active, member.MatchIndex)
		} else {
			table.addRow(member.ID, member.APIAddress, role, "unknown", "unknown")
		}
	}
}
