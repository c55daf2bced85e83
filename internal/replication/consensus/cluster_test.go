package consensus

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/peer"
)

const (
	testTimeout = time.Minute
	voterCount  = 3
	gatewayID   = voterCount + 1
	testChannel = peer.Channel(1)
)

var discardLogger = slog.New(slog.DiscardHandler)

// listState is a MemoryState that records the data of every non-empty entry.
type listState struct {
	mutex      sync.Mutex
	values     []string
	applyError error
	valueCount watchedValue[int]
}

func (s *listState) Apply(entry Entry) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(entry.Data) > 0 {
		s.values = append(s.values, string(entry.Data))
		s.valueCount.setValue(len(s.values))
	}
	return s.applyError
}

func (s *listState) PrepareSnapshot() func() []byte {
	data, _ := json.Marshal(s.getValues()) // A string slice always encodes.
	return func() []byte { return data }
}

func (s *listState) RestoreState(_ uint64, data []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.values = nil
	return json.Unmarshal(data, &s.values)
}

func (s *listState) getValues() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clip(s.values)
}

type testVoter struct {
	id        units.NodeID
	directory string
	// group is nil while the voter is stopped.
	group     *Group
	state     *listState
	transport *peer.Transport
	// syncDelay is a time.Duration. See newFileSystem.
	syncDelay atomic.Int64
	syncMutex sync.Mutex
}

// testCluster is three voters with real disks and mutual TLS on loopback.
type testCluster struct {
	*testNetwork
	voters          []*testVoter
	checkpointBytes int
	// saved holds the values that a leader was seen to apply.
	saved         []string
	proposalCount int
}

func startCluster(t testing.TB, checkpointBytes int) *testCluster {
	t.Helper()
	c := &testCluster{testNetwork: newTestNetwork(t), checkpointBytes: checkpointBytes}
	for _, member := range c.members {
		voter := &testVoter{id: member.ID, directory: t.TempDir()}
		require.NoError(t, Format(voter.directory, c.members))
		c.voters = append(c.voters, voter)
		c.startVoter(voter)
		t.Cleanup(func() { c.stopVoter(voter) })
	}
	return c
}

func (c *testCluster) startVoter(voter *testVoter) {
	voter.state, voter.transport = &listState{}, c.StartTransport(voter.id)
	group, err := Open(
		Config{
			ID:         voter.id,
			Directory:  voter.directory,
			Members:    c.members,
			Transport:  voter.transport,
			Channel:    testChannel,
			fileSystem: voter.newFileSystem(),
			StateMachine: NewFileStateMachine(
				voter.directory,
				voter.state,
			),
			CheckpointBytes: c.checkpointBytes,
			Logger:          discardLogger,
		},
	)
	require.NoError(c.t, err)
	voter.group = group
}

func (c *testCluster) stopVoter(voter *testVoter) {
	if voter.group != nil {
		voter.transport.Close()
		require.NoError(c.t, voter.group.Close())
		voter.group = nil
	}
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	require.Eventually(c.t, condition, testTimeout, time.Millisecond, description)
}

func (c *testCluster) waitForLeader() (leader *testVoter, followers []*testVoter) {
	c.t.Helper()
	var index int
	c.waitUntil("a leader is elected", func() bool {
		index = slices.IndexFunc(
			c.voters,
			func(voter *testVoter) bool { return voter.group != nil && voter.group.Status().IsLeader },
		)
		return index >= 0
	})
	return c.voters[index], slices.Delete(slices.Clone(c.voters), index, index+1)
}

// saveValues commits count distinct values of size bytes. A proposal that a leader change interrupts
// has an unknown outcome and is not counted.
func (c *testCluster) saveValues(count, size int) {
	c.t.Helper()
	for target := len(c.saved) + count; len(c.saved) < target; c.proposalCount++ {
		leader, _ := c.waitForLeader()
		status, value := leader.group.Status(), fmt.Sprintf("%0*d", size, c.proposalCount)
		if leader.group.Propose(status.Term, []byte(value)) != nil {
			continue
		}
		c.waitUntil("the proposal is applied or the status changes", func() bool {
			if slices.Contains(leader.state.getValues(), value) {
				c.saved = append(c.saved, value)
				return true
			}
			return leader.group.Status() != status
		})
	}
}

// hasSavedValues reports whether state contains every saved value exactly once and in order.
func (c *testCluster) hasSavedValues(state *listState) bool {
	isUnknown := func(value string) bool { return !slices.Contains(c.saved, value) }
	return slices.Equal(c.saved, slices.DeleteFunc(slices.Clone(state.getValues()), isUnknown))
}

// requireSavedValues makes a linearizable read on every running voter.
func (c *testCluster) requireSavedValues() {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	defer cancel()
	for _, voter := range c.voters {
		if voter.group != nil {
			require.NoError(c.t, voter.group.WaitForRead(ctx), "voter %d", voter.id)
			require.True(
				c.t,
				c.hasSavedValues(voter.state),
				"voter %d has %d values, expected %d",
				voter.id,
				len(voter.state.getValues()),
				len(c.saved),
			)
		}
	}
}
