// Command peers measures durable fan-out baselines. See README.md.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"
	"time"
)

var (
	mode          = flag.String("mode", "", "etcd, nats or bare (server is internal)")
	siteCount     = flag.Int("sites", 4000, "number of sites")
	orderCount    = flag.Int("orders", 15, "number of measured orders")
	orderInterval = flag.Duration("order-interval", 2*time.Second, "interval between order starts")
	orderTimeout  = flag.Duration("order-timeout", 30*time.Second, "timeout for one order")
	retryTimeout  = flag.Duration("retry-timeout", 500*time.Millisecond, "timeout before the operator resends a batch")
	runTimeout    = flag.Duration("run-timeout", 4*time.Minute, "timeout for the whole run")
	failoverCount = flag.Int("failovers", 3, "number of leader SIGKILL trials")
	batchSize     = flag.Int(
		"batch-size",
		1000,
		"values per transaction or atomic batch; 1 selects plain async publishes in NATS",
	)
	executable     = flag.String("executable", "", "path of the etcd or nats-server executable")
	serverMaxProcs = flag.Int("server-gomaxprocs", 0, "GOMAXPROCS of each server; 0 selects the runtime default")
	serverFlags    = flag.String("server-flags", "", "additional etcd flags, separated by spaces")
	usesLinks      = flag.Bool("link", false, "use the addresses of zephra sim link; not for etcd")
	workerCount    = flag.Int("workers", 8, "fan-out goroutines in the bare server")
	listenAddress  = flag.String("listen-address", "", "internal: address for -mode server")
	dataDirectory  string
)

func main() {
	flag.Parse()
	if *mode == "server" {
		runBareServer(flag.Arg(0))
		return
	}
	benchmark := map[string]func(){
		"etcd": measureEtcd, "nats": measureNATS, "bare": measureBare,
	}[*mode]
	if benchmark == nil {
		exitOnError(fmt.Errorf("unknown -mode %q", *mode))
	}
	if *usesLinks && *mode == "etcd" {
		exitOnError(errors.New("-link supports only -mode nats and -mode bare"))
	}
	// Reduce garbage collection in the load generator. Servers use the default GOGC.
	debug.SetGCPercent(400)
	var err error
	dataDirectory, err = os.MkdirTemp("", "peers-data-")
	exitOnError(err)
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM)
	go func() {
		select {
		case received := <-signals:
			exitOnError(fmt.Errorf("received signal %v", received))
		case <-time.After(*runTimeout):
			exitOnError(fmt.Errorf("exceeded -run-timeout %v", *runTimeout))
		}
	}()
	benchmark()
	exitAfterCleanup(0)
}

func exitOnError(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, "error:", err)
		exitAfterCleanup(1)
	}
}
