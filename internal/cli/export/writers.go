package export

import (
	"encoding/csv"
	"io"
	"strconv"
	"time"

	"github.com/parquet-go/parquet-go"

	"zephra.example/zephra/client"
)

// rowGroupLength bounds the rows that a Parquet writer buffers.
const rowGroupLength = 1 << 20

// Writer writes a file of readings. Close completes the file, and leaves its output open.
type Writer interface {
	Write(rows []client.ExportedReading) (rowCount int, err error)
	Close() error
}

// NewParquetWriter returns a Writer of Parquet with zstd compression.
func NewParquetWriter(output io.Writer) Writer {
	return parquet.NewGenericWriter[client.ExportedReading](
		output, parquet.Compression(&parquet.Zstd), parquet.MaxRowsPerRowGroup(rowGroupLength))
}

// NewCSVWriter returns a Writer of CSV, with the columns of the Parquet file.
func NewCSVWriter(output io.Writer) Writer {
	var header []string
	for _, field := range parquet.SchemaOf(client.ExportedReading{}).Fields() {
		header = append(header, field.Name())
	}
	writer := csv.NewWriter(output)
	_ = writer.Write(header) // The error persists until Close.
	return csvWriter{writer}
}

type csvWriter struct{ writer *csv.Writer }

// FormatTime returns a time of a CSV file.
func FormatTime(at time.Time) string { return at.UTC().Format("2006-01-02T15:04:05.000Z") }

// formatMeterEpoch returns text that is no number, because successive epochs can be equal as 64-bit floats.
func formatMeterEpoch(epoch uint64) string { return "e" + strconv.FormatUint(epoch, 10) }

// Write quotes no formula, because neither a site ID nor a flag can start like one.
func (w csvWriter) Write(rows []client.ExportedReading) (int, error) {
	for index := range rows {
		row := &rows[index]
		if err := w.writer.Write([]string{
			row.SiteID, FormatTime(time.UnixMilli(row.UnixMilli)), FormatTime(time.UnixMilli(row.SiteUnixMilli)),
			strconv.FormatUint(row.BootID, 10), strconv.FormatUint(row.Sequence, 10), strconv.FormatInt(row.Charge, 10),
			strconv.FormatInt(row.Power, 10), strconv.FormatInt(row.Load, 10), formatMeterEpoch(row.MeterEpoch),
			strconv.FormatInt(row.Charged, 10), strconv.FormatInt(row.Discharged, 10), row.Flags,
		}); err != nil {
			return index, err
		}
	}
	return len(rows), nil
}

func (w csvWriter) Close() error {
	w.writer.Flush()
	return w.writer.Error()
}
