package background

import (
	"bytes"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestNoProbeBringsMoreThanItsBudget(t *testing.T) {
	t.Parallel()
	whole := append(appendHeader(nil, 0, longestFrame), make([]byte, longestFrame)...)
	const steps = mostSteps * int(2+ProbeTime*3/2/time.Second)
	for name, flood := range map[string]struct {
		frame    []byte
		piece    int // of each write
		mostSent int
	}{
		"empty frames":              {appendHeader(nil, 0, 0), 16 << 10, 32 << 10},
		"empty receipts":            {appendHeader(nil, receiptFrame, 0), 16 << 10, steps * headerSize},
		"empty credits":             {appendHeader(nil, creditFrame, 0), 16 << 10, steps * headerSize},
		"frames of one byte":        {append(appendHeader(nil, 0, 1), 0), 16 << 10, steps * (headerSize + 1)},
		"whole frames, bytewise":    {whole, 1, steps},
		"whole frames, many a time": {whole, len(whole), 6 * fastestBurst},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				near, far := net.Pipe()
				go new(Uplink).Swallow(far)
				go func() { _, _ = io.Copy(io.Discard, near) }()
				frames, sent := bytes.Repeat(flood.frame, 1+flood.piece/len(flood.frame)), 0
				for rest, err := frames, error(nil); err == nil && sent <= flood.mostSent; {
					count := min(flood.piece, len(rest))
					_, err = near.Write(rest[:count])
					if sent, rest = sent+count, rest[count:]; len(rest) == 0 {
						rest = frames
						synctest.Wait() // so that we keep to the stream's room
					}
				}
				if sent > flood.mostSent {
					t.Errorf("it has taken over %d bytes", flood.mostSent)
				}
				_ = near.Close()
				time.Sleep(time.Minute)
			})
		})
	}
}
