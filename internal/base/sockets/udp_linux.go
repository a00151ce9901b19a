package sockets

import (
	"encoding/binary"
	"net"
	"net/netip"
	"os"
	"strconv"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// batchSize is how many datagrams one system call moves at most.
const batchSize = 32

// udp moves many datagrams in one system call. The calls never block, so they go past Go's scheduler,
// which would wake its monitor thread for each datagram that finds the process asleep.
type udp struct {
	*net.UDPConn
	raw               syscall.RawConn
	inbound, outbound batch
	buffers           [batchSize][MaxDatagram]byte
	read              [batchSize]Datagram
}

// batch is the arguments and the result of recvmmsg or sendmmsg.
type batch struct {
	try      func(socket uintptr) (done bool)
	size     int
	moved    int
	failure  syscall.Errno
	messages [batchSize]struct {
		header unix.Msghdr
		length uint32
	}
	vectors   [batchSize]unix.Iovec
	addresses [batchSize]sockaddr
}

func newUDP(conn *net.UDPConn) (UDP, error) {
	raw, err := conn.SyscallConn()
	u := &udp{UDPConn: conn, raw: raw}
	u.inbound.init(unix.SYS_RECVMMSG)
	u.outbound.init(unix.SYS_SENDMMSG)
	for i := range batchSize {
		u.inbound.point(i, u.buffers[i][:])
	}
	u.inbound.size = batchSize
	return u, err
}

func (b *batch) init(call uintptr) {
	for i := range b.messages {
		b.messages[i].header = unix.Msghdr{Name: &b.addresses[i][0], Namelen: unix.SizeofSockaddrInet6, Iov: &b.vectors[i], Iovlen: 1}
	}
	b.try = func(socket uintptr) bool {
		moved, _, failure := unix.RawSyscall6(call, socket, uintptr(unsafe.Pointer(&b.messages)), uintptr(b.size), 0, 0, 0)
		b.moved, b.failure = int(moved), failure
		return failure != unix.EAGAIN
	}
}

func (b *batch) point(i int, at []byte) {
	b.vectors[i].Base = unsafe.SliceData(at)
	b.vectors[i].SetLen(len(at))
}

func (u *udp) Read() ([]Datagram, error) {
	b := &u.inbound
	if err := u.raw.Read(b.try); err != nil {
		return nil, err
	}
	if b.failure != 0 {
		return nil, os.NewSyscallError("recvmmsg", b.failure)
	}
	for i := range b.moved {
		u.read[i] = Datagram{Bytes: u.buffers[i][:b.messages[i].length], Address: b.addresses[i].get()}
		b.messages[i].header.Namelen = unix.SizeofSockaddrInet6
	}
	return u.read[:b.moved], nil
}

func (u *udp) Write(datagrams []Datagram) {
	b := &u.outbound
	for len(datagrams) > 0 {
		b.size = min(len(datagrams), batchSize)
		for i, d := range datagrams[:b.size] {
			b.point(i, d.Bytes)
			b.addresses[i].set(d.Address)
		}
		if u.raw.Write(b.try) != nil {
			return
		}
		// A batch ends before the first datagram that the system refuses. That one then fails alone, and is skipped.
		datagrams = datagrams[max(b.moved, 1):]
	}
}

// sockaddr is the kernel's sockaddr_in or sockaddr_in6. A socket for both families takes either.
type sockaddr [unix.SizeofSockaddrInet6]byte

const portAt, ip4At, ip6At, scopeAt = 2, 4, 8, 24

func (s *sockaddr) set(address netip.AddrPort) {
	binary.BigEndian.PutUint16(s[portAt:], address.Port())
	ip := address.Addr().Unmap()
	if ip.Is4() {
		binary.NativeEndian.PutUint16(s[:], unix.AF_INET)
		*(*[4]byte)(s[ip4At:]) = ip.As4()
		return
	}
	binary.NativeEndian.PutUint16(s[:], unix.AF_INET6)
	*(*[16]byte)(s[ip6At:]) = ip.As16()
	binary.NativeEndian.PutUint32(s[scopeAt:], scopeOf(ip.Zone()))
}

func (s *sockaddr) get() netip.AddrPort {
	ip := netip.AddrFrom4([4]byte(s[ip4At:]))
	if binary.NativeEndian.Uint16(s[:]) == unix.AF_INET6 {
		ip = netip.AddrFrom16([16]byte(s[ip6At:])).WithZone(zoneOf(binary.NativeEndian.Uint32(s[scopeAt:])))
	}
	return netip.AddrPortFrom(ip, binary.BigEndian.Uint16(s[portAt:]))
}

// scopeOf returns the number of the interface that a link-local address names.
func scopeOf(zone string) uint32 {
	if zone == "" {
		return 0
	}
	if named, err := net.InterfaceByName(zone); err == nil {
		return uint32(named.Index)
	}
	number, _ := strconv.ParseUint(zone, 10, 32) // with no scope, the kernel refuses the datagram
	return uint32(number)
}

func zoneOf(scope uint32) string {
	if scope == 0 {
		return ""
	}
	if numbered, err := net.InterfaceByIndex(int(scope)); err == nil {
		return numbered.Name
	}
	return strconv.FormatUint(uint64(scope), 10)
}
