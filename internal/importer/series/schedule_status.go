package series

import (
	"fmt"
	"math"
	"regexp"
	"slices"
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
	falseFlagPattern      = regexp.MustCompile(`^(0([.,]0+)?|-|f|false|n|no|nein|none?)$`)
	// awardNamePattern matches the heading of values that hold only the accepted part of each bid.
	awardNamePattern = regexp.MustCompile(
		`^(` + tradedStatuses + `)( (volume|quantity|power|energy))?\W*([km]wh?\W*)?$`,
	)
	// otherContentPattern matches a column's name and a cell that is an amount or an Australian state, and no status.
	otherContentPattern = regexp.MustCompile(`^(result:-?\d+[.,]\d*[1-9]\d*|state:(nsw|vic|qld|tas)1?)$`)
	// amountOrStatePattern matches the other cells of such a column, which alone may be status codes.
	amountOrStatePattern = regexp.MustCompile(`^(-?[\d.,]+|(nsw|vic|qld|tas|sa)1?)$`)
)

// checkStatuses refuses a file in which a row with a nonzero value may be a rejected bid or a cancelled trade. An
// unknown status is accepted only if no row with a value has another one. meaning is what a valid row is, such as "sold".
func checkStatuses(data table.Table, valueColumn int, samples []sample, meaning string) error {
	isAward := awardNamePattern.MatchString(splitWords(data.Header.GetCell(valueColumn)))
	for column := range countColumns(data) {
		if column == valueColumn {
			continue
		}
		name := data.Header.GetCell(column)
		words := splitWords(name)
		rows := listDistinctRows(data, column, func(index int) bool { return !math.IsNaN(samples[index].value) })
		hasOtherContent := slices.ContainsFunc(rows, func(row table.Row) bool {
			return otherContentPattern.MatchString(words + ":" + splitWords(row.GetCell(column)))
		})
		for _, row := range listDistinctRows(data, column, func(index int) bool { return math.Abs(samples[index].value) > 0 }) {
			label := splitWords(row.GetCell(column))
			if isAward {
				label = strings.TrimPrefix(label, "partially ")
			}
			isOtherContent := hasOtherContent && amountOrStatePattern.MatchString(label)
			if !isOtherContent && mayBeUnsold(words, label, len(rows) > 1) {
				return fmt.Errorf("line %d: %.60q in column %d, %.60q, may mean that the row is not %s; remove the "+
					"row, or else the column", row.Line, row.GetCell(column), column+1, name, meaning)
			}
		}
	}
	return nil
}

// listDistinctRows returns, for each nonempty text in column, the first row that has it and whose index isSelected accepts.
func listDistinctRows(data table.Table, column int, isSelected func(index int) bool) (rows []table.Row) {
	isListed := map[string]bool{"": true}
	for index, row := range data.Rows {
		if label := strings.ToLower(row.GetCell(column)); !isListed[label] && isSelected(index) {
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
