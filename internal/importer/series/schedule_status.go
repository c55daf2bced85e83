package series

import (
	"fmt"
	"math"
	"regexp"
	"strings"

	"zephra.example/zephra/internal/importer/table"
)

const (
	tradedStatuses = `accepted|awarded|cleared|executed|filled|matched|traded|sold`
	soldStatuses   = tradedStatuses + `|approved|confirmed|selected|active|valid`
	// unsoldStatuses are the words for a bid or a trade that is not to be delivered.
	unsoldStatuses = `reject(ed)?|cancel(l?ed)?|withdrawn|void(ed)?|deleted|expired|declined|denied|refused|revoked|` +
		`superseded|unsuccessful|(not |un)(` + tradedStatuses + `)|storniert|storno|abgelehnt|annul[eé]e?|` +
		`rejet[eé]e?|refus[eé]e?|(cancel|rechaz|anul)ad[oa]|(annull|rifiut)at[oa]|geannuleerd|afgewezen`
)

// These patterns match the result of splitWords.
var (
	statusNamePattern = regexp.MustCompile(
		`^((bid|offer|order|trade|deal|award|auction|clearing|schedule|row) ?)?(status|state|result|outcome|statut|estado)$`,
	)
	// unsoldCellPattern excludes a status within a comment, as in "Replaces a cancelled trade".
	unsoldCellPattern    = regexp.MustCompile(`^(\pL+\PL+)?(` + unsoldStatuses + `)$|^(` + unsoldStatuses + `)\PL`)
	negatedStatusPattern = regexp.MustCompile(`^(not |un|in)(` + soldStatuses + `)$`)
	soldCellPattern      = regexp.MustCompile(`^(fully )?(` + soldStatuses +
		`|ok|final|firm|done|booked|scheduled|nominated|committed|settled|completed?|won|idle|hold|standby)$`)
	soldFlagNamePattern   = regexp.MustCompile(`^(is )?(` + soldStatuses + `)( flag|\?| \(?y/n\)?)?$`)
	unsoldFlagNamePattern = regexp.MustCompile(`^(is )?(` + unsoldStatuses + `)( flag|\?| \(?y/n\)?)?$`)
	falseFlagPattern      = regexp.MustCompile(`^(0|-|f|false|n|no|nein|non)$`)
)

// checkStatuses refuses a file in which a row with a value may be a rejected bid or a cancelled trade. An unknown
// status is accepted only if no such row has another one.
func checkStatuses(data table.Table, valueColumn int, samples []sample) error {
	for column := range countColumns(data) {
		if column == valueColumn {
			continue
		}
		name, rows := data.Header.GetCell(column), listDistinctRows(data, column, samples)
		for _, row := range rows {
			if mayBeUnsold(splitWords(name), splitWords(row.GetCell(column)), len(rows) > 1) {
				return fmt.Errorf("line %d: %.60q in column %d, %.60q, may mean that the row is not sold; remove the "+
					"row, or else the column", row.Line, row.GetCell(column), column+1, name)
			}
		}
	}
	return nil
}

// listDistinctRows returns, for each nonempty text in column, the first row that has it and a value.
func listDistinctRows(data table.Table, column int, samples []sample) (rows []table.Row) {
	isListed := map[string]bool{"": true}
	for index, row := range data.Rows {
		if label := strings.ToLower(row.GetCell(column)); !isListed[label] && !math.IsNaN(samples[index].value) {
			rows, isListed[label] = append(rows, row), true
		}
	}
	return rows
}

func mayBeUnsold(name, label string, hasSeveralLabels bool) bool {
	switch {
	case unsoldCellPattern.MatchString(label):
		return true
	case soldFlagNamePattern.MatchString(name):
		return falseFlagPattern.MatchString(label)
	case unsoldFlagNamePattern.MatchString(name):
		return !falseFlagPattern.MatchString(label)
	}
	return statusNamePattern.MatchString(name) && (hasSeveralLabels || negatedStatusPattern.MatchString(label)) &&
		!soldCellPattern.MatchString(label) && markConventions(label) != "S"
}
