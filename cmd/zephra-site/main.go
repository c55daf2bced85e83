// Command zephra-site runs the controllers of one or more sites, each with a SunSpec inverter or a simulated battery.
// See docs/site.md.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"syscall"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/platform/tracing"
	"zephra.example/zephra/internal/site/siteconfig"
	"zephra.example/zephra/internal/site/siteruntime"
)

// packedGCPercent makes collections rarer in a process with many sites, where each one delays all of them.
const packedGCPercent = 300

// addStringFlag is flag.String without a default. It refuses a second value, which would replace the first.
func addStringFlag(name, usage string) *string {
	var value string
	flag.Func(name, usage, func(text string) error {
		if value != "" && value != text {
			return fmt.Errorf("the flag takes one value, and is already %q", value)
		}
		value = text
		return nil
	})
	return &value
}

func main() {
	configPath := addStringFlag("config", "path of the JSON configuration `file` (required)")
	// Off by default, because SIGTERM then skips the pending spool writes. It saves three threads, which matters
	// when thousands of processes share a machine. See journal/site-wakeups.md.
	fifoPath := addStringFlag(
		"reload-fifo",
		"handle no signals, and reload at each write to the named pipe at `path`",
	)
	tokenPath := addStringFlag(
		"enroll",
		"enroll with the one-time tokens in this `file` (- for standard input), and exit",
	)
	flag.Parse()
	if *configPath == "" || flag.NArg() > 0 {
		flag.Usage()
		os.Exit(2)
	}
	var err error
	if *tokenPath != "" {
		err = enrollSites(*configPath, *tokenPath)
	} else {
		err = runSites(*configPath, *fifoPath)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "zephra-site:", err)
		os.Exit(1)
	}
}

func runSites(configPath, fifoPath string) error {
	reloads, stops := make(chan os.Signal, 1), make(chan os.Signal, 1)
	if fifoPath == "" {
		signal.Notify(reloads, syscall.SIGHUP)
		signal.Notify(stops, syscall.SIGINT, syscall.SIGTERM)
	} else if err := watchFIFO(fifoPath, reloads); err != nil {
		return fmt.Errorf("--reload-fifo: %w", err)
	}

	config, err := siteconfig.Load(configPath)
	if err != nil {
		return err
	}
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(siteconfig.ComputeProcessorCount(len(config.Sites), 1))
	}
	if len(config.Sites) > 1 && os.Getenv("GOGC") == "" {
		debug.SetGCPercent(packedGCPercent)
	}
	logger := slog.New(slog.NewJSONHandler(os.Stderr, nil))
	stopTracing, err := tracing.Start(history.Trace{Process: config.Sites[0].ID})
	if err != nil {
		return err
	}
	process, err := siteruntime.Start(config, logger)
	if err != nil {
		return err
	}
	for {
		select {
		case <-stops:
			return errors.Join(process.Close(), stopTracing())
		case <-reloads:
			config, err = siteconfig.Load(configPath)
			if err == nil {
				err = process.InjectFaults(config)
			}
			if err != nil {
				logger.Error("reload failed", "error", err)
			}
		}
	}
}
