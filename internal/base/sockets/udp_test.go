package sockets

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"testing"
)

func TestDatagramsCrossInEachFamilyPastOneThatIsRefused(t *testing.T) {
	for _, c := range []struct{ listen, at string }{
		{"127.0.0.1:0", "127.0.0.1"}, {":0", "127.0.0.1"}, {"[::1]:0", "::1"},
	} {
		t.Run(c.listen, func(t *testing.T) {
			open := func() (UDP, netip.AddrPort) {
				socket, err := tcp{}.ListenUDP(c.listen)
				if err != nil {
					t.Skip(err)
				}
				t.Cleanup(func() { _ = socket.Close() })
				port := socket.(*udp).LocalAddr().(*net.UDPAddr).AddrPort().Port()
				return socket, netip.AddrPortFrom(netip.MustParseAddr(c.at), port)
			}
			sender, from := open()
			receiver, to := open()
			var want []Datagram
			for i := range 40 {
				want = append(want, Datagram{bytes.Repeat([]byte{byte(i)}, i*MaxDatagram/39), to})
			}
			sender.Write(append([]Datagram{want[0], {[]byte("to port 0"), netip.AddrPortFrom(to.Addr(), 0)}}, want[1:]...))
			for len(want) > 0 {
				read, err := receiver.Read()
				if err != nil {
					t.Fatal(err)
				}
				for _, d := range read {
					if !bytes.Equal(d.Bytes, want[0].Bytes) || d.Address.Addr().Unmap() != from.Addr() || d.Address.Port() != from.Port() {
						t.Fatalf("got %d bytes from %v, want %d from %v", len(d.Bytes), d.Address, len(want[0].Bytes), from)
					}
					want = want[1:]
				}
			}
			_ = receiver.Close()
			if _, err := receiver.Read(); !errors.Is(err, net.ErrClosed) {
				t.Errorf("a closed socket gives %v", err)
			}
		})
	}
}
