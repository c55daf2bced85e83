package node_test

import (
	"archive/zip"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/replication/consensus"
	"zephra.example/zephra/internal/site/spool"
)

var archivePath = flag.String("archive", "", "file to which TestWriteReleaseArchive writes this version's data")

const (
	manifestName = "manifest.json"
	backupName   = "backup.zip"
	// archiveToken is the secret of an API token that each archive's control log holds.
	archiveToken = "archive-token"
)

// manifest describes the data in an archive, according to the version that wrote it.
type manifest struct {
	Exchanges []exchange
	// Spooled holds the readings that only the site has.
	Spooled []wire.Reading
}

type exchange struct {
	Request  request
	Response json.RawMessage
}

// volatileFields depend on the time of the request, or on the entries of the new leader.
var volatileFields = []string{
	"staleness_ms", "GET /v1/fleet.time", "GET /v1/fleet.version", "GET /v1/sites.sites[0].version",
	"GET /v1/sites.sites[0].setpoint_w", "POST /v1/orders.estimate", "POST /v1/orders.warnings",
	"GET /v1/standby-calls.time", "metered_until", "PUT /v1/limits/feeder.limit.time", "POST /v1/stops.stop.time",
}

// accruingPath matches the uncertainty of the time since a site's newest reading.
var accruingPath = regexp.MustCompile(`^GET /v1/earnings\?.*\.uncertainty_wh$`)

// explanationPath matches sentences about present contact with the sites. They are not stored, and may be reworded.
var explanationPath = regexp.MustCompile(`\.split_reason$|\.delivery\.reasons\[`)

// liveSumPath matches sums over the sites in contact. They are not stored. Without such a site, they were 0 and are
// null.
var liveSumPath = regexp.MustCompile(
	`^GET /v1/fleet\.(regions\[\d+\]\.)?(charge_wh|power_w|tradable_wh)$|\.delivery\.delivered_w$`,
)

var auditRecordsPath = regexp.MustCompile(`^GET /v1/audit\?.*\.records$`)

// dropLaterRecords removes the audit records of log entries after that of newest. The control state held them when the
// response was saved, and a node moves them to the audit log at any time after its start.
func dropLaterRecords(records []any, newest any) []any {
	getIndex := func(record any) float64 {
		version, _ := record.(map[string]any)["version"].(map[string]any)
		index, _ := version["index"].(float64)
		return index
	}
	return slices.DeleteFunc(records, func(record any) bool { return getIndex(record) > getIndex(newest) })
}

// assertJSONSubset compares decoded JSON values. actual may have additional fields.
func assertJSONSubset(t *testing.T, path string, expected, actual any) {
	if explanationPath.MatchString(path) {
		assert.NotEmpty(t, actual, path)
		return
	}
	if accruingPath.MatchString(path) {
		assert.GreaterOrEqual(t, actual, expected, path)
		return
	}
	if expected == 0.0 && liveSumPath.MatchString(path) {
		expected = nil
	}
	switch expected := expected.(type) {
	case map[string]any:
		require.IsType(t, expected, actual, path)
		if expected["split"] == true && expected["callable_wh"] != nil { // It is not stored, and ignored a split.
			expected["callable_wh"] = 0.0
		}
		if expected["name"] == "leader_outage" { // It is raised at the start, and lasts from the archive's newest entry.
			delete(expected, "end")
			delete(expected, "message")
		}
		if expected["name"] == "stop_in_force" &&
			expected["end"] == nil { // The start revises it for the last resumption.
			delete(expected, "revisions")
		}
		for name, value := range expected {
			if !slices.Contains(volatileFields, name) && !slices.Contains(volatileFields, path+"."+name) {
				assertJSONSubset(t, path+"."+name, value, actual.(map[string]any)[name])
			}
		}
	case []any:
		if auditRecordsPath.MatchString(path) {
			actual = dropLaterRecords(actual.([]any), expected[0])
		}
		require.Len(t, actual, len(expected), path)
		for index, value := range expected {
			assertJSONSubset(t, fmt.Sprintf("%s[%d]", path, index), value, actual.([]any)[index])
		}
	case float64:
		assert.InDelta(t, expected, actual, 1e-6, path) // Bills are sums of floating-point values.
	default:
		assert.Equal(t, expected, actual, path)
	}
}

func TestDataOfEachReleaseOpensUnchanged(t *testing.T) {
	runForEachArchiveWith(t, manifestName, func(f *fixture, expected manifest) {
		f.startCenter()
		quarantined, err := filepath.Glob(filepath.Join(f.node.DataDirectory, "*", "*.corrupt-*"))
		require.NoError(f.t, err)
		require.Empty(f.t, quarantined) // A replay of the log would hide an unreadable checkpoint.
		f.assertResponses(expected.Exchanges)
		f.startSite()
		f.waitUntil(func(t *assert.CollectT) { requireSpoolAndBatteryState(t, expected.Spooled, f.listReadings(t)) })
	})
}

// runForEachArchiveWith runs a subtest on each release archive that has the named file. There must be one.
func runForEachArchiveWith(t *testing.T, name string, test func(*fixture, manifest)) {
	paths, err := filepath.Glob("testdata/*.zip")
	require.NoError(t, err)
	paths = slices.DeleteFunc(paths, func(path string) bool {
		archive, err := zip.OpenReader(path)
		require.NoError(t, err)
		defer archive.Close()
		_, err = fs.Stat(archive, name)
		return err != nil
	})
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			f := newFixture(t)
			test(f, f.extractArchive(path))
		})
	}
}

// assertResponses repeats saved requests, and expects every field of their saved responses.
func (f *fixture) assertResponses(exchanges []exchange) {
	for _, saved := range exchanges {
		var expected, actual any
		require.NoError(f.t, json.Unmarshal(saved.Response, &expected))
		require.NoError(f.t, json.Unmarshal(f.sendRequest(f.t, saved.Request), &actual))
		if saved.Request.Operation == "GET /v1/standby-calls" {
			f.applyLaterMetering(expected, actual)
		}
		assertJSONSubset(f.t, saved.Request.Operation, expected, actual)
	}
}

// applyLaterMetering expects the settled energy of each call that the leader has metered since the archive, as it does
// within seconds of its start if the call is under a week old.
func (f *fixture) applyLaterMetering(expected, actual any) {
	listCalls := func(response any) []any { return response.(map[string]any)["calls"].([]any) }
	require.Len(f.t, listCalls(actual), len(listCalls(expected)))
	for index, element := range listCalls(expected) {
		call := element.(map[string]any)
		if call["metered"] == nil && listCalls(actual)[index].(map[string]any)["metered"] == true {
			var report client.SettlementReport
			query := request{Operation: fmt.Sprint("GET /v1/settlement?trade=call-", call["id"])}
			require.NoError(f.t, json.Unmarshal(f.sendRequest(f.t, query), &report))
			call["delivered_wh"] = float64(report.Rows[0].Metered)
		}
	}
}

func (f *fixture) extractArchive(path string) (contents manifest) {
	archive, err := zip.OpenReader(path)
	require.NoError(f.t, err)
	defer archive.Close()
	data, err := fs.ReadFile(archive, manifestName)
	require.NoError(f.t, errors.Join(err, json.Unmarshal(data, &contents), os.CopyFS(f.dataDirectory, archive)))
	f.token = archiveToken
	if _, err := fs.Stat(archive, "node.yaml"); err == nil {
		// An archive holds no certificate.
		require.NoError(f.t, os.Link(f.node.CAFile, config.GetCAFile(f.dataDirectory)))
		archived, err := config.LoadNode(filepath.Join(f.dataDirectory, "node.yaml"))
		require.NoError(f.t, err)
		f.node.ClusterID = archived.ClusterID
	}
	return contents
}

// requireSpoolAndBatteryState requires every reading of the archived boot once, and a new boot that continues its
// meter.
func requireSpoolAndBatteryState(t require.TestingT, spooled []wire.Reading, stored []client.Reading) {
	last := spooled[len(spooled)-1]
	var archived, later []client.Reading
	for _, reading := range stored {
		if reading.BootID == uint64(last.BootID) {
			archived = append(archived, reading)
		} else {
			later = append(later, reading)
		}
	}
	require.Len(t, archived, int(last.Sequence))
	for _, expected := range spooled {
		actual := archived[expected.Sequence-1]
		require.Equal(
			t,
			[]any{
				expected.Sequence,
				expected.SiteUnixMilli,
				expected.Charge,
				expected.Power,
				expected.MeterEpoch,
				expected.Discharged,
			},
			[]any{
				actual.Sequence,
				actual.SiteTimestamp.UnixMilli(),
				actual.Charge,
				actual.Power,
				actual.MeterEpoch,
				actual.Discharged,
			},
		)
	}
	require.NotEmpty(t, later)
	require.Positive(t, last.Discharged)
	require.GreaterOrEqual(t, later[0].Discharged, last.Discharged)
}

// TestWriteReleaseArchive takes 13 minutes, so that both logs have a checkpoint and entries after it.
func TestWriteReleaseArchive(t *testing.T) {
	if *archivePath == "" {
		t.Skip("-archive is not set")
	}
	f, startedAt := newFixture(t), time.Now().UTC()
	for _, name := range []string{config.ControlDirectory, config.TelemetryDirectory} {
		require.NoError(t, consensus.Format(filepath.Join(f.node.DataDirectory, name), f.node.ListVoters()))
	}
	tariff, err := os.ReadFile("../../../examples/tariff.json")
	require.NoError(t, err)
	from := startedAt.Truncate(time.Hour).Format(time.RFC3339)
	var requests []request
	saveChange := func(operation, body string) {
		requests = append(requests, request{operation, fmt.Sprint("key-", len(requests)), body})
		f.sendRequest(t, requests[len(requests)-1])
	}
	stopCenter := f.startCenter()
	f.sendRequest(
		t,
		request{
			Operation: "POST /v1/tokens",
			Body:      `{"name":"archive","role":"operator","sha256":"` + auth.HashSecret(archiveToken) + `"}`,
		},
	)
	f.token = archiveToken
	f.sendRequest(t, request{Operation: "DELETE /v1/tokens/operator"})
	for _, id := range []string{"clinic", "school", "depot"} {
		saveChange(
			"POST /v1/sites",
			`{"sites":[{"id":"`+id+`","region":"north","capacity_wh":600000,"rated_power_w":200000,"maker_minimum_wh":30000,"client_reserve_wh":90000}]}`,
		)
	}
	stopSite := f.startSite()
	saveChange("POST /v1/group-assignments", `{"sites":[{"site_id":"clinic","group":"north/feeder"}]}`)
	saveChange("DELETE /v1/sites/depot", "")
	saveChange("DELETE /v1/sites/school/certificate", "")
	saveChange("PUT /v1/tariffs/office", string(tariff))
	saveChange("PATCH /v1/terms", `{"region":"north","tariff":"office","time_zone":"UTC","import_limit_w":800000}`)
	const awardDelay = 30 * time.Second // The call has ended by then.
	for index, pause := range []time.Duration{630 * time.Second, 55 * time.Second} {
		saveChange(
			"PATCH /v1/settings",
			fmt.Sprintf(`{"commitment_wh":%d,"contingency":{"mode":"fixed","energy_wh":5000}}`, 100_000+index),
		)
		saveChange(
			"POST /v1/client-reserves",
			fmt.Sprintf(`{"reserves":[{"site_id":"clinic","client_reserve_wh":%d}]}`, 120_000-index),
		)
		saveChange("POST /v1/rebalance", fmt.Sprintf(`{"weights":[{"site_id":"clinic","weight":%d}]}`, 2+index))
		saveChange(
			"PATCH /v1/prices/north",
			fmt.Sprintf(`{"start":%q,"interval_minutes":60,"prices_per_mwh":[41.5,%d]}`, from, 50+index),
		)
		saveChange("POST /v1/orders", fmt.Sprintf(`{"power_w":%d}`, 100_000+index))
		saveChange(
			"POST /v1/orders",
			`{"power_w":-50000,"region":"north","start":"2199-01-01T00:00:00Z","duration_ms":60000}`,
		)
		formatTime := func(delay time.Duration) string { return time.Now().Add(delay).UTC().Format(time.RFC3339) }
		time.Sleep(10 * time.Second) // Only a site with a lease can be sold.
		saveChange("POST /v1/schedules", fmt.Sprintf(
			`{"reference":"sale-%d","price_per_mwh":80,"offline_duration_ms":60000,"intervals":[{"start":%q,"end":%q,"power_w":30000}]}`,
			index,
			formatTime(5*time.Second),
			formatTime(15*time.Second),
		))
		f.sendRequest(t, request{Operation: "POST /v1/signals", Body: `{"power_w":5000}`}) // It has no saved result.
		saveChange("POST /v1/standby-calls", fmt.Sprintf(
			`{"power_w":20000,"start":%q,"duration_ms":10000,"price_per_mwh":300}`, formatTime(16*time.Second)))
		saveChange("POST /v1/reserve-raises", fmt.Sprintf(
			`{"region":"north","reserve_percent":25,"ready_by":%q,"until":%q}`,
			formatTime(0),
			formatTime(10*time.Second),
		))
		time.Sleep(awardDelay)
		saveChange("PUT /v1/limits/feeder", fmt.Sprintf(
			`{"scope":"north/feeder","discharge_w":%d,"charge_w":180000}`, 190_000+index))
		saveChange("POST /v1/awards", fmt.Sprintf(
			`{"name":"award-%c","duration_ms":60000,"intervals":[{"start":%q,"end":%q,"up_w":20000,"price_per_mwh":9}]}`,
			'a'+index,
			formatTime(2*time.Second),
			formatTime(12*time.Second),
		))
		saveChange("POST /v1/stops", fmt.Sprintf(`{"scope":"site:school","reason":"inspection %d"}`, index))
		time.Sleep(pause - awardDelay)
	}
	saveChange("DELETE /v1/stops/1", "")
	lastMonth := startedAt.AddDate(0, 0, -startedAt.Day()-1).Format("2006-01")
	saveChange("POST /v1/closed-months", `{"month":"`+lastMonth+`","allow_incomplete":true}`)
	stopCenter()
	time.Sleep(40 * time.Second) // The site's stated timetable ends, so that no response depends on the time.
	stopSite()
	require.FileExists(t, filepath.Join(f.node.DataDirectory, config.ControlDirectory, "checkpoint"))

	// The archive holds the data from before the restart that answers the requests.
	archiveDirectory, stoppedAt := t.TempDir(), time.Now().UTC()
	require.NoError(t, os.CopyFS(archiveDirectory, os.DirFS(f.dataDirectory)))
	period := "?from=" + from + "&to=" + stoppedAt.Format(time.RFC3339)
	for _, path := range []string{
		"fleet", "sites", "sites/depot", "sites/clinic/terms", "orders?ended_count=10", "tokens", "tariffs", "prices/north" + period, "audit" + period,
		"sites/clinic/readings", "sites/clinic/energy" + period, "fleet/energy" + period, "earnings?month=" + startedAt.Format("2006-01"),
		"schedules?ended_count=10", "standby-calls", "closed-months", "settlement?month=" + lastMonth,
		"settlement" + period + "&trade=order-1", "settlement" + period + "&trade=signal",
		"settlement" + period + "&trade=schedule-2", "settlement" + period + "&trade=call-2", "alarm-history" + period,
		"stops", "limits", "groups", "awards?ended_count=10", "awards/award-a",
		"standby-report?interval_minutes=1&from=" + from + "&to=" + stoppedAt.Truncate(time.Minute).Format(time.RFC3339),
	} {
		requests = append(requests, request{Operation: "GET /v1/" + path})
	}
	data, err := json.Marshal(f.recordManifest(requests))
	require.NoError(t, errors.Join(err, os.WriteFile(filepath.Join(archiveDirectory, manifestName), data, 0o600)))
	backupData := f.sendRequest(t, request{Operation: "POST /v1/cluster/backup"})
	require.NoError(t, os.WriteFile(filepath.Join(archiveDirectory, backupName), backupData, 0o600))
	for _, path := range f.configurationFiles {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(archiveDirectory, filepath.Base(path)), data, 0o600))
	}
	file, err := os.Create(*archivePath)
	require.NoError(t, err)
	archive := zip.NewWriter(file)
	require.NoError(t, errors.Join(archive.AddFS(os.DirFS(archiveDirectory)), archive.Close(), file.Close()))
}

// recordManifest starts the center and sends it requests. A repeated change returns its saved result.
func (f *fixture) recordManifest(requests []request) (contents manifest) {
	f.startCenter()
	for _, r := range requests {
		contents.Exchanges = append(contents.Exchanges, exchange{r, f.sendRequest(f.t, r)})
	}
	const maxReadingCount = 1000
	readings, err := spool.Open(filepath.Join(f.site.Sites[0].DataDirectory, "spool"), maxReadingCount)
	require.NoError(f.t, err)
	spooled, err := readings.LoadBacklog(nil, maxReadingCount)
	require.NoError(f.t, err)
	storedCount := uint64(len(f.listReadings(f.t)))
	contents.Spooled = slices.DeleteFunc(
		spooled,
		func(reading wire.Reading) bool { return reading.Sequence <= storedCount },
	)
	require.NotEmpty(f.t, contents.Spooled)
	return contents
}
