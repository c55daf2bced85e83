package logstore

import (
	"fmt"
	"log/slog"
)

// PebbleLogger adapts a slog.Logger to pebble.Logger.
type PebbleLogger struct {
	Logger *slog.Logger
}

// Infof logs Pebble's routine messages at debug level.
func (l PebbleLogger) Infof(format string, args ...any) { l.Logger.Debug(fmt.Sprintf(format, args...)) }

// Errorf logs an error.
func (l PebbleLogger) Errorf(format string, args ...any) {
	l.Logger.Error(fmt.Sprintf(format, args...))
}
