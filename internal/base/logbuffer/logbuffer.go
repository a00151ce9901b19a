// Package logbuffer is a log that never makes its caller wait.
// Lines wait in a bounded buffer, and one goroutine writes them out. If the output is too slow, the oldest lines are dropped.
package logbuffer

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// capacity is how many bytes may wait: some two thousand lines.
	capacity = 256 << 10
	// flushTime is how long Close waits for an output that nobody reads.
	flushTime = 2 * time.Second
)

// Log is a logger, with the buffer behind it.
type Log struct {
	*slog.Logger
	out      io.Writer
	handlers atomic.Pointer[handlers]
	done     chan struct{}

	mu      sync.Mutex
	changed sync.Cond
	lines   [][]byte
	size    int // of lines
	dropped uint64
	closed  bool
}

// New returns a log that goes to out, in the format of the handlers that format makes. The log must be closed.
func New(out io.Writer, format func(io.Writer) slog.Handler) *Log {
	l := &Log{out: out, done: make(chan struct{})}
	l.changed.L = &l.mu
	l.SetFormat(format)
	l.Logger = slog.New(latest(func() slog.Handler { return l.handlers.Load().buffered }))
	go l.drain()
	return l
}

// Write queues one line as it is. Write never waits and never fails.
func (l *Log) Write(line []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.lines) > 0 && l.size+len(line) > capacity {
		l.pop()
		l.dropped++
	}
	l.lines, l.size = append(l.lines, bytes.Clone(line)), l.size+len(line)
	l.changed.Signal()
	return len(line), nil
}

// Dropped returns how many lines were lost, for want of room or because the output failed.
func (l *Log) Dropped() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.dropped
}

// Close writes out the lines that wait, and gives up after flushTime.
func (l *Log) Close() {
	l.mu.Lock()
	l.closed = true
	l.changed.Signal()
	l.mu.Unlock()
	select {
	case <-l.done:
	case <-time.After(flushTime):
	}
}

func (l *Log) drain() {
	defer close(l.done)
	var told uint64
	for {
		line, dropped, ok := l.next()
		if !ok {
			return
		}
		if dropped > told && l.tellOfGap(dropped-told) == nil {
			told = dropped
		}
		if _, err := l.out.Write(line); err != nil {
			l.mu.Lock()
			l.dropped++
			l.mu.Unlock()
		}
	}
}

// next waits for a line, and says how many were dropped before it. It fails once the log is closed and empty.
func (l *Log) next() (line []byte, dropped uint64, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.lines) == 0 {
		if l.closed {
			return nil, 0, false
		}
		l.changed.Wait()
	}
	return l.pop(), l.dropped, true
}

func (l *Log) pop() []byte {
	line := l.lines[0]
	l.lines[0] = nil
	l.lines, l.size = l.lines[1:], l.size-len(line)
	return line
}

// tellOfGap writes its line whatever the log's level.
func (l *Log) tellOfGap(lines uint64) error {
	gap := slog.NewRecord(time.Now(), slog.LevelWarn,
		"lines of this log were dropped here; check what reads the operator's standard error", 0)
	gap.Add("lines", lines)
	return l.handlers.Load().direct.Handle(context.Background(), gap)
}
