package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

const day = 24 * time.Hour

func newTokenRequest(name string, lifetime time.Duration) (request client.TokenRequest, secret string) {
	request = client.TokenRequest{Name: name, Role: "operator", LifetimeMS: lifetime.Milliseconds()}
	secret, request.SHA256 = client.GenerateSecret()
	return request, secret
}

// listAlarmMessages evaluates the alarms of the leader, and returns the messages of the active ones by name.
func (f alarmFixture) listAlarmMessages() map[string]string {
	require.NoError(f.t, f.cluster.AlarmRecorders[0].SaveTransitions(f.t.Context()))
	list, err := f.operator.ListAlarms(f.t.Context())
	require.NoError(f.t, err)
	messages := map[string]string{}
	for _, alarm := range list.Alarms {
		messages[alarm.Name] = alarm.Message
	}
	return messages
}

func TestTokenIsAnnouncedAndThenRefusedOnEveryNode(t *testing.T) {
	f := startAlarmFixture(t)
	f.cluster.ServersUseCalendar.Store(true)
	request, secret := newTokenRequest("alice", 30*day)
	_, err := f.operator.CreateToken(t.Context(), request)
	require.NoError(t, err)
	requestStatus := func(node units.NodeID) error {
		profile := f.cluster.Profile
		profile.Token, profile.Endpoints = secret, profile.Endpoints[node-1:node]
		alice, err := client.New(profile)
		require.NoError(t, err)
		_, err = alice.GetFleetStatus(t.Context())
		return err
	}

	f.cluster.AdvanceTime(27*day - time.Second)
	require.NotContains(t, f.listAlarmMessages(), "token_expiring")
	f.cluster.AdvanceTime(3 * day)
	require.Equal(t, `token "alice" expires at 2027-08-13T16:00:00Z`, f.listAlarmMessages()["token_expiring"])
	require.NoError(t, requestStatus(apitest.GatewayID))

	f.cluster.AdvanceTime(time.Second)
	for node := units.NodeID(1); node <= apitest.GatewayID; node++ {
		require.ErrorContains(t, requestStatus(node), `token "alice" expired at 2027-08-13T16:00:00Z`, "node %d", node)
	}
	_, err = f.operator.RevokeToken(t.Context(), "dispatcher")
	require.ErrorContains(t, err, "is the last with role operator")
}

func TestTokenLifetimeIsRefusedDuringAnUpgrade(t *testing.T) {
	cluster, operator := startFleet(t, 1)
	cluster.UpdateView(func(view *round.View) { view.State.ClusterVersion = 5 })
	request, _ := newTokenRequest("alice", day)
	_, err := operator.CreateToken(t.Context(), request)
	require.ErrorContains(t, err, "until every voter is upgraded")
}

func TestAuthorityIsAnnouncedAYearBeforeItExpires(t *testing.T) {
	f := startAlarmFixture(t)
	f.cluster.AlarmRecorders[0].GetAuthorityExpiry = func() time.Time { return apitest.StartTime.Add(366 * day) }
	require.NotContains(t, f.listAlarmMessages(), "authority_expiring")
	f.cluster.AdvanceTime(2 * day)
	f.runSeconds(2)
	require.Contains(t, f.listAlarmMessages()["authority_expiring"], "2028-07-14T16:00:00Z")
}

func TestOverdueRenewalIsNoDeviceFault(t *testing.T) {
	f := startAlarmFixture(t)
	f.runSeconds(1)
	f.cluster.UpdateView(func(view *round.View) { view.Records[1].Status.Faults = wire.FaultRenewalOverdue })
	messages := f.listAlarmMessages()
	require.Contains(t, messages["certificate_expiring"], "at 1 of the reachable sites")
	require.NotContains(t, messages, "device_fault")
}
