package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/cli/export"
	"zephra.example/zephra/internal/platform/atomicfile"
)

const (
	maxExportPeriod  = 366 * 24 * time.Hour
	exportBufferSize = 1 << 20
)

// exportWriters is keyed by the extension of a file.
var exportWriters = map[string]func(io.Writer) export.Writer{
	".parquet": export.NewParquetWriter, ".csv": export.NewCSVWriter,
}

// readingExport holds the flags and the result of zephra export readings.
type readingExport struct {
	Path         string    `json:"output"`
	From         time.Time `json:"from"`
	To           time.Time `json:"to"`
	SiteCount    int       `json:"site_count"`
	ReadingCount int64     `json:"reading_count"`

	cursorPath, region string
	siteIDs            []string
}

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "readings",
		Short: "Write the stored readings of a period as Parquet or CSV",
		Args:  cobra.NoArgs,
		Example: "  zephra export readings --from 2027-07-14T00:00:00Z --to 2027-07-15T00:00:00Z --output day.parquet\n" +
			"  zephra export readings --from -168h --cursor cursor.json --output new.csv",
	}
	var job readingExport
	getPeriod := addPeriodFlags(command, 24*time.Hour)
	flags := command.Flags()
	flags.StringVar(&job.Path, "output", "", "new `file`, whose name ends in .parquet or .csv")
	flags.StringVar(
		&job.cursorPath,
		"cursor",
		"",
		"`file` that lists the exported readings, which a later export leaves out",
	)
	addPathFlags(command, &job.region, "only the present sites of this region or `group`")
	flags.StringSliceVar(&job.siteIDs, "sites", nil, "only the sites with these `IDs`")
	command.MarkFlagsMutuallyExclusive("scope", "region", "sites")
	requireFlags(command, "output")
	writeText := func(output io.Writer, done readingExport) {
		fmt.Fprintf(output, "Wrote %d readings of %d sites to %s.\n", done.ReadingCount, done.SiteCount, done.Path)
	}
	bindQuery(command, writeText, func(ctx context.Context, api *client.Client, _ []string) (readingExport, error) {
		if job.From, job.To = getPeriod(); job.To.IsZero() {
			job.To = time.Now()
		}
		err := job.run(ctx, api, command)
		return job, err
	})
	return newGroup("export", "Write data for other systems", command)
}

func (e *readingExport) validate() error {
	switch _, err := os.Lstat(e.Path); {
	case exportWriters[strings.ToLower(filepath.Ext(e.Path))] == nil:
		return fmt.Errorf("--output %s ends in neither .parquet nor .csv", e.Path)
	case err == nil:
		return fmt.Errorf("--output %s exists; name a new file", e.Path)
	case !errors.Is(err, fs.ErrNotExist):
		return err
	case filepath.Clean(e.cursorPath) == filepath.Clean(e.Path):
		return fmt.Errorf("--cursor and --output are both %s", e.Path)
	case !e.From.Before(e.To) || e.To.Sub(e.From) > maxExportPeriod:
		return fmt.Errorf(
			"--from is %v before --to, expected over 0s and at most %v",
			e.To.Sub(e.From),
			maxExportPeriod,
		)
	}
	return nil
}

// run saves the cursor after the file, so that an interruption can repeat readings but never skips one.
func (e *readingExport) run(ctx context.Context, api *client.Client, command *cobra.Command) (err error) {
	if err := e.validate(); err != nil {
		return err
	}
	cursor := export.NewCursor()
	if e.cursorPath != "" {
		if cursor, err = export.LoadCursor(e.cursorPath); err != nil {
			return err
		}
		if err := cursor.Save(e.cursorPath); err != nil { // A path that cannot be written fails before the download.
			return err
		}
	}
	siteIDs, err := e.listSites(ctx, api)
	if err != nil {
		return err
	}
	siteIDs = slices.Compact(slices.Sorted(slices.Values(siteIDs)))
	e.SiteCount = len(siteIDs)
	if err := e.writeFile(ctx, api, export.ListRequests(siteIDs, e.From, e.To, cursor), cursor, command); err != nil {
		return err
	}
	if e.cursorPath == "" {
		return nil
	}
	return cursor.Save(e.cursorPath)
}

func (e *readingExport) listSites(ctx context.Context, api *client.Client) (siteIDs []string, _ error) {
	if len(e.siteIDs) > 0 {
		return e.siteIDs, nil
	}
	for _, state := range []client.LeaseState{"", client.LeaseRetired} { // The default leaves out retired sites.
		page, err := api.ListAllSites(ctx, client.SiteQuery{Region: e.region, Lease: state})
		if err != nil {
			return nil, err
		}
		for _, site := range page.Sites {
			siteIDs = append(siteIDs, site.ID)
		}
	}
	if len(siteIDs) == 0 && e.region != "" {
		return nil, fmt.Errorf("the scope %q has no site", e.region)
	}
	return siteIDs, nil
}

func (e *readingExport) writeFile(ctx context.Context, api *client.Client, requests []client.ReadingExportRequest,
	cursor *export.Cursor, command *cobra.Command,
) error {
	file, err := renameio.TempFile(filepath.Dir(e.Path), e.Path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	buffer := bufio.NewWriterSize(file, exportBufferSize)
	writer := exportWriters[strings.ToLower(filepath.Ext(e.Path))](buffer)
	bar := newProgressBar(command, len(requests), "Exporting")
	err = export.VisitRows(ctx, api, requests, func(rows []client.ExportedReading) error {
		cursor.AddRows(rows)
		e.ReadingCount += int64(len(rows))
		_ = bar.Add(1)
		_, err := writer.Write(rows)
		return err
	})
	if err := errors.Join(err, writer.Close(), buffer.Flush()); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return atomicfile.SyncPath(filepath.Dir(e.Path))
}
