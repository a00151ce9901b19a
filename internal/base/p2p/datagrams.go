package p2p

import (
	"net"
	"net/netip"

	"github.com/splitkey/splitkey/internal/base/datagram"
	"github.com/splitkey/splitkey/internal/base/sockets"
)

// secretLabel names the secret of a link's flow among those that TLS can export.
const secretLabel = "EXPORTER-splitkey datagrams"

// openPort opens UDP at the address where the listener has TCP. Without UDP it returns nil, and streams carry all.
func openPort(cfg Config, listener net.Listener) (*datagram.Port, error) {
	network, carriesUDP := cfg.Sockets.(sockets.UDPNetwork)
	if !carriesUDP {
		return nil, nil
	}
	socket, err := network.ListenUDP(listener.Addr().String())
	if err != nil {
		return nil, err
	}
	return datagram.Open(socket, addrPort(listener.Addr()).Port()), nil
}

func (n *network) closePort() {
	if n.port != nil {
		_ = n.port.Close() // fails only if it is closed already
	}
}

// addrPort returns no valid address for the end of a forwarded link.
func addrPort(address net.Addr) netip.AddrPort {
	tcp, _ := address.(*net.TCPAddr)
	return tcp.AddrPort()
}

// startFlow gives the link its datagrams. Both sides do so unasked: a flow whose probes get no answer stays down.
func (l *link) startFlow() {
	port := l.peer.network.port
	remote := addrPort(l.socket.RemoteAddr())
	if port == nil || !remote.IsValid() {
		return
	}
	state := l.conn.ConnectionState()
	secret, err := state.ExportKeyingMaterial(secretLabel, nil, datagram.SecretSize)
	if err != nil {
		return // TLS 1.3 always exports
	}
	terms := datagram.Terms{
		Secret: [datagram.SecretSize]byte(secret),
		Peer:   uint32(l.peer.ID),
		First:  l.peer.weChoose(),
		Local:  addrPort(l.socket.LocalAddr()),
		Remote: remote,

		Overdue: l.peer.network.dropsOverdue,
		HasTime: l.peer.network.hasTime,
	}
	l.peer.mu.Lock()
	defer l.peer.mu.Unlock()
	if !l.retired {
		l.flow = port.Add(terms, l)
	}
}

// Deliver implements datagram.Link. A frame costs the peer's budget the same, whichever way it has come.
func (l *link) Deliver(frame []byte) {
	if l.admit() != nil || l.spend(&l.peer.bytes, headerSize+len(frame)) != nil {
		return
	}
	l.peer.network.handler.Frame(l.peer.ID, frame)
}

// RepairsWait implements datagram.Link.
func (l *link) RepairsWait() {
	l.peer.mu.Lock()
	defer l.peer.mu.Unlock()
	if !l.retired && l.liveness <= expecting {
		l.watchRepair()
	}
	l.wakeWriter()
}

// takeRepair returns the signal that announces the flow's next repair, and the frame. It needs peer.mu held.
func (l *link) takeRepair() (signal header, frame []byte) {
	if l.flow == nil {
		return 0, nil
	}
	repair, found := l.flow.TakeRepair()
	if !found {
		return 0, nil
	}
	return signalRepair | header(repair.Number), repair.Frame
}

// isRepeated reports whether the frame that was just read is a repair of one that came by datagram after all.
func (l *link) isRepeated() bool {
	announced := l.repair
	l.repair = 0
	return announced != 0 && l.flow != nil && !l.flow.IsNewRepair(uint32(announced.argument()))
}

// usesDatagrams needs p.mu held.
func (p *peer) usesDatagrams() bool {
	for _, l := range p.links {
		if l.flow != nil && l.flow.Up() {
			return true
		}
	}
	return false
}
