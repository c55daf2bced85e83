package audit

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/credential"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/storage/recordstore"
)

func TestDescriptionsNameValuesAndOmitSecretHashes(t *testing.T) {
	token := credential.EnrollmentToken{Site: "a", TokenHash: "secret"}
	for expected, change := range map[string]fleet.Change{
		":commitment_wh=0 reserve_accounting=stacked contingency=5Wh;": {SetSettings: &fleet.SettingsUpdate{
			Commitment: new(client.WattHours), Accounting: new(lease.Stacked), Contingency: &escrow.Contingency{Kind: escrow.ContingencyFixed, Energy: 5},
		}},
		":power_w=0 start=1970-01-01T00:00:01Z duration=1m0s;": {PlaceOrder: &fleet.OrderRequest{Start: 1000, Duration: time.Minute}},
		"a:import_limit_w=none;b:import_limit_w=none;": {Economics: &commercial.Update{
			SetTerms: &commercial.TermsUpdate{Sites: []string{"a", "b"}, Import: &lease.MeterLimit{}},
		}},
		":name=alice role=operator;": {Tokens: &credential.TokenUpdate{Create: &credential.Token{Name: "alice", Role: "operator", SHA256: "secret"}}},
		"a:key_sha256=key;":          {EnrollSite: &credential.Enrollment{EnrollmentToken: token, KeyHash: "key"}},
		"a:lifetime=1h0m0s;":         {EnrollmentTokens: &credential.EnrollmentTokens{Tokens: []credential.EnrollmentToken{token}, Lifetime: time.Hour}},
		":order_id=7;":               {CancelOrder: 7},
		"a:;":                        {RetireSite: "a"},
		":;":                         {Rebalance: &fleet.RebalanceStart{}},
	} {
		actual := ""
		describeChange(&change, &fleet.Result{}, func(siteID, detail string) { actual += siteID + ":" + detail + ";" })
		require.Equal(t, expected, actual)
	}
}

type writerFunc func([]recordstore.Item) error

func (f writerFunc) SaveRecords(_ context.Context, _ recordstore.Kind, records []recordstore.Item) error {
	return f(records)
}

func TestQueueMergesRetriesLimitsEachActorAndKeepsUnsavedRecords(t *testing.T) {
	var queue Queue
	record := client.AuditRecord{
		Time:    time.Unix(1, 0),
		Actor:   "first",
		Outcome: client.OutcomeRefused,
		Reason:  "a\x1b\nb",
	}
	for index := range 2 * (refusalBurst + 5) {
		record.Key = fmt.Sprint(index / 2)
		require.Equal(t, index/2 < refusalBurst, queue.AddRequest(record, nil))
	}
	record.Actor = "second"
	require.True(t, queue.AddRequest(record, nil))
	failingWriter := writerFunc(func([]recordstore.Item) error { return errors.New("no quorum") })
	require.Error(t, queue.SaveRecords(t.Context(), failingWriter))
	for _, expectedCount := range []int{refusalBurst + 1, 0} {
		require.NoError(t, queue.SaveRecords(t.Context(), writerFunc(func(records []recordstore.Item) error {
			require.Len(t, records, expectedCount)
			for _, record := range records {
				require.Contains(t, string(record.Value), `"reason":"a  b"`)
			}
			return nil
		})))
	}
}
