package p2p

import (
	"bytes"
	"errors"
	"io"
	"runtime"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/allocation"
)

// transcriber writes down again what it is fed.
type transcriber struct {
	out     []byte
	longest int
	skips   int
}

func (*transcriber) admit() error      { return nil }
func (r *transcriber) skipped()        { r.skips++ }
func (r *transcriber) signal(h header) { r.out = h.appendTo(r.out) }
func (r *transcriber) frame(frame []byte) {
	r.out = append(header(len(frame)).appendTo(r.out), frame...)
	r.longest = max(r.longest, len(frame))
}

func FuzzReadFrames(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x02hi\x00\x00\x00\x00"))
	f.Add((signalPing | 7).appendTo(signalTwin.appendTo(nil)))
	f.Add([]byte("\xff\xff\xff\xff"))
	f.Add([]byte("\x7f\xff\xff\xffshort"))
	f.Add([]byte("\x00\x00\x00\x01"))
	f.Add(append(header(recordSize+1).appendTo(nil), make([]byte, recordSize+1)...))
	f.Fuzz(func(t *testing.T, stream []byte) {
		allocation.Check(t, stream, func() { _ = readFrames(bytes.NewReader(stream), &transcriber{}) })
		r := &transcriber{}
		err := readFrames(bytes.NewReader(stream), r)
		if r.longest > MaxFrame {
			t.Errorf("delivered %d bytes", r.longest)
		}
		if r.skips == 0 && (!bytes.HasPrefix(stream, r.out) || errors.Is(err, io.EOF) != (len(r.out) == len(stream))) {
			t.Errorf("read %x as %x, ending in %v", stream, r.out, err)
		}
	})
}

func FuzzReadHello(f *testing.F) {
	var valid bytes.Buffer
	must(0, hello{id: 7, incarnation: 9}.write(&valid))
	f.Add(valid.Bytes())
	f.Add(valid.Bytes()[:20])
	f.Add([]byte(magic + "\x00\x02"))
	f.Add([]byte("GET / HTTP/1.1\r\n"))
	f.Fuzz(func(t *testing.T, stream []byte) {
		allocation.Check(t, stream, func() { _, _ = readHello(bytes.NewReader(stream), [32]byte{}) })
		h, err := readHello(bytes.NewReader(stream), [32]byte{})
		if err != nil {
			return
		}
		var again bytes.Buffer
		must(0, h.write(&again))
		if h.network != [32]byte{} || !bytes.HasPrefix(stream, again.Bytes()) {
			t.Errorf("read %x as %+v", stream, h)
		}
	})
}

func TestLengthAloneReservesLittle(t *testing.T) {
	stream := append(header(1<<30).appendTo(nil), make([]byte, 10_000)...)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := readFrames(bytes.NewReader(stream), &transcriber{})
	runtime.ReadMemStats(&after)
	if used := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, io.ErrUnexpectedEOF) || used > 1<<20 {
		t.Errorf("allocated %d bytes, and ended in %v", used, err)
	}
}
