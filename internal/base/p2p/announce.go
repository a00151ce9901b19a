package p2p

import (
	"bytes"
	"crypto/tls"
	"crypto/x509/pkix"
	"encoding/hex"
)

// Each side announces its new frames in its certificate, of which earlier releases read only the key. So the announcement
// is there before the link's first frame, is the peer's own word on any route, and ends with the link.
// journal/decisions/announced-frames.md has the other ways.

// tagSet has a bit for each first byte of a frame.
type tagSet [32]byte

func setOf(tags []byte) (s tagSet) {
	for _, tag := range tags {
		s[tag/8] |= 1 << (tag % 8)
	}
	return s
}

func (s *tagSet) has(tag byte) bool { return s[tag/8]&(1<<(tag%8)) != 0 }

func (s *tagSet) subject() pkix.Name {
	return pkix.Name{CommonName: hex.EncodeToString(bytes.TrimRight(s[:], "\x00"))}
}

// announcedOn returns what the other side of a finished handshake has announced.
func announcedOn(conn *tls.Conn) tagSet {
	return parseTags(conn.ConnectionState().PeerCertificates[0].Subject.CommonName)
}

func parseTags(name string) (s tagSet) {
	if bits, err := hex.DecodeString(name); err == nil && len(bits) <= len(s) {
		copy(s[:], bits)
	}
	return s
}

// withholds reports whether a frame is a new one that the link's other end has not announced, and counts it if so.
func (l *link) withholds(frame []byte) bool {
	n := l.peer.network
	unknown := len(frame) > 0 && n.newTags.has(frame[0]) && !l.announced.has(frame[0])
	if unknown {
		n.dropped.Add(1)
	}
	return unknown
}

// Knows needs the word of each link, since a peer has several for a moment after an upgrade or a downgrade.
func (n *network) Knows(id ID, tag byte) (knows bool) {
	p := n.peers()[id]
	if p == nil {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, l := range p.links {
		if l.retired {
			continue
		}
		if !l.announced.has(tag) {
			return false
		}
		knows = true
	}
	return knows
}
