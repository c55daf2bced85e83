package siteimport

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/importer/table"
)

// ParseGroupFile parses a list of existing sites and their groups. Its Sites have only an ID and a Group.
func ParseGroupFile(data []byte) (*File, error) {
	f, err := readFile(data, func(row table.Row) bool {
		return len(fields[fieldID].findColumns(row)) > 0 && len(fields[fieldGroup].findColumns(row)) > 0
	})
	if err != nil {
		return nil, err
	}
	if f.table.Header.Cells == nil {
		return nil, errors.New("the file has no header row such as site_id,group")
	}
	if err := f.locateColumns(func(index int) bool { return index == fieldID || index == fieldGroup }, 0); err != nil {
		return nil, err
	}
	for _, title := range f.table.Titles {
		if namePattern.MatchString(title.GetCell(f.columns[fieldID].index)) &&
			scopetree.ValidatePath(title.GetCell(f.columns[fieldGroup].index)) == nil {
			return nil, f.newTitleError(title)
		}
	}
	return f, f.parseRows(func(row table.Row) client.SiteSpec {
		return client.SiteSpec{ID: f.readName(row, fieldID), Group: row.GetCell(f.columns[fieldGroup].index)}
	})
}

// ListGroupUpdates returns one update for each row. It also fails if state lacks a site, or if a path is invalid.
func (f *File) ListGroupUpdates(state *fleet.State) ([]fleet.GroupUpdate, error) {
	updates, spellings := make([]fleet.GroupUpdate, len(f.Sites)), NewGroupSpellings(state)
	for index, site := range f.Sites {
		updates[index] = fleet.GroupUpdate{Site: site.ID, Group: site.Group}
		row := f.table.Rows[index]
		if saved, exists := state.FindSite(site.ID); !exists || state.Ledger.Rows[saved].State == escrow.Retired {
			f.addFailure(row, f.columns[fieldID], "site %q does not exist or was retired", site.ID)
		} else if err := spellings.AddGroup(site.Group, state.Regions[state.Ledger.Rows[saved].Region], state.Regions); err != nil {
			f.addFailure(row, f.columns[fieldGroup], "%v", err)
		}
	}
	return updates, f.joinFailures()
}

// GroupSpellings finds the groups whose paths have the same result of NormalizeRegion.
type GroupSpellings struct {
	state *fleet.State
	paths map[string]string
}

// NewGroupSpellings knows the groups of state, which must not change while it is used.
func NewGroupSpellings(state *fleet.State) GroupSpellings {
	spellings := GroupSpellings{state, map[string]string{}}
	for _, group := range state.Groups {
		spellings.paths[NormalizeRegion(group.Path)] = group.Path
	}
	return spellings
}

// AddGroup fails for an invalid path, and for a new group that is another spelling of a known one or of a region.
func (s GroupSpellings) AddGroup(group, region string, regions []string) error {
	path, refusal := fleet.ResolveGroupPath(group, region, regions)
	if refusal != nil {
		return errors.New(refusal.Reason)
	}
	for ; path != region; path = path[:strings.LastIndex(path, "/")] {
		if _, refusal := s.state.FindScope(path); refusal == nil {
			break
		}
		key := NormalizeRegion(path)
		isMisspelled := func(other string) bool { return key == NormalizeRegion(region+"/"+other) }
		if index := slices.IndexFunc(regions, isMisspelled); index >= 0 && path != region+"/"+regions[index] {
			return fmt.Errorf("group %q starts with another spelling of region %q", group, regions[index])
		}
		if similar, exists := s.paths[key]; exists && similar != path {
			return fmt.Errorf("group %q differs from group %q only in case or trailing punctuation", path, similar)
		}
		s.paths[key] = path
	}
	return nil
}
