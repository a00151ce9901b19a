package tunnel

import (
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
)

// Layout: A tunnel's packet
//
// A tunnel's packet begins with its kind (1) and the tunnel's id (8).
//
//   - 1, 2, opening, acceptance: an X25519 key (32) and an Ed25519 signature (64) on `splitkey tunnel`, the signer as a
//     party, the other side's key, the packet so far and, in an acceptance, the opening.
//   - 3, segment: its number (8), up to 4,160 bytes of the stream and a tag (16). A segment with no bytes ends the stream.
//   - 4, 5, kept, refused: the segment's number (8), the number of the first one that has not arrived (8), and a tag (16).
//
// A tag is the start of the HMAC-SHA-256 of all before it. Its key is HKDF-SHA-256 of the X25519 secret, with the kind of
// the sender's greeting as salt and `splitkey tunnel` as info.

// A packet begins with its kind and the tunnel's id. All kinds but the first two go on with a segment's number, and end
// with a tag.
const (
	kindOpening    byte = 1
	kindAcceptance byte = 2
	kindSegment    byte = 3 // with the segment's bytes. A segment with none ends the stream
	kindKept       byte = 4 // the segment has arrived. With the number of the first segment that has not
	kindRefused    byte = 5 // the same, but the receiver had no room for the segment
)

const (
	headerSize = 1 + len(id{})
	numberSize = 8
	tagSize    = 16
	// segmentSize fits the TLS records of a link.
	segmentSize = 4<<10 + 64
	// MaxPacket is the length of the longest packet.
	MaxPacket = headerSize + numberSize + segmentSize + tagSize
)

// id is drawn by the side that opens a tunnel.
type id [8]byte

// seal authenticates the packets of one direction. It is not safe for concurrent use.
type seal struct{ mac hash.Hash }

// newSeal returns the seal of the side that has sent this kind of greeting.
func newSeal(shared []byte, greeting byte) seal {
	key, _ := hkdf.Key(sha256.New, shared, []byte{greeting}, "splitkey tunnel", sha256.Size) // this length never fails
	return seal{hmac.New(sha256.New, key)}
}

func (s seal) tag(untagged []byte) []byte {
	s.mac.Reset()
	s.mac.Write(untagged)
	return s.mac.Sum(nil)[:tagSize]
}

func (s seal) pack(kind byte, tunnel id, number uint64, body []byte) []byte {
	packet := make([]byte, 0, headerSize+numberSize+len(body)+tagSize)
	packet = append(packet, kind)
	packet = append(packet, tunnel[:]...)
	packet = binary.BigEndian.AppendUint64(packet, number)
	packet = append(packet, body...)
	return append(packet, s.tag(packet)...)
}

func (s seal) unpack(packet []byte) (number uint64, body []byte, authentic bool) {
	end := len(packet) - tagSize
	if end < headerSize+numberSize || len(packet) > MaxPacket || !hmac.Equal(s.tag(packet[:end]), packet[end:]) {
		return 0, nil, false
	}
	return binary.BigEndian.Uint64(packet[headerSize:]), packet[headerSize+numberSize : end], true
}
