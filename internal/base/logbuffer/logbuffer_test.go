package logbuffer

import (
	"encoding/json"
	"io"
	"log/slog"
	"testing"
)

func errorsAsJSON(w io.Writer) slog.Handler {
	return slog.NewJSONHandler(w, &slog.HandlerOptions{Level: slog.LevelError})
}

func TestEveryLineIsWrittenInOrderOrCountedWhereItIsMissing(t *testing.T) {
	const total = 20_000
	pipe, out := io.Pipe()
	log := New(out, errorsAsJSON)
	for i := range total { // nobody reads yet
		log.Error("trouble", "number", i)
	}
	log.mu.Lock()
	if log.size > capacity || log.dropped == 0 {
		t.Errorf("%d bytes wait, and %d lines were dropped", log.size, log.dropped)
	}
	log.mu.Unlock()
	var next, told uint64
	for decoder := json.NewDecoder(pipe); next < total; {
		var line struct{ Number, Lines uint64 }
		switch err := decoder.Decode(&line); {
		case err != nil:
			t.Fatal(err)
		case line.Lines > 0:
			next, told = next+line.Lines, told+line.Lines
		case line.Number != next:
			t.Fatalf("line %d came in the place of line %d", line.Number, next)
		default:
			next++
		}
	}
	if log.Close(); next != total || told != log.Dropped() {
		t.Errorf("%d lines are accounted for; %d were dropped, and the log tells of %d", next, log.Dropped(), told)
	}
}

func TestLinesThatTheOutputRefusesAreCounted(t *testing.T) {
	pipe, out := io.Pipe()
	_ = pipe.Close()
	log := New(out, errorsAsJSON)
	log.Error("one")
	log.Error("two")
	log.Close()
	if <-log.done; log.Dropped() != 2 {
		t.Errorf("%d lines were counted, want 2", log.Dropped())
	}
}
