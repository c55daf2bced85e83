package expectedfailure

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type fakeT struct{ failureRecorder }

func (*fakeT) Helper()             {}
func (*fakeT) Logf(string, ...any) {}

func TestOnlyTheExpectedFailureIsAccepted(t *testing.T) {
	runCheck := func(check func(require.TestingT)) []string {
		var outer fakeT
		Run(&outer, "known issue", check)
		return outer.messages
	}
	require.Empty(t, runCheck(func(t require.TestingT) {
		require.Equal(t, 1, 2, "known issue")
		panic("a failed requirement must end the check")
	}))
	require.Contains(t, runCheck(func(t require.TestingT) { require.Equal(t, 1, 1) })[0], "passed")
	require.Contains(t, runCheck(func(t require.TestingT) { require.Equal(t, 1, 2, "other") })[0], "other")
}
