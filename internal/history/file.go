package history

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
)

// Extension is the file name extension of history files.
const Extension = ".jsonl"

// GzipExtension follows Extension in the name of a compressed history file.
const GzipExtension = ".gz"

// bootIDPath names the kernel's boot, and therefore the origin of its monotonic clock.
const bootIDPath = "/proc/sys/kernel/random/boot_id"

// Writer appends records to a file. Each record is one unbuffered write, so it survives SIGKILL.
type Writer struct {
	mutex   sync.Mutex // guards encoder and err
	file    *os.File
	encoder *json.Encoder
	err     error
}

// ReadClockID returns this machine's Header.Clock. It includes the host name, because virtual machines
// that start from one memory snapshot share a boot ID.
func ReadClockID() (string, error) {
	bootID, bootError := os.ReadFile(bootIDPath)
	hostName, nameError := os.Hostname()
	if err := errors.Join(bootError, nameError); err != nil {
		return "", fmt.Errorf("identify the host clock: %w", err)
	}
	return hostName + "/" + strings.TrimSpace(string(bootID)), nil
}

// OpenWriter opens or creates the file at path and appends a Header.
func OpenWriter(path string) (*Writer, error) {
	clockID, err := ReadClockID()
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, fmt.Errorf("open history: %w", err)
	}
	writer := &Writer{file: file, encoder: json.NewEncoder(file), err: truncatePartialLine(file)}
	writer.Append(Record{Header: &Header{Version: FormatVersion, Clock: clockID}})
	if writer.err != nil {
		return nil, writer.Close()
	}
	return writer, nil
}

// truncatePartialLine removes the bytes after the last newline. SIGKILL can interrupt a write at a page boundary.
func truncatePartialLine(file *os.File) error {
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	for last := make([]byte, 1); size > 0; size-- {
		if _, err := file.ReadAt(last, size-1); err != nil {
			return err
		}
		if last[0] == '\n' {
			break
		}
	}
	return file.Truncate(size)
}

// Append writes record. After a write error it discards all records, and Err and Close return that error.
func (w *Writer) Append(record Record) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err == nil {
		w.err = w.encoder.Encode(&record)
	}
}

// Err returns the first write error.
func (w *Writer) Err() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.err
}

// Close closes the file and returns the first write error.
func (w *Writer) Close() error { return errors.Join(w.Err(), w.file.Close()) }

// Decode appends every record of one file, headers included, to recorder.
// It ignores the writes that SIGKILL interrupted: a last line without a newline, and a line that is blank or starts
// with "#".
func Decode(input io.Reader, recorder Recorder) error {
	return DecodeWith(json.Unmarshal, input, recorder)
}

// DecodeWith is Decode with another JSON library, which the site controller then need not link.
func DecodeWith(unmarshal func(line []byte, record any) error, input io.Reader, recorder Recorder) error {
	reader := bufio.NewReaderSize(input, 64<<10)
	var record Record
	for lineNumber := 1; ; lineNumber++ {
		line, err := readLine(reader)
		if errors.Is(err, io.EOF) {
			return nil
		}
		line = bytes.TrimSpace(line)
		if err == nil && lineNumber > 1 && (len(line) == 0 || line[0] == interruptedMark) {
			continue
		}
		record = Record{}
		if err == nil {
			err = unmarshal(line, &record)
		}
		switch {
		case err != nil:
			return fmt.Errorf("line %d: %w", lineNumber, err)
		case lineNumber == 1 && record.Header == nil:
			return errors.New("line 1: expected a header record")
		case record.Header != nil && record.Header.Version != FormatVersion:
			return fmt.Errorf(
				"line %d: format version is %d, expected %d",
				lineNumber,
				record.Header.Version,
				FormatVersion,
			)
		}
		recorder.Append(record)
	}
}

// readLine is reader.ReadBytes, but its result is valid only until the next read.
func readLine(reader *bufio.Reader) ([]byte, error) {
	line, err := reader.ReadSlice('\n')
	if !errors.Is(err, bufio.ErrBufferFull) {
		return line, err
	}
	line = bytes.Clone(line)
	rest, err := reader.ReadBytes('\n')
	return append(line, rest...), err
}
