package consensus

import (
	"context"
	"errors"
	"sync"
)

// lifecycle holds a Group's goroutines and its published Status.
type lifecycle struct {
	ctx      context.Context
	stop     context.CancelCauseFunc
	workers  sync.WaitGroup
	status   watchedValue[Status]
	onStatus func(Status)
}

func newLifecycle(onStatus func(Status)) *lifecycle {
	ctx, stop := context.WithCancelCause(context.Background())
	return &lifecycle{ctx: ctx, stop: stop, onStatus: onStatus}
}

// Status returns the status as of the last applied entry. It is zero once replication has stopped.
func (l *lifecycle) Status() Status {
	status, _ := l.status.watchValue()
	return status
}

// WatchStatus returns the Status and a channel that is closed at its next change.
func (l *lifecycle) WatchStatus() (Status, <-chan struct{}) { return l.status.watchValue() }

// Done returns a channel that is closed by Close or by a failure of the disk or the state machine.
func (l *lifecycle) Done() <-chan struct{} { return l.ctx.Done() }

// Err returns the failure that closed Done, or nil if there was none.
func (l *lifecycle) Err() error {
	if err := context.Cause(l.ctx); !errors.Is(err, ErrStopped) {
		return err
	}
	return nil
}

func (l *lifecycle) publishStatus(status Status) {
	if l.onStatus != nil && status != l.Status() {
		l.onStatus(status)
	}
	l.status.setValue(status)
}

// watchedValue is a value whose changes can be awaited.
type watchedValue[T comparable] struct {
	mutex   sync.Mutex
	value   T
	changed chan struct{}
}

func (w *watchedValue[T]) watchValue() (T, <-chan struct{}) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.changed == nil {
		w.changed = make(chan struct{})
	}
	return w.value, w.changed
}

func (w *watchedValue[T]) setValue(value T) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if value != w.value && w.changed != nil {
		close(w.changed)
		w.changed = nil
	}
	w.value = value
}

// waitUntil returns nil once condition holds, ctx's error if it ends, or ErrStopped if stopped is closed.
func (w *watchedValue[T]) waitUntil(ctx context.Context, stopped <-chan struct{}, condition func(T) bool) error {
	for {
		value, changed := w.watchValue()
		if condition(value) {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		case <-stopped:
			return ErrStopped
		}
	}
}
