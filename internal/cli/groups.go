package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/importer/siteimport"
)

// noGroup is the argument that removes a site from its group.
const noGroup = "-"

// addPathFlags adds --scope for the path of a region or a group, and --region, which takes the same paths. Both refuse
// an empty value, which the API would read as the whole fleet.
func addPathFlags(command *cobra.Command, path *string, usage string) {
	addFlag(command, path, parseScopePath, "scope", usage)
	addFlag(command, path, func(text string) (string, error) {
		if text == "" {
			return "", errors.New("the region is empty; omit the flag for the whole fleet")
		}
		return text, nil
	}, "region", "like --scope, for a `region`")
	command.MarkFlagsMutuallyExclusive("scope", "region")
}

// parseScopePath returns "" for the scope "fleet".
func parseScopePath(text string) (string, error) {
	if text == "" {
		return "", errors.New("the scope is empty; omit the flag for the whole fleet")
	}
	scope, err := scopetree.Parse(text)
	if scope.SiteID != "" {
		err = fmt.Errorf("the scope %q is one site, expected a region or a group such as north/node-11", text)
	}
	return scope.Path, err
}

func newGroupsCommand() *cobra.Command {
	return newGroup("groups", "List groups, such as pricing nodes and feeders, and move sites between them",
		newListGroupsCommand(), newSetGroupCommand(), newImportGroupsCommand())
}

func newListGroupsCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List groups and their sizes", Args: cobra.NoArgs}
	var scope string
	addPathFlags(command, &scope, "only the groups in this region or `group`")
	listGroups := func(ctx context.Context, api *client.Client, _ []string) (client.GroupList, error) {
		return api.ListGroups(ctx, scope)
	}
	return bindQuery(command, writeGroups, listGroups)
}

func writeGroups(output io.Writer, list client.GroupList) {
	table := newTable(output)
	defer table.Flush()
	table.addRow("GROUP", "SITES", "CAPACITY", "RATED POWER", "LEAVING")
	for _, group := range list.Groups {
		table.addRow(group.Path, group.SiteCount, group.Capacity, group.RatedPower, group.LeavingCount)
	}
}

func newSetGroupCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "set GROUP SITE...", Short: "Move sites to a group, or with - out of any group; they stay in service",
		Args: cobra.MinimumNArgs(2), Example: "  zephra groups set north/node-11/feeder-17 clinic-7 clinic-8",
	}
	var freesSites bool
	addFreeSitesFlag(command, &freesSites)
	return bindChange(
		command,
		func(ctx context.Context, api *client.Client, arguments []string) (client.Change, error) {
			group, err := parseGroup(arguments[0])
			if err != nil {
				return client.Change{}, err
			}
			var sites []client.GroupAssignment
			for _, siteID := range arguments[1:] {
				sites = append(sites, client.GroupAssignment{SiteID: siteID, Group: group})
			}
			return api.SubmitGroupAssignments(ctx, client.GroupAssignmentsRequest{Sites: sites, FreesSites: freesSites})
		},
	)
}

// parseGroup returns "" for noGroup. It refuses an empty text, such as that of an unset variable.
func parseGroup(text string) (string, error) {
	switch text {
	case "":
		return "", fmt.Errorf("the group is empty, expected a path, or %s for no group", noGroup)
	case noGroup:
		return "", nil
	default:
		return text, nil
	}
}

func newImportGroupsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import FILE",
		Short: "Move the sites of a CSV file to their groups, all or none",
		Args:  cobra.ExactArgs(1),
		Long: "Move the sites of a CSV file to their groups, all or none. An empty group removes a site from its group.\n\n" +
			"  site_id,group\n  clinic-7,node-11/feeder-17",
	}
	var request client.GroupImportRequest
	addFreeSitesFlag(command, &request.FreesSites)
	submit := func(ctx context.Context, api *client.Client, paths []string) (_ client.Change, err error) {
		if request.CSV, err = readSiteFile(paths[0]); err != nil {
			return client.Change{}, err
		}
		return api.SubmitGroupImport(ctx, request)
	}
	return bindChange(command, submit)
}

func addFreeSitesFlag(command *cobra.Command, freesSites *bool) {
	command.Flags().BoolVar(freesSites, "free-sites", false, "permit the change to end a stop or a limit for sites")
}

// readSiteFile reads one byte more than the limit, for which the node refuses the file.
func readSiteFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, siteimport.MaxFileSize+1))
}

func writeScopeStatus(output io.Writer, status client.ScopeStatus) {
	table := newTable(output)
	defer table.Flush()
	scope := status.Scope
	table.addRow("Scope", scope.Name)
	table.addSiteCounts(scope.Totals)
	table.addField("Reserve", "%v enforced, %v leased", scope.EnforcedReserve, scope.LeasedReserve)
	table.addReadings(scope.Totals)
	if len(status.Children) > 0 {
		table.addScopes("GROUP", status.Children)
	}
	if len(status.Claims) > 0 {
		table.addRow()
		table.addRow("CLAIM", "SCOPE", "POWER", "END")
	}
	for _, claim := range status.Claims {
		table.addRow(nameClaim(&claim), cmp.Or(claim.Region, "(fleet)"), claim.Power, omitZero(claim.End))
	}
}

// formatGroup returns the site's group, and the one to which it has yet to move.
func formatGroup(site client.Site) string {
	if site.NextGroup == nil {
		return cmp.Or(site.Group, "none")
	}
	return fmt.Sprintf("%s, moving to %s", cmp.Or(site.Group, "none"), cmp.Or(*site.NextGroup, "none"))
}
