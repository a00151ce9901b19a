package ceremonies

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/ceremony"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

const (
	// gatherTime is how long we wait for a member. It is over longestPause, so that members who pause in turn still meet.
	gatherTime = time.Minute
	// directGrace is how long a connection through forwarders waits for a direct one.
	directGrace = 3 * time.Second
)

var errAbsent = errors.New("it does not answer, or does not come to a meeting")

// Takeover is the use of a connection after a step's answer. The connection ends when it returns.
type Takeover func(ctx context.Context, conn net.Conn) error

// Join answers keyapi.JoinCeremony. The caller has checked that the connection's keys come from ML-KEM.
func (a *Agent) Join(pool manifest.Digest, caller manifest.Key, q keyapi.CeremonyCall) (Takeover, error) {
	j := a.find(pool, q.Validator)
	if j == nil || j.order.Digest() != q.Order {
		return nil, errNoCeremony
	}
	seat, isMember := j.order.SeatOf(caller)
	if !isMember {
		return nil, errors.New("the caller is no member of the ceremony")
	}
	return func(ctx context.Context, conn net.Conn) error {
		ctx, closed := context.WithCancel(ctx)
		defer closed()
		select {
		case j.offers[seat] <- notifyingConn{conn, closed}:
			<-ctx.Done()
		case <-ctx.Done():
		case <-a.running.Done():
		case <-time.After(gatherTime):
		}
		return nil
	}, nil
}

type notifyingConn struct {
	net.Conn
	closed func()
}

func (c notifyingConn) Close() error {
	defer c.closed()
	return c.Conn.Close()
}

// SendTable answers keyapi.FetchTable and FetchTableFrom. A table is no secret, but it is large.
func (a *Agent) SendTable(log *poolstate.State, caller manifest.Key, q keyapi.TableRest) (Takeover, error) {
	v, _ := a.ShareDB.Contents().Of(log.Pool, q.Validator)
	if v.Izar == nil {
		return nil, errors.New("we have no leanXMSS key of the validator")
	}
	var members []cluster.OperatorID
	if logged := log.Validator(v.Newest().ValidatorID); logged != nil {
		for _, generation := range logged.Generations {
			members = append(members, generation.Members...)
		}
	}
	if caller != log.HotKey.Key && log.Committee(members).PlaceOf(caller) < 0 {
		return nil, errors.New("a table goes only to the pool, and to the validator's members")
	}
	path := a.tables.TablePath(v.Izar.Certificate.Key)
	file, err := os.Stat(path)
	if err != nil {
		return nil, errors.New("we have lost the table")
	}
	if q.From > uint64(file.Size()) {
		return nil, errors.New("our table is not so long")
	}
	return func(_ context.Context, conn net.Conn) error {
		table, err := os.Open(path)
		if err != nil {
			return err
		}
		rest := io.NewSectionReader(table, int64(q.From), file.Size())
		return errors.Join(ceremony.SendTable(a.uplink, a.relayed.pace(conn, caller), rest), table.Close())
	}, nil
}

// candidate is a connection at whose other end the member is about to meet us. It is closed unless keep reports true.
type candidate struct {
	net.Conn
	keep     func() bool
	goesDeep bool
}

// goingDeep is the byte of a member that can have ceremony.DeepLeaves under way. One on v0.3.1 sends zero, and takes any byte.
const goingDeep = 1

// connect is a ceremony.Venue's. Each of the two members calls the other, since one behind NAT can call directly, and can be
// called only through forwarders. The higher seat sends a byte on each connection, and the lower answers on the one it chooses.
func (j *job) connect(ctx context.Context, seat txmss.Seat) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, gatherTime)
	defer cancel()
	chooses, candidates := j.member.Seat() < seat, make(chan candidate)
	greet := func(conn net.Conn) (err error) {
		keep := context.AfterFunc(ctx, func() { _ = conn.Close() })
		if err = conn.SetDeadline(time.Time{}); err == nil && !chooses {
			_, err = conn.Write([]byte{goingDeep})
		}
		heard := []byte{0}
		if err == nil {
			_, err = io.ReadFull(conn, heard)
		}
		if err != nil {
			_ = conn.Close()
			return errAbsent
		}
		select {
		case candidates <- candidate{conn, keep, heard[0] >= goingDeep}:
		case <-ctx.Done():
		}
		return nil
	}
	failures, called := make(chan error), make(chan struct{}, 1)
	go j.keepCalling(ctx, seat, greet, called, failures)

	var chosen candidate
	var graceOver <-chan time.Time
	for why, isChosen := errAbsent, false; !isChosen; {
		select {
		case <-ctx.Done():
			return nil, why
		case why = <-failures:
		case conn := <-j.offers[seat]:
			wait.Signal(called)
			go func() { _ = greet(conn) }() // the other end will call again
		case chosen = <-candidates:
			if isChosen = !chooses || !ceremony.IsRelayed(chosen); graceOver == nil {
				graceOver = time.After(directGrace)
			}
		case <-graceOver:
			isChosen = true
		}
	}
	if chooses {
		if _, err := chosen.Write([]byte{goingDeep}); err != nil {
			return nil, err
		}
	}
	if !chosen.keep() {
		return nil, errAbsent
	}
	j.isShallow[seat].Store(!chosen.goesDeep)
	return j.relayed.pace(chosen.Conn, j.order.Members[seat]), nil
}

// keepCalling calls a seat until a call has been greeted. After one through forwarders it tries once more, since a member that
// was just starting may have shown up there first.
func (j *job) keepCalling(ctx context.Context, seat txmss.Seat, greet func(net.Conn) error, called <-chan struct{}, failures chan<- error) {
	for pause, isFirst := shortestPause, true; ctx.Err() == nil; pause = min(2*pause, longestPause) {
		conn, err := j.call(ctx, seat)
		if err == nil && isFirst && ceremony.IsRelayed(conn) {
			isFirst = false
			go func() { _ = greet(conn) }()
			continue
		}
		if err == nil {
			err = greet(conn)
		}
		if err == nil {
			return
		}
		select {
		case failures <- err:
		case <-ctx.Done():
		}
		wait.ForSignalWithin(ctx, called, pause)
	}
}

func (j *job) allGoDeep() bool {
	return !slices.ContainsFunc(j.otherSeats(), func(seat txmss.Seat) bool { return j.isShallow[seat].Load() })
}

func (j *job) call(ctx context.Context, seat txmss.Seat) (net.Conn, error) {
	conn, err := j.dial(ctx, seat)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	result, err := keyapi.JoinCeremony.AskOne(conn, keyapi.CeremonyCall{Validator: j.order.Validator, Order: j.order.Digest()}, answerTime)
	if err = cmp.Or(err, result.Err()); err != nil {
		_ = conn.Close()
		return nil, err
	}
	return conn, nil
}

func (j *job) dial(ctx context.Context, seat txmss.Seat) (*keyapi.Conn, error) {
	record, known := j.recordOf(seat)
	if !known {
		return nil, errors.New("our copy of the pool's log does not list it")
	}
	return j.Logs.Call(ctx, j.order.Pool, record)
}

func (j *job) recordOf(seat txmss.Seat) (_ manifest.OperatorRecord, known bool) {
	if log := j.Logs.Head(j.order.Pool); log != nil {
		for _, record := range log.Operators {
			if record.Identity == j.order.Members[seat] {
				return record, true
			}
		}
	}
	return manifest.OperatorRecord{}, false
}
