package datagram

import (
	"crypto/cipher"
	"encoding/binary"
	"hash/crc32"
	"net/netip"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/splitkey/splitkey/internal/base/sockets"
)

// Layout: A datagram
//
// Datagrams belong to the links' version. They use UDP on the port of the links, and have at most 1,232 bytes. Numbers are
// big-endian. Both sides export 72 bytes from the link's TLS, with the label `EXPORTER-splitkey datagrams`. Those are the
// key of the datagrams to the side with the lower identity key (32), the key of the other direction (32), and the flow's id
// (8). The id's lowest bit is 0 in datagrams to the side with the lower key, and 1 in the others.
//
//   - prefix: the id (8) and the datagram's number (8), which counts from 0. The rest is sealed with ChaCha20-Poly1305. The
//     number is the nonce, and the prefix is the additional data.
//   - header: flags (1; 1 answer at once, 2 the echo is set, 4 a datagram of yours was lost, 8 the acknowledgement may wait
//     600 ms, not 100); the sender's clock in milliseconds (4); the echo: the last clock received, plus the time since (4);
//     the CRC-32 of the IPv6 address and the port that it is sent to (4); one more than the highest frame number received
//     (8), and a bit for each of the 64 numbers under that, the highest number in the lowest bit (8).
//   - each piece: the frame's number (8), the frame's size (2; at most 4,640), the piece's index (1), and up to 1,160 bytes
//     of the frame.
//
// A repair on the stream is the signal 0x90 with the low 24 bits of the frame's number, and then the frame.

// A datagram is a prefix in the clear, and a sealed body. The body is a header and any number of pieces.
const (
	prefixSize      = 8 + 8 // the receiver's id for the flow, and the datagram's number
	headerSize      = 1 + 4 + 4 + 4 + 8 + 8
	pieceHeaderSize = 8 + 2 + 1
	maxBody         = sockets.MaxDatagram - prefixSize - chacha20poly1305.Overhead
	minDatagram     = prefixSize + headerSize + chacha20poly1305.Overhead

	pieceSize = maxBody - headerSize - pieceHeaderSize
	maxPieces = 4
	// MaxFrame is the longest frame that a flow takes.
	MaxFrame = maxPieces * pieceSize
)

const (
	flagProbe   byte = 1 << iota // "answer at once"
	flagEcho                     // "I have lately heard you, and header.echo is set"
	flagLoss                     // "a datagram of yours was lost"
	flagPatient                  // "the acknowledgement of these frames may wait long"
)

type header struct {
	flags byte
	clock uint32 // the sender's, in milliseconds from any beginning
	echo  uint32 // the latest clock that the sender has received, plus the time that has passed since
	// sentTo is the fingerprint of the address to which the datagram was sent. A NAT makes it differ from our own.
	sentTo uint32
	frames window // those that the sender has received
}

func (h header) appendTo(b []byte) []byte {
	b = append(b, h.flags)
	b = binary.BigEndian.AppendUint32(b, h.clock)
	b = binary.BigEndian.AppendUint32(b, h.echo)
	b = binary.BigEndian.AppendUint32(b, h.sentTo)
	b = binary.BigEndian.AppendUint64(b, h.frames.end)
	return binary.BigEndian.AppendUint64(b, h.frames.bits)
}

// readHeader needs a body of at least headerSize.
func readHeader(body []byte) (h header, pieces []byte) {
	h.flags = body[0]
	h.clock = binary.BigEndian.Uint32(body[1:])
	h.echo = binary.BigEndian.Uint32(body[5:])
	h.sentTo = binary.BigEndian.Uint32(body[9:])
	h.frames.end = binary.BigEndian.Uint64(body[13:])
	h.frames.bits = binary.BigEndian.Uint64(body[21:])
	return h, body[headerSize:]
}

func fingerprint(address netip.AddrPort) uint32 {
	ip := address.Addr().As16()
	return crc32.ChecksumIEEE(binary.BigEndian.AppendUint16(ip[:], address.Port()))
}

// piece is as much of a frame as fits in one datagram. Most frames are one piece.
type piece struct {
	number    uint64 // of the frame
	frameSize int
	index     int
	data      []byte
}

// countPieces returns how many pieces a frame has. An empty frame has one.
func countPieces(frameSize int) int { return max(1, (frameSize+pieceSize-1)/pieceSize) }

func cutPiece(number uint64, frame []byte, index int) piece {
	data := frame[index*pieceSize:]
	return piece{number: number, frameSize: len(frame), index: index, data: data[:min(len(data), pieceSize)]}
}

func (p piece) appendTo(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(b, p.number)
	b = binary.BigEndian.AppendUint16(b, uint16(p.frameSize))
	b = append(b, byte(p.index))
	return append(b, p.data...)
}

// readPiece reports false at the end of the bytes, and for bytes that are no piece.
func readPiece(b []byte) (p piece, rest []byte, ok bool) {
	if len(b) < pieceHeaderSize {
		return p, nil, false
	}
	p.number = binary.BigEndian.Uint64(b)
	p.frameSize = int(binary.BigEndian.Uint16(b[8:]))
	p.index = int(b[10])
	if p.frameSize > MaxFrame || p.index >= countPieces(p.frameSize) {
		return p, nil, false
	}
	b = b[pieceHeaderSize:]
	size := min(pieceSize, p.frameSize-p.index*pieceSize)
	if len(b) < size {
		return p, nil, false
	}
	p.data = b[:size]
	return p, b[size:], true
}

// direction is one direction of a flow: how its datagrams are named and sealed.
type direction struct {
	id    uint64
	aead  cipher.AEAD
	nonce [chacha20poly1305.NonceSize]byte // scratch
}

func newDirection(id uint64, key []byte) direction {
	aead, _ := chacha20poly1305.New(key) // fails only for a key of another size
	return direction{id: id, aead: aead}
}

// seal appends a whole datagram to b. A number must never be used twice.
func (d *direction) seal(b []byte, number uint64, body []byte) []byte {
	b = binary.BigEndian.AppendUint64(b, d.id)
	b = binary.BigEndian.AppendUint64(b, number)
	binary.BigEndian.PutUint64(d.nonce[4:], number)
	return d.aead.Seal(b, d.nonce[:], body, b[len(b)-prefixSize:])
}

// open returns the body, which takes the place of the datagram's own bytes.
func (d *direction) open(datagram []byte) (body []byte, err error) {
	binary.BigEndian.PutUint64(d.nonce[4:], numberOf(datagram))
	sealed := datagram[prefixSize:]
	return d.aead.Open(sealed[:0], d.nonce[:], sealed, datagram[:prefixSize])
}

func idOf(datagram []byte) uint64     { return binary.BigEndian.Uint64(datagram) }
func numberOf(datagram []byte) uint64 { return binary.BigEndian.Uint64(datagram[8:]) }
