package ceremonies

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

const (
	// speedLife keeps a pool from making us probe again and again, and gives each of its commands the same answer.
	speedLife = 24 * time.Hour
	// mostProbes bounds the memory of the probes that we take at once.
	mostProbes = 2 * keyapi.MostProbed
	// probesOfAKey allows for a restart, a failure and a change of the cap. probesOfAll bounds those of keys that a pool makes up.
	probesOfAKey, probesOfAll = 4, 256
	// probeCallTime leaves a probe time within a pool's usual timeout.
	probeCallTime = 3 * time.Second
)

// gauge is what we know of our speed.
type gauge struct {
	taking chan struct{} // a value for each probe that we take

	mu    sync.Mutex
	taken []probe // in the last speedLife

	measuring chan struct{} // a lock for the rest, which is held across waits
	speed     keyapi.Speed
	at        time.Time
	capMbit   uint32 // at that time
}

type probe struct {
	from manifest.Key
	at   time.Time
}

func newGauge() gauge {
	return gauge{taking: make(chan struct{}, mostProbes), measuring: make(chan struct{}, 1)}
}

// TakeProbe answers keyapi.TakeProbe.
func (a *Agent) TakeProbe(caller manifest.Key) (Takeover, error) {
	if !a.gauge.admit(caller, time.Now()) {
		return nil, errors.New("we have taken enough of your probes for now")
	}
	return func(ctx context.Context, conn net.Conn) error {
		select {
		case a.gauge.taking <- struct{}{}:
			defer func() { <-a.gauge.taking }()
			defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
			a.uplink.Swallow(conn)
		default:
		}
		return nil
	}, nil
}

// admit gives each key probesOfAKey probes in a speedLife.
func (g *gauge) admit(caller manifest.Key, now time.Time) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.taken = slices.DeleteFunc(g.taken, func(p probe) bool { return now.Sub(p.at) >= speedLife })
	callers := 0
	for _, p := range g.taken {
		if p.from == caller {
			callers++
		}
	}
	if callers >= probesOfAKey || len(g.taken) >= probesOfAll {
		return false
	}
	g.taken = append(g.taken, probe{caller, now})
	return true
}

// Speed answers keyapi.MeasureSpeed.
func (a *Agent) Speed(log *poolstate.State, peers []cluster.OperatorID) (keyapi.Speed, error) {
	var ctx context.Context
	if err := a.change(func() error { ctx = a.running; return nil }); err != nil {
		return keyapi.Speed{}, err
	}
	g := &a.gauge
	g.measuring <- struct{}{}
	defer func() { <-g.measuring }()
	if time.Since(g.at) < speedLife && g.capMbit == a.uplink.Cap() {
		return g.speed, nil
	}
	conns := make([]net.Conn, min(len(peers), keyapi.MostProbed))
	fanout.Over(len(conns), len(conns), func(i int) {
		if record, known := log.Operators[peers[i]]; known {
			conns[i] = a.callForProbe(ctx, log.Pool, record)
		}
	})
	if conns = slices.DeleteFunc(conns, func(conn net.Conn) bool { return conn == nil }); len(conns) == 0 {
		return keyapi.Speed{}, errors.New("none of those peers takes a probe")
	}
	capMbit := a.uplink.Cap()
	perSecond, roundTrip, err := a.uplink.Measure(ctx, conns)
	if err != nil {
		return keyapi.Speed{}, err
	}
	g.at, g.capMbit = time.Now(), capMbit
	g.speed = keyapi.Speed{BytesPerSecond: uint64(perSecond), RoundTrip: roundTrip, ProcessorPercent: uint32(100 * a.processors.Share())}
	return g.speed, nil
}

// callForProbe returns nil if the peer takes none.
func (a *Agent) callForProbe(ctx context.Context, pool manifest.Digest, peer manifest.OperatorRecord) net.Conn {
	calling, cancel := context.WithTimeout(ctx, probeCallTime)
	defer cancel()
	conn, err := a.Logs.Call(calling, pool, peer)
	if err != nil {
		return nil
	}
	if conn.Version >= keyapi.ProbesVersion {
		result, err := keyapi.TakeProbe.AskOne(conn, keyapi.None{}, probeCallTime/2)
		if cmp.Or(err, result.Err(), conn.SetDeadline(time.Time{})) == nil {
			return a.relayed.pace(conn, peer.Identity)
		}
	}
	_ = conn.Close()
	return nil
}
