// Package process supervises child processes that can be killed, paused and restarted, and that never
// outlive their parent. It uses no goroutine or thread for each child, so it scales to thousands.
package process

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Usage is what the operating system reports for all runs of a Process.
type Usage struct {
	CPUTime     time.Duration
	MaxRSSBytes uint64
	// RSSBytes is the present resident memory, and zero while the process is not running.
	RSSBytes uint64
}

// Process is a restartable child process. Kill and Pause nest, so faults may overlap: the process runs
// again when the last one is undone. Its methods are safe for concurrent use.
type Process struct {
	// Arguments starts with the path of the executable.
	Arguments []string
	// Environment holds NAME=VALUE pairs that are added to the parent's.
	Environment []string
	// LogPath is the file to which standard error is appended.
	LogPath string
	// Pipe, if not nil, is the standard input and output. Otherwise standard output goes to LogPath.
	Pipe *os.File
	// ReloadFIFO, if set, is the named pipe that the process reads instead of handling SIGHUP.
	ReloadFIFO string

	// mutex protects the fields below.
	mutex                 sync.Mutex
	command               *exec.Cmd // nil while the process is not running
	killCount, pauseCount int
	pastUsage             Usage
	exitError             error
}

// Start runs the process for the first time.
func (p *Process) Start() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.spawnChild()
}

func (p *Process) spawnChild() error {
	logFile, err := os.OpenFile(p.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(p.Arguments[0], p.Arguments[1:]...)
	command.Env = append(os.Environ(), p.Environment...)
	command.Stdout, command.Stderr = logFile, logFile
	if p.Pipe != nil {
		command.Stdin, command.Stdout = p.Pipe, p.Pipe
	}
	// A separate process group keeps the terminal's SIGINT from the child, so the parent orders the shutdown.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return err
	}
	p.command = command
	if p.pauseCount > 0 {
		return p.suspendChild()
	}
	return nil
}

// Kill sends SIGKILL and waits for the process to exit.
func (p *Process) Kill() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.killCount++
	p.detectExit()
	if p.command == nil {
		return
	}
	p.pastUsage = p.readUsage()
	p.pastUsage.RSSBytes = 0
	// Kill fails only if the process has exited, and Wait reports the signal as an error.
	_ = p.command.Process.Kill()
	_ = p.command.Wait()
	p.command = nil
}

// Restart undoes one Kill.
func (p *Process) Restart() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.killCount--
	if p.killCount > 0 {
		return nil
	}
	return p.spawnChild()
}

// Pause sends SIGSTOP and waits until every thread of the process has stopped.
func (p *Process) Pause() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pauseCount++
	if p.command == nil {
		return nil
	}
	return p.suspendChild()
}

func (p *Process) suspendChild() error {
	if err := p.sendSignal(syscall.SIGSTOP); err != nil {
		return err
	}
	_, err := p.waitForState(unix.WSTOPPED | unix.WEXITED)
	return err
}

// Resume undoes one Pause.
func (p *Process) Resume() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pauseCount--
	if p.pauseCount > 0 {
		return nil
	}
	return p.sendSignal(syscall.SIGCONT)
}

// Reload sends SIGHUP, or writes to ReloadFIFO, if the process is running.
func (p *Process) Reload() error {
	if p.ReloadFIFO != "" {
		return notifyFIFO(p.ReloadFIFO)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.sendSignal(syscall.SIGHUP)
}

// notifyFIFO opens path for reading too, so that it neither blocks nor fails without a reader.
func notifyFIFO(path string) error {
	fifo, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	_, err = fifo.WriteString("\n")
	return errors.Join(err, fifo.Close())
}

func (p *Process) sendSignal(signal syscall.Signal) error {
	if p.command == nil {
		return nil
	}
	return p.command.Process.Signal(signal)
}

// CheckExit returns an error if the process has ever exited other than through Kill.
func (p *Process) CheckExit() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.detectExit()
	return p.exitError
}

func (p *Process) detectExit() {
	if p.command == nil {
		return
	}
	exited, err := p.waitForState(unix.WEXITED | unix.WNOHANG)
	if exited || err != nil {
		_ = p.command.Wait() // ProcessState holds the exit status.
		p.exitError = fmt.Errorf(
			"%s exited unexpectedly (%v); see %s",
			p.Arguments[0],
			p.command.ProcessState,
			p.LogPath,
		)
		p.command = nil
	}
}

// waitForState calls waitid with options, without reaping the child.
func (p *Process) waitForState(options int) (reached bool, err error) {
	for {
		var info unix.Siginfo
		err := unix.Waitid(unix.P_PID, p.command.Process.Pid, &info, options|unix.WNOWAIT, nil)
		if !errors.Is(err, unix.EINTR) {
			return info.Signo != 0, err
		}
	}
}

// GetUsage returns the resources that the process has used since Start.
func (p *Process) GetUsage() Usage {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.readUsage()
}

// readUsage reads /proc, because the peak RSS that wait4 reports includes the parent's at the time of the fork.
func (p *Process) readUsage() Usage {
	usage := p.pastUsage
	if p.command == nil {
		return usage
	}
	entry, err := procfs.NewProc(p.command.Process.Pid)
	if err != nil {
		return usage
	}
	if stat, err := entry.Stat(); err == nil {
		usage.CPUTime += time.Duration(stat.CPUTime() * float64(time.Second))
	}
	if status, err := entry.NewStatus(); err == nil {
		usage.MaxRSSBytes = max(usage.MaxRSSBytes, status.VmHWM)
		usage.RSSBytes = status.VmRSS
	}
	return usage
}
