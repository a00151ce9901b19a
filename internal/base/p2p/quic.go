package p2p

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"net"
	"sync/atomic"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/splitkey/splitkey/internal/base/sockets"
)

// quicTrial is set by the linker, for a comparison of transports.
//
// With "stream", each link is one QUIC stream. With "datagrams", a short frame goes as two QUIC datagrams instead,
// and is not repaired if both are lost. The link's own handshake still runs inside the stream. Pools cannot call.
var quicTrial string

// overQUIC is a sockets.Network whose streams are those of QUIC connections, all on one UDP socket.
type overQUIC struct {
	sockets.Network
	transport *quic.Transport
	tls       *tls.Config
}

var quicConfig = &quic.Config{EnableDatagrams: true, MaxIdleTimeout: time.Hour, MaxIncomingUniStreams: -1}

func tryQUIC(cfg Config) (Config, error) {
	if quicTrial == "" {
		return cfg, nil
	}
	config, err := newTLSConfig(cfg.Identity)
	if err != nil {
		return cfg, err
	}
	config.NextProtos = []string{magic}
	socket, err := net.ListenPacket("udp", cfg.Listen)
	if err != nil {
		return cfg, err
	}
	cfg.Sockets = &overQUIC{cmp.Or(cfg.Sockets, sockets.TCP), &quic.Transport{Conn: socket}, config}
	return cfg, nil
}

func (o *overQUIC) Listen(string) (net.Listener, error) {
	listener, err := o.transport.Listen(o.tls, quicConfig)
	if err != nil {
		return nil, err
	}
	l := quicListener{listener, make(chan net.Conn)}
	go func() {
		for {
			conn, err := listener.Accept(context.Background())
			if err != nil {
				return
			}
			go func() {
				stream, err := conn.AcceptStream(context.Background())
				if err == nil {
					l.accepted <- &quicConn{Stream: stream, conn: conn}
				}
			}()
		}
	}()
	return l, nil
}

func (o *overQUIC) Dial(ctx context.Context, address string) (net.Conn, error) {
	to, err := net.ResolveUDPAddr("udp", address)
	if err != nil {
		return nil, err
	}
	conn, err := o.transport.Dial(ctx, to, o.tls, quicConfig)
	if err != nil {
		return nil, err
	}
	stream, err := conn.OpenStream()
	return &quicConn{Stream: stream, conn: conn}, err
}

type quicListener struct {
	*quic.Listener
	accepted chan net.Conn
}

func (l quicListener) Accept() (net.Conn, error) { return <-l.accepted, nil }

type quicConn struct {
	*quic.Stream
	conn *quic.Conn
	sent atomic.Uint32
}

func (c *quicConn) Close() error        { go c.conn.CloseWithError(0, ""); return nil }
func (c *quicConn) LocalAddr() net.Addr { return c.conn.LocalAddr() }

func (c *quicConn) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(c.conn.RemoteAddr().(*net.UDPAddr).AddrPort())
}

// sendQUICDatagrams reports whether it has sent the frame.
func (l *link) sendQUICDatagrams(frame []byte) bool {
	if quicTrial != "datagrams" || len(frame) > 1100 {
		return false
	}
	c := l.socket.Conn.(*quicConn)
	numbered := append(binary.BigEndian.AppendUint32(nil, c.sent.Add(1)), frame...)
	return c.conn.SendDatagram(numbered) == nil && c.conn.SendDatagram(numbered) == nil
}

func (l *link) readQUICDatagrams() {
	var last uint32 // the lab does not reorder packets, so a copy follows its original
	for {
		numbered, err := l.socket.Conn.(*quicConn).conn.ReceiveDatagram(l.ctx)
		if err != nil || len(numbered) < 4 {
			return
		}
		number := binary.BigEndian.Uint32(numbered)
		if number > last && l.admit() == nil {
			last = number
			l.frame(numbered[4:])
		}
	}
}
