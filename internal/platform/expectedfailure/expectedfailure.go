// Package expectedfailure runs the tests of the README's known issues. Such a test asserts the right behavior, and
// fails once that assertion passes, so that a fix also removes the known issue.
package expectedfailure

import (
	"fmt"
	"runtime"
	"strings"

	"github.com/stretchr/testify/require"
)

// TestingT is the part of testing.TB that Run uses.
type TestingT interface {
	Helper()
	Logf(format string, arguments ...any)
	Errorf(format string, arguments ...any)
}

// Run calls check, whose assertions on its argument must fail with a message that contains expectedMessage. Setup
// belongs outside check, on the test's own t, so that a broken setup is not taken for the known issue.
func Run(t TestingT, expectedMessage string, check func(t require.TestingT)) {
	t.Helper()
	var recorder failureRecorder
	done := make(chan struct{})
	go func() {
		defer close(done)
		check(&recorder)
	}()
	<-done
	switch output := strings.Join(recorder.messages, "\n"); {
	case len(recorder.messages) == 0:
		t.Errorf("the expected failure %q passed: make it a regular test, and remove the known issue", expectedMessage)
	case !strings.Contains(output, expectedMessage):
		t.Errorf("expected a failure that contains %q, got:\n%s", expectedMessage, output)
	default:
		t.Logf("expected failure: %s", expectedMessage)
	}
}

type failureRecorder struct{ messages []string }

func (r *failureRecorder) Errorf(format string, arguments ...any) {
	r.messages = append(r.messages, fmt.Sprintf(format, arguments...))
}

func (*failureRecorder) FailNow() { runtime.Goexit() }
