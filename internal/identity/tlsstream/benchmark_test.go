package tlsstream

import (
	"crypto/tls"
	"fmt"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"zephra.example/zephra/internal/identity/auth/authtest"
)

// measureThreadTime returns the CPU time of run.
func measureThreadTime(run func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var start, end unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &start)
	run()
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &end)
	return time.Duration(end.Nano() - start.Nano())
}

// BenchmarkHandshake reports the CPU time of each side on loopback.
func BenchmarkHandshake(b *testing.B) {
	issuer, listener := authtest.NewIssuer(b), authtest.OpenListener(b)
	server := NewServer(issuer.IssueNode(1).NewMutualServerConfig())
	// Sites offer the first pair.
	for _, exchanges := range [][]tls.CurveID{
		{tls.X25519MLKEM768, tls.X25519}, {tls.X25519MLKEM768}, {tls.SecP256r1MLKEM768}, {tls.CurveP256},
	} {
		for _, tickets := range []string{"none", "issued", "resumed"} {
			b.Run(fmt.Sprint(exchanges, "/", tickets), func(b *testing.B) {
				config := issuer.IssueSite("a").NewClientConfig()
				config.CurvePreferences = exchanges
				var nodeTime, siteTime time.Duration
				for b.Loop() {
					if tickets == "issued" || tickets == "resumed" && config.ClientSessionCache == nil {
						config.ClientSessionCache = tls.NewLRUClientSessionCache(1)
					}
					plain, err := net.Dial("tcp", listener.Addr().String())
					require.NoError(b, err)
					socket, err := listener.Accept()
					require.NoError(b, err)
					siteTimes := make(chan time.Duration)
					go func() {
						siteTimes <- measureThreadTime(func() { _, _ = tls.Client(plain, config).Read(make([]byte, 1)) })
					}()
					nodeTime += measureThreadTime(func() {
						handshake := server.NewHandshake(socket)
						require.NoError(b, handshake.Handshake())
						stream, err := handshake.Detach()
						require.NoError(b, err)
						_, err = stream.Write([]byte{1})
						require.NoError(b, err)
					})
					siteTime += <-siteTimes
					_, _ = plain.Close(), socket.Close()
				}
				b.ReportMetric(float64(nodeTime.Microseconds())/float64(b.N), "node-µs")
				b.ReportMetric(float64(siteTime.Microseconds())/float64(b.N), "site-µs")
			})
		}
	}
}
