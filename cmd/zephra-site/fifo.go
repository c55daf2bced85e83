package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
)

// watchFIFO sends SIGHUP to reloads after writes to the named pipe at path, until the process exits.
func watchFIFO(path string, reloads chan<- os.Signal) error {
	// As a writer too, the process does not wait for one and never reads the end of the file.
	fifo, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	if info, err := fifo.Stat(); err != nil || info.Mode().Type() != fs.ModeNamedPipe {
		return errors.Join(fmt.Errorf("%s is not a named pipe", path), err, fifo.Close())
	}
	go func() {
		for buffer := make([]byte, 64); ; reloads <- syscall.SIGHUP {
			if _, err := fifo.Read(buffer); err != nil {
				return
			}
		}
	}()
	return nil
}
