// Package table reads delimited text as spreadsheets, meters and markets save it: with any common
// delimiter, a byte order mark, title rows, empty rows and padded cells.
package table

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// MaxSize is the largest input, in bytes.
	MaxSize = 256 << 20
	// MaxColumnCount bounds the cells of a row, because readers compare each column with the other columns and the rows.
	MaxColumnCount = 2_000
	// sampleRowCount is the number of leading rows that determine the delimiter and contain the header.
	sampleRowCount = 50
)

// syntaxReplacer converts line breaks, and the formula ="123" with which exports keep an identifier as text.
var syntaxReplacer = strings.NewReplacer("\r\n=\"", "\n\"", "\n=\"", "\n\"", "\r\n", "\n", "\r", "\n",
	`,="`, `,"`, `;="`, `;"`, "\t=\"", "\t\"")

// delimiterHintPattern matches the first line with which an export tells a spreadsheet its delimiter.
var delimiterHintPattern = regexp.MustCompile(`(?i)^"?sep=."?[,;\s]*$`)

// Row is a record with at least one non-empty cell. Cells have no surrounding white space.
type Row struct {
	Line  int // Line number in the input, from 1.
	Cells []string
}

// GetCell returns the cell in column, or "" if the row has no such column.
func (r Row) GetCell(column int) string {
	if column < 0 || column >= len(r.Cells) {
		return ""
	}
	return r.Cells[column]
}

// Table is a header and the rows below it.
type Table struct {
	Header Row // Without cells if the input has no header.
	Rows   []Row
	// Titles are the rows above the header.
	Titles []Row
	// Delimiter is a tab if no row has two cells.
	Delimiter rune
}

// Read parses input. The header is the first leading row that satisfies isHeader; rows above it are titles,
// and repetitions of it are dropped. If no row does, or isHeader is nil, Rows holds every row.
func Read(input io.Reader, isHeader func(Row) bool) (Table, error) {
	decoder := textunicode.BOMOverride(textunicode.UTF8.NewDecoder())
	data, err := io.ReadAll(io.LimitReader(transform.NewReader(input, decoder), MaxSize+1))
	if err != nil {
		return Table{}, err
	}
	if len(data) > MaxSize {
		return Table{}, fmt.Errorf("the file exceeds the limit of %d MiB", MaxSize>>20)
	}
	if slices.Contains(data, 0) {
		return Table{}, errors.New("the file is not UTF-8 text; save it as CSV UTF-8")
	}
	text := syntaxReplacer.Replace(string(data))
	if strings.HasPrefix(strings.TrimSpace(text), "<?xml") {
		return Table{}, errors.New("the file is XML; download or save it as CSV")
	}
	if line, _, _ := strings.Cut(text, "\n"); delimiterHintPattern.MatchString(line) {
		text = text[len(line):]
	}
	delimiter := detectDelimiter(text)
	rows, err := parseRows(text, delimiter, len(text))
	if err != nil {
		return Table{}, err
	}
	if len(rows) == 0 {
		return Table{}, errors.New("the file has no rows")
	}
	if index := slices.IndexFunc(rows, func(row Row) bool { return len(row.Cells) > MaxColumnCount }); index >= 0 {
		return Table{}, fmt.Errorf("line %d has %d columns, and the limit is %d",
			rows[index].Line, len(rows[index].Cells), MaxColumnCount)
	}
	table := Table{Rows: rows, Delimiter: delimiter}
	if isHeader != nil {
		if index := slices.IndexFunc(rows[:min(len(rows), sampleRowCount)], isHeader); index >= 0 {
			table.SetHeader(index)
		}
	}
	return table, nil
}

// SetHeader makes Rows[index] the header, makes the rows above it titles, and drops its repetitions.
func (t *Table) SetHeader(index int) {
	t.Titles, t.Header = t.Rows[:index], t.Rows[index]
	t.Rows = slices.DeleteFunc(t.Rows[index+1:], func(row Row) bool { return slices.Equal(row.Cells, t.Header.Cells) })
}

// FindColumn returns the column of the first of names that the row has, compared by NormalizeName, or -1.
func (r Row) FindColumn(names ...string) int {
	for _, name := range names {
		name = NormalizeName(name)
		column := slices.IndexFunc(r.Cells, func(cell string) bool { return NormalizeName(cell) == name })
		if column >= 0 && name != "" {
			return column
		}
	}
	return -1
}

// NormalizeName keeps the letters, in lower case, and the digits of a column name.
func NormalizeName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, name)
}

// detectDelimiter returns the delimiter that splits the most leading rows. The comma loses a tie,
// because it is also a decimal separator.
func detectDelimiter(text string) rune {
	best, bestCount := '\t', 0
	for _, delimiter := range "\t;|," {
		rows, _ := parseRows(text, delimiter, sampleRowCount) // Rows after a syntax error do not count.
		rows = slices.DeleteFunc(rows, func(row Row) bool { return len(row.Cells) < 2 })
		if len(rows) > bestCount {
			best, bestCount = delimiter, len(rows)
		}
	}
	return best
}

// parseRows returns at most rowLimit rows. With an error it returns the rows before it.
func parseRows(text string, delimiter rune, rowLimit int) ([]Row, error) {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = delimiter, -1, delimiter != '\t'
	var rows []Row
	for len(rows) < rowLimit {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return rows, err
		}
		for index, cell := range cells {
			cells[index] = strings.TrimSpace(cell)
		}
		for len(cells) > MaxColumnCount && cells[len(cells)-1] == "" { // A spreadsheet can export all of its columns.
			cells = cells[:len(cells)-1]
		}
		if slices.ContainsFunc(cells, func(cell string) bool { return cell != "" }) {
			line, _ := reader.FieldPos(0)
			rows = append(rows, Row{Line: line, Cells: cells})
		}
	}
	return rows, nil
}
