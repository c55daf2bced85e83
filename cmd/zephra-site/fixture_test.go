package main

import (
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/siteconfig"
)

const (
	// mainVariable makes the test binary run as zephra-site.
	mainVariable = "ZEPHRA_SITE_TEST_MAIN"
	testSetpoint = 100 * units.Kilowatt
)

func TestMain(m *testing.M) {
	if os.Getenv(mainVariable) != "" {
		main()
		return
	}
	os.Exit(m.Run())
}

// fixture is a site configuration and a mock center that answers each Report with a Grant.
type fixture struct {
	t         *testing.T
	directory string
	config    siteconfig.Config
	serverTLS *tls.Config
	authority *auth.Authority

	mutex      sync.Mutex // guards the fields below
	version    lease.Version
	isDropping bool
	statuses   map[string]wire.Status
	stored     map[lease.Anchor]bool
}

func newFixture(t *testing.T, siteCount int) *fixture {
	f := &fixture{t: t, directory: t.TempDir(), statuses: map[string]wire.Status{}, stored: map[lease.Anchor]bool{}}
	authority, err := auth.NewAuthority()
	require.NoError(f.t, err)
	pair, err := authority.IssueNode(1, nil)
	require.NoError(f.t, err)
	credentials, err := auth.ParseCredentials(authority.Certificate, pair)
	require.NoError(f.t, err)
	f.serverTLS, f.authority = credentials.NewMutualServerConfig(), authority
	f.config = siteconfig.Config{
		CAFile:           f.writeFile("ca.pem", authority.Certificate),
		BatteryStateFile: "batteries",
		HistoryFile:      "history.jsonl",
	}
	for index := range siteCount {
		id := fmt.Sprintf("north-%d", index)
		pair, err := authority.IssueSite(id)
		require.NoError(f.t, err)
		f.config.Sites = append(f.config.Sites, siteconfig.Site{
			ID:              id,
			CertificateFile: f.writeFile(id+".pem", pair.Certificate),
			KeyFile:         f.writeFile(id+".key", pair.Key),
			DataDirectory:   id,
			ClockDriftPPM:   200,
			Battery:         siteconfig.Battery{Capacity: 600_000, RatedPower: 300_000, InitialCharge: 400_000},
		})
	}
	f.addNode(f.serveSite)
	return f
}

func (f *fixture) writeFile(name string, data []byte) string {
	require.NoError(f.t, os.WriteFile(filepath.Join(f.directory, name), data, 0o600))
	return name
}

func (f *fixture) addNode(serve func(net.Conn) error) {
	address := f.startListener(func(socket net.Conn) error { return serve(tls.Server(socket, f.serverTLS)) })
	f.config.Nodes = append(f.config.Nodes, address)
}

// startListener calls serve for each connection to the returned address, and then closes the connection.
func (f *fixture) startListener(serve func(net.Conn) error) string {
	return f.startListenerAt("127.0.0.1:0", serve)
}

func (f *fixture) startListenerAt(address string, serve func(net.Conn) error) string {
	listener, err := net.Listen("tcp", address)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			socket, err := listener.Accept()
			if err != nil {
				return
			}
			go func() { _, _ = serve(socket), socket.Close() }()
		}
	}()
	return listener.Addr().String()
}

func (f *fixture) serveSite(socket net.Conn) error {
	return f.serveMessages(socket, func(wire.Message) error { return nil })
}

// serveMessages calls inspect before it answers each message, and stops at its first error.
func (f *fixture) serveMessages(socket net.Conn, inspect func(wire.Message) error) error {
	var siteID string
	for {
		message, err := wire.ReadFrame(socket)
		if err == nil {
			err = inspect(message)
		}
		if err != nil {
			return err
		}
		if hello, ok := message.(*wire.Hello); ok {
			siteID = hello.SiteID
		}
		for _, reply := range f.handleMessage(siteID, message) {
			if err := wire.WriteFrame(socket, reply); err != nil {
				return err
			}
		}
	}
}

func (f *fixture) handleMessage(siteID string, message wire.Message) []wire.Message {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch message := message.(type) {
	case *wire.Hello:
		return []wire.Message{&wire.Welcome{ClusterID: 1, Node: 1, Stamp: clock.Now()}}
	case *wire.Report:
		f.version.Index++
		return []wire.Message{
			f.storeReadings(message.Reading),
			&wire.Grant{Stamp: clock.Now(), Envelope: lease.Envelope{
				ClusterID: 1, Version: f.version, Anchor: message.Status.Anchor, Duration: lease.Duration,
				Power: lease.PowerRange{Max: testSetpoint}, Setpoint: testSetpoint,
			}},
		}
	case *wire.Backlog:
		return []wire.Message{f.storeReadings(message.Readings...)}
	case *wire.Status:
		f.statuses[siteID] = *message
	}
	return nil
}

func (f *fixture) storeReadings(readings ...wire.Reading) *wire.Receipt {
	receipt := &wire.Receipt{Stamp: clock.Now()}
	for _, reading := range readings {
		sequences := wire.SequenceRange{BootID: reading.BootID, First: reading.Sequence, Last: reading.Sequence}
		if f.isDropping {
			receipt.Dropped = append(receipt.Dropped, sequences)
		} else {
			receipt.Saved = append(receipt.Saved, sequences)
			f.stored[lease.Anchor{BootID: reading.BootID, Sequence: reading.Sequence}] = true
		}
	}
	return receipt
}

func (f *fixture) setDropping(isDropping bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isDropping = isDropping
}

func (f *fixture) saveConfig() string {
	path := filepath.Join(f.directory, "site.json")
	require.NoError(f.t, siteconfig.Save(path, f.config))
	return path
}

func (f *fixture) startProcess(flags ...string) *exec.Cmd {
	command := exec.CommandContext(f.t.Context(), os.Args[0], append(flags, "--config", f.saveConfig())...)
	command.Env, command.Stderr = append(os.Environ(), mainVariable+"=1", "GORACE=halt_on_error=1"), f.t.Output()
	require.NoError(f.t, command.Start())
	f.t.Cleanup(func() { _ = command.Wait() })
	return command
}

// waitUntil polls isMet while holding the mutex.
func (f *fixture) waitUntil(description string, isMet func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		f.mutex.Lock()
		isDone := isMet()
		f.mutex.Unlock()
		if isDone {
			return
		}
	}
	f.t.Fatalf("timeout waiting until %s", description)
}

func (f *fixture) waitForStatuses(description string, isExpected func(wire.Status) bool) {
	f.t.Helper()
	f.waitUntil("every site "+description, func() bool {
		for _, site := range f.config.Sites {
			if !isExpected(f.statuses[site.ID]) {
				return false
			}
		}
		return true
	})
}

// producedReadings is a history.Recorder that keeps the last sequence number of each boot.
type producedReadings map[lease.BootID]uint64

func (p producedReadings) Append(record history.Record) {
	if record.Reading != nil {
		p[lease.BootID(record.Reading.BootID)] = record.Reading.Sequence
	}
}
