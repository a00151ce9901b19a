package p2p

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

const (
	headerSize = 4
	// MaxFrame is the longest frame. A longer one is skipped without being stored, and counted.
	MaxFrame = 64 << 10
	// recordSize is the most that we put in one TLS record. A TLS connection
	// keeps, for good, a buffer that fits the longest record it has received.
	recordSize = 4 << 10
)

// header starts everything on a link. With the top bit clear it is the length
// of the frame that follows. Otherwise it is a whole signal: one byte of kind
// and three of argument.
type header uint32

const (
	signalPing header = 0x80 << 24 // the argument is to be echoed
	signalPong header = 0x81 << 24
	signalTwin header = 0x82 << 24 // argument 1: "two processes hold your identity"; 0: "no longer"
	signalShut header = 0x83 << 24 // argument 1: "do not count on calling me"; 0: "you can again"
	// signalRepair says that the next frame was first sent by datagram. The argument is its datagram.Repair.Number.
	signalRepair header = 0x90 << 24

	argumentMask header = 1<<24 - 1
)

func (h header) isSignal() bool   { return h >= signalPing }
func (h header) kind() header     { return h &^ argumentMask }
func (h header) argument() header { return h & argumentMask }

func (h header) appendTo(b []byte) []byte { return binary.BigEndian.AppendUint32(b, uint32(h)) }

// receiver is what readFrames feeds.
type receiver interface {
	// admit may wait before the next frame or signal is read; an error ends the reading.
	admit() error
	frame([]byte)
	skipped()
	signal(header)
}

// readFrames reads until the stream fails or ends. It returns io.EOF only for
// an end between frames.
func readFrames(r io.Reader, to receiver) error {
	var raw [headerSize]byte
	for {
		if _, err := io.ReadFull(r, raw[:]); err != nil {
			return err
		}
		if err := to.admit(); err != nil {
			return err
		}
		switch h := header(binary.BigEndian.Uint32(raw[:])); {
		case h.kind() > signalShut && h.kind() != signalRepair:
			return fmt.Errorf("unknown signal %#x", uint32(h))
		case h.isSignal():
			to.signal(h)
		case h > MaxFrame:
			to.skipped()
			if _, err := io.CopyN(io.Discard, r, int64(h)); err != nil {
				return unexpectedEnd(err)
			}
		default:
			frame, err := readBody(r, int(h))
			if err != nil {
				return unexpectedEnd(err)
			}
			to.frame(frame)
		}
	}
}

// readBody grows its buffer as bytes arrive: a length alone reserves little.
func readBody(r io.Reader, size int) ([]byte, error) {
	body := make([]byte, min(size, recordSize))
	for filled := 0; ; {
		if _, err := io.ReadFull(r, body[filled:]); err != nil {
			return nil, err
		}
		filled = len(body)
		if filled == size {
			return body, nil
		}
		grown := make([]byte, min(size, 2*filled))
		copy(grown, body)
		body = grown
	}
}

func unexpectedEnd(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
