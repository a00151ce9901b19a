package logbuffer

import (
	"context"
	"io"
	"log/slog"
)

// handlers are the two handlers of one format.
type handlers struct {
	buffered slog.Handler
	direct   slog.Handler // writes to the output, for the line that tells of a gap
}

// SetFormat has all later lines written by the handlers that format makes. That includes their level.
func (l *Log) SetFormat(format func(io.Writer) slog.Handler) {
	l.handlers.Store(&handlers{buffered: format(l), direct: format(l.out)})
}

// latest is a slog.Handler that passes each call on to the handler that it returns at that moment.
type latest func() slog.Handler

func (h latest) Enabled(ctx context.Context, level slog.Level) bool { return h().Enabled(ctx, level) }

func (h latest) Handle(ctx context.Context, r slog.Record) error { return h().Handle(ctx, r) }

func (h latest) WithAttrs(attrs []slog.Attr) slog.Handler {
	return latest(func() slog.Handler { return h().WithAttrs(attrs) })
}

func (h latest) WithGroup(name string) slog.Handler {
	return latest(func() slog.Handler { return h().WithGroup(name) })
}
