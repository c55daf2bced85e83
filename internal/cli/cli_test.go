package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
)

// startCluster starts API servers and selects them through the environment.
func startCluster(t *testing.T) *apitest.Cluster {
	cluster, directory := apitest.StartCluster(t), t.TempDir()
	profilePath := filepath.Join(directory, "operator.yaml")
	profile := fmt.Appendf(
		nil,
		"{version: 1, endpoints: [%q], ca_file: ca.pem, token: %s}",
		cluster.Profile.Endpoints[1],
		cluster.Profile.Token,
	)
	err := errors.Join(
		os.WriteFile(profilePath, profile, 0o600),
		os.WriteFile(filepath.Join(directory, "ca.pem"), cluster.Profile.CACertificate, 0o600),
	)
	if err != nil {
		t.Fatal(err)
	}
	t.Setenv(ProfileVariable, profilePath)
	return cluster
}

func runCommand(t *testing.T, line string) (string, error) {
	var output strings.Builder
	root := &cobra.Command{Use: "zephra", SilenceErrors: true, SilenceUsage: true}
	root.AddCommand(NewCommands()...)
	root.SetArgs(strings.Fields(line))
	root.SetOut(&output)
	err := root.ExecuteContext(t.Context())
	t.Logf("$ zephra %s\n%s", line, &output)
	return output.String(), err
}

func assertOutput(t *testing.T, line, pattern string) {
	t.Helper()
	if output, err := runCommand(t, line); err != nil || !regexp.MustCompile("(?s)"+pattern).MatchString(output) {
		t.Errorf("zephra %s: expected output that matches %q, actual %q (%v)", line, pattern, output, err)
	}
}

func assertError(t *testing.T, line, expected string) {
	t.Helper()
	if _, err := runCommand(t, line); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("zephra %s: expected an error that contains %q, actual %v", line, expected, err)
	}
}

func TestOperatorWorkflow(t *testing.T) {
	cluster := startCluster(t)
	for _, siteID := range []string{"clinic", "hotel"} {
		assertOutput(
			t,
			"sites add "+siteID+" --region north --capacity 0.6MWh --power 200kW --maker-minimum 5% --client-reserve 100kWh --wait 0s",
			`State +saved`,
		)
	}
	assertOutput(t, "sites retire hotel --wait 1m", `State +enforced`)
	assertError(t, "reserve set clinic hotel 110kWh --wait 0s", "refused for 1 of the sites")
	assertOutput(t, "reserve set --region north 50% --idempotency-key raise --wait 0s", `State +saved`)
	cluster.ReportSite(0, 250_000, 0)
	assertOutput(t, "changes show raise", `State +pending`)
	assertOutput(t, "commitment set 100kWh --wait 0s", `State +saved`)
	assertError(t, "commitment set 600MWh", "refused: capacity")
	assertOutput(
		t,
		"settings set --contingency 50kWh --reserve-accounting overlapping --split-fleet 5% --wait 0s",
		`State +saved`,
	)
	assertOutput(t, "settings show", `100.0 kWh.*overlapping.*50.0 kWh.*3%.*5% of the fleet`)
	assertOutput(t, "rebalance clinic=2.5 --wait 0s", `State +saved`)
	for range 2 {
		assertOutput(
			t,
			"orders place --power -1MW --region north --for 10m --idempotency-key trade --wait 0s",
			`Order +1\n`,
		)
	}
	cluster.ReportSite(0, 250_000, 0)
	cluster.AdvanceTime(time.Second)
	freshness := `2027-07-14T16:00:00.000Z[^\n]*1.001s`
	assertOutput(t, "orders show 1", `north +active.*10m0s +-1.000 MW +0 W.*`+freshness+`.*Order 1 differs: ratings`)
	assertOutput(t, "status", `Commitment +100.0 kWh, pending.*NOT MET.*`+freshness+`.*north.*`+freshness)
	assertOutput(t, "sites list --search CLI", `clinic +north +live +300.0 kWh +pending.*250.0 kWh.*`+freshness+
		` +41.7% +-50.0 kWh +unknown +unknown +pending_floor\n1 of 1`)
	assertOutput(t, "sites show clinic", `Maker minimum +30.0 kWh.*weight 2.5.*`+freshness)
	assertOutput(t, "sites history clinic --to 2027-07-14T09:00:00-07:00", `15:59:00.000Z +1m\S+ +321.0 kWh`)
	assertOutput(t, "energy clinic --to 2027-07-14T16:00:00Z", `15:55:00.000Z +1.5 kWh +2.5 kWh\nLifetime.*oldest`)
	assertOutput(
		t,
		"energy clinic --to 2027-07-14T16:00:00Z --csv",
		`gap_discharged_wh\n\S+15:55:00.000Z,1500,2500,0,0\n$`,
	)
	assertOutput(t, "energy --to 2027-07-14T16:00:00Z --json", `"charged_wh": 1500.*"staleness_ms": 6\d{4},`)
	assertOutput(t, "orders cancel 1 --wait 0s", `State +saved`)
	assertOutput(t, "orders list", `1 +north +cancelled`)
	assertOutput(t, "cluster status", `1 +127.0.0.1:\d+ +leader`)

	cluster.AdvanceTime(time.Minute)
	assertOutput(t, "status", `SPLIT +1 of 1 sites`)
	output, err := runCommand(t, "reserve set clinic 0% --json")
	var refusal client.Error
	if json.Unmarshal([]byte(output), &refusal) != nil || err == nil || refusal.Code != client.CodeSplit {
		t.Errorf("expected an error and a JSON refusal with code split, actual %q (%v)", output, err)
	}
}

func TestInvalidArguments(t *testing.T) {
	startCluster(t)
	for line, expected := range map[string]string{
		"orders place":                       `"power" not set`,
		"orders place --power 5":             "unit W, kW, MW or GW",
		"orders place --power 5MW --for 0s":  "at least 1ms",
		"orders place --power 5MW --region=": "is empty",
		"reserve raise 80% --region=":        "is empty",
		"orders cancel newest":               "not a positive integer",
		"orders cancle 1":                    "unknown command",
		"reserve set 30%":                    "expected either",
		"reserve set clinic NaN%":            "not a percentage",
		"rebalance clinic":                   "SITE=WEIGHT",
		"sites show a/b?c":                   `site "a/b?c" does not exist`,
		"sites show ..":                      "not_found",
		"sites history clinic --from 1h":     "signed duration",
		"status --profile=":                  ProfileVariable,
		"cluster init x --voter 0.0.0.0:1":   "other nodes can reach",
	} {
		assertError(t, line, expected)
	}
}

func TestUnknownOutcomeNamesIdempotencyKey(t *testing.T) {
	startCluster(t).InterceptSubmit = func(ctx context.Context, _ units.NodeID) error {
		<-ctx.Done()
		return ctx.Err()
	}
	_, err := runCommand(t, "orders place --power 1MW --timeout 300ms")
	if !errors.Is(err, ErrUnknownOutcome) || !strings.Contains(err.Error(), "--idempotency-key") {
		t.Errorf("expected ErrUnknownOutcome with the key, actual %v", err)
	}
}

func TestParsePower(t *testing.T) {
	powers := map[string]client.Watts{
		"0W":      0,
		"1.001kW": 1001,
		"-0.3 MW": -300_000,
		"+2GW":    2e9,
		"5kw":     5000,
	}
	for text, expected := range powers {
		if actual, err := parsePower(text); err != nil || actual != expected {
			t.Errorf("%q: expected %d W, actual %d W (%v)", text, expected, actual, err)
		}
	}
	for _, text := range []string{"", "5", "5MWh", "5mW", "0.5W", "1,5MW", "1e3W", "99999999999GW"} {
		if actual, err := parsePower(text); err == nil {
			t.Errorf("%q: expected an error, actual %d W", text, actual)
		}
	}
}

func FuzzFormattedEnergyNeverOverstates(f *testing.F) {
	for _, text := range []string{"599.999999MWh", "999999Wh", "1.001MWh", "7Wh"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		energy, err := parseEnergy(text)
		if err != nil || energy < 0 || energy > 1e15 {
			t.Skip()
		}
		if shown, err := parseEnergy(formatValue(energy)); err != nil || shown > energy || energy-shown >= 1000 {
			t.Errorf("%d Wh is formatted as %q (%v)", energy, formatValue(energy), err)
		}
	})
}

func TestTokenFileIsReusedOnlyByARepetition(t *testing.T) {
	startCluster(t)
	for _, siteID := range []string{"clinic", "school"} {
		assertOutput(t, "sites add "+siteID+" --region north --capacity 600kWh --power 200kW "+
			"--maker-minimum 5% --client-reserve 10% --wait 0s", "saved")
	}
	create := "sites create-tokens --output " + filepath.Join(t.TempDir(), "token.txt") + " --idempotency-key "
	assertOutput(t, create+"first clinic", "enforced")
	assertOutput(t, create+"first clinic", "enforced")
	assertOutput(t, "sites revoke-certificate clinic", "enforced")
	assertError(t, create+"first school", "tokens of other sites")
	assertError(t, create+"second school", "name a new file")
	assertError(t, create+"second clinic", "name a new file")
}

func TestTokenListShowsTheExpiry(t *testing.T) {
	startCluster(t)
	create := "tokens create alice --output " + filepath.Join(t.TempDir(), "alice.yaml") + " --valid-for "
	assertError(t, create+"0s", "expected at least 1s")
	assertOutput(t, create+"48h", "enforced")
	assertOutput(t, "tokens list", "2027-07-16")
}

func TestTableEscapesControlCharacters(t *testing.T) {
	var output strings.Builder
	writeCalls(&output, client.StandbyCallList{Calls: []client.StandbyCall{{Reference: "a\x1b[2J\nb"}}})
	if expected := `"a\x1b[2J\nb"`; !strings.Contains(output.String(), expected) {
		t.Errorf("expected the reference %s, actual %q", expected, &output)
	}
}

func TestRepetitionWithADerivedBodyReturnsTheFirstResult(t *testing.T) {
	cluster := startCluster(t)
	addSite := func(siteID string) {
		assertOutput(t, "sites add "+siteID+" --region north --capacity 600kWh --power 200kW "+
			"--maker-minimum 5% --client-reserve 10% --wait 0s", "saved")
	}
	addSite("clinic")
	var offset time.Duration
	cluster.UpdateView(func(view *round.View) { offset = time.Until(view.Time).Round(time.Hour) })
	formatTime := func(hours time.Duration) string { return fmt.Sprintf("%+dh", offset/time.Hour+hours) }
	for index, format := range []string{
		"orders place --power %dkW --start " + formatTime(18),
		"standby-calls place --power %dkW --for 1h --start " + formatTime(18),
		"reserve raise --region north %d%% --ready-by " + formatTime(18) + " --until " + formatTime(66),
		"reserve set --region north %d%%",
	} {
		format += fmt.Sprint(" --wait 0s --idempotency-key key-", index)
		assertOutput(t, fmt.Sprintf(format, 20), "saved")
		addSite(fmt.Sprint("site-", index))
		time.Sleep(2 * time.Millisecond) // A relative time then resolves to another millisecond.
		assertOutput(t, fmt.Sprintf(format, 20), "saved")
		assertError(t, fmt.Sprintf(format, 30), "used for a different change")
	}
}
