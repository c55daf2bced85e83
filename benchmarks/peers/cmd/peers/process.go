package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

var (
	childMutex     sync.Mutex
	childProcesses []*os.Process
)

func startChild(command *exec.Cmd) error {
	childMutex.Lock()
	defer childMutex.Unlock()
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return err
	}
	childProcesses = append(childProcesses, command.Process)
	return nil
}

// exitAfterCleanup kills and reaps every child process, removes dataDirectory and exits.
func exitAfterCleanup(exitCode int) {
	childMutex.Lock()
	for _, process := range childProcesses {
		_ = process.Kill()
	}
	for _, process := range childProcesses {
		_, _ = process.Wait()
	}
	if dataDirectory != "" {
		_ = os.RemoveAll(dataDirectory)
	}
	os.Exit(exitCode)
}

func startServer(path string, arguments ...string) *os.Process {
	logFile, err := os.OpenFile(filepath.Join(dataDirectory, "servers.log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	exitOnError(err)
	defer logFile.Close()
	command := exec.Command(path, arguments...)
	command.Stdout, command.Stderr = logFile, logFile
	if *serverMaxProcs > 0 {
		command.Env = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(*serverMaxProcs))
	}
	exitOnError(startChild(command))
	return command.Process
}

// readCPUTime returns the sum of user and system CPU time over processes.
func readCPUTime(processes ...*os.Process) (total time.Duration) {
	for _, process := range processes {
		var value unix.Timespec
		// The clock ID is the one that clock_getcpuclockid(3) computes.
		exitOnError(unix.ClockGettime(int32(^process.Pid<<3|2), &value))
		total += time.Duration(value.Nano())
	}
	return total
}

// readProcField returns the integer value of field in /proc/PID/fileName.
func readProcField(process *os.Process, fileName, field string) int {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/%s", process.Pid, fileName))
	exitOnError(err)
	_, suffix, found := strings.Cut(string(content), "\n"+field+":")
	if !found {
		exitOnError(fmt.Errorf("field %s not found in /proc/%d/%s", field, process.Pid, fileName))
	}
	value, err := strconv.Atoi(strings.Fields(suffix)[0])
	exitOnError(err)
	return value
}

// retryUntilSuccess calls operation, with a 2 s timeout per attempt, for at most 45 s.
func retryUntilSuccess(description string, operation func(context.Context) error) {
	var err error
	for deadline := time.Now().Add(45 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
		err = operation(ctx)
		cancel()
		if err == nil {
			return
		}
	}
	exitOnError(fmt.Errorf("%s: %w", description, err))
}
