package process

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// exitTimeout is how long a process may take to exit by itself.
const exitTimeout = 15 * time.Second

// ErrWrongExit means that a process did not react to Terminate or FillDisk as it must.
var ErrWrongExit = errors.New("wrong exit")

// Terminate is Kill with SIGTERM. It fails unless the process exits with code 0.
func (p *Process) Terminate() error {
	return p.induceExit(true, func(pid int) error { return unix.Kill(pid, syscall.SIGTERM) })
}

// FillDisk is Kill by a file size limit of 0, under which every file write fails as on a full disk.
// It fails unless the process exits with an error code.
func (p *Process) FillDisk() error {
	return p.induceExit(false, func(pid int) error { return unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil) })
}

// induceExit calls induce on a running process and waits for its exit. It kills a paused process.
func (p *Process) induceExit(expectsSuccess bool, induce func(pid int) error) error {
	defer p.Kill()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.detectExit()
	if p.command == nil || p.pauseCount > 0 {
		return nil
	}
	command := p.command
	p.pastUsage = p.readUsage()
	err := induce(command.Process.Pid)
	defer time.AfterFunc(exitTimeout, func() { _ = command.Process.Kill() }).Stop()
	_ = command.Wait() // ProcessState holds the exit status.
	p.command = nil
	if state := command.ProcessState; !state.Exited() || state.Success() != expectsSuccess {
		err = errors.Join(err, fmt.Errorf("%w: %s ended with %v, expected an exit within %v with success %t; see %s",
			ErrWrongExit, p.Arguments[0], state, exitTimeout, expectsSuccess, p.LogPath))
	}
	return err
}
