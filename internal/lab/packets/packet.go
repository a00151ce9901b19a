package packets

import (
	"encoding/binary"
	"net/netip"
)

// packet is an IP packet. The methods after isIPv4 are only for a packet that passes it.
type packet []byte

// Offsets and sizes, from RFC 791, RFC 9293 and RFC 768.
const (
	leastIPHeader = 20
	fragmentAt    = 6
	protocolAt    = 9
	ipChecksumAt  = 10
	addressesAt   = 12

	// fragmentBits are "more fragments" and the fragment's offset.
	fragmentBits = 0x3fff

	protocolTCP   = 6
	tcpChecksumAt = 16
	protocolUDP   = 17
	udpChecksumAt = 6
)

// end is one end of a packet's way. In a header, the source comes before the destination.
type end int

const (
	source end = iota
	destination
)

func (p packet) isIPv4() bool {
	return len(p) >= leastIPHeader && p[0]>>4 == 4 && p.headerSize() >= leastIPHeader && p.headerSize() <= len(p)
}

func (p packet) headerSize() int { return 4 * int(p[0]&0xf) }
func (p packet) protocol() byte  { return p[protocolAt] }

func (p packet) addressField(e end) []byte { return p[addressesAt+4*e:][:4] }
func (p packet) address(e end) netip.Addr  { return netip.AddrFrom4([4]byte(p.addressField(e))) }

// hasPorts reports whether the packet is TCP or UDP, and no fragment. The methods below need that.
func (p packet) hasPorts() bool {
	known := p.protocol() == protocolTCP || p.protocol() == protocolUDP
	whole := binary.BigEndian.Uint16(p[fragmentAt:])&fragmentBits == 0
	return known && whole && p.transportChecksumAt()+2 <= len(p)
}

func (p packet) transportChecksumAt() int {
	if p.protocol() == protocolTCP {
		return p.headerSize() + tcpChecksumAt
	}
	return p.headerSize() + udpChecksumAt
}

func (p packet) portField(e end) []byte { return p[p.headerSize()+2*int(e):][:2] }

func (p packet) endpoint(e end) netip.AddrPort {
	return netip.AddrPortFrom(p.address(e), binary.BigEndian.Uint16(p.portField(e)))
}

// rewrite changes the address and the port of one end, and fixes the checksums.
func (p packet) rewrite(e end, to netip.AddrPort) {
	address := to.Addr().AsSlice()
	port := binary.BigEndian.AppendUint16(nil, to.Port())
	mendChecksum(p[ipChecksumAt:], p.addressField(e), address)
	checksum := p[p.transportChecksumAt():]
	omitted := p.protocol() == protocolUDP && binary.BigEndian.Uint16(checksum) == 0
	if !omitted {
		mendChecksum(checksum, p.addressField(e), address)
		mendChecksum(checksum, p.portField(e), port)
	}
	copy(p.addressField(e), address)
	copy(p.portField(e), port)
}

// mendChecksum updates an internet checksum for a change of some 16-bit words, as in RFC 1624.
func mendChecksum(checksum, before, after []byte) {
	sum := uint32(^binary.BigEndian.Uint16(checksum))
	for i := 0; i < len(before); i += 2 {
		sum += uint32(^binary.BigEndian.Uint16(before[i:]))
		sum += uint32(binary.BigEndian.Uint16(after[i:]))
	}
	for sum > 0xffff {
		sum = sum&0xffff + sum>>16
	}
	binary.BigEndian.PutUint16(checksum, ^uint16(sum))
}
