package ceremonies

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/base/mpc"
	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/keys/ceremony"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/keyenv"
)

const (
	shortestPause = time.Second
	longestPause  = 30 * time.Second
	answerTime    = 10 * time.Second
	// forgottenAfter ends a ceremony that makes no progress, as when the others have abandoned it while we were away.
	forgottenAfter = 14 * 24 * time.Hour
)

// job takes one ceremony from its order to the proof of possession.
type job struct {
	*Agent
	member    *ceremony.Member
	order     *ceremony.Order
	offers    [txmss.Members]chan net.Conn // the calls of each seat, for the next meeting
	isShallow [txmss.Members]atomic.Bool   // what each seat has said on its last connection
	problem   atomic.Pointer[string]
	stop      func() // returns once the job has stopped. It needs Agent.changing, as start does
}

func newJob(a *Agent, member *ceremony.Member) *job {
	j := &job{Agent: a, member: member, order: member.Order(), stop: func() {}}
	j.problem.Store(new(string))
	for seat := range j.offers {
		j.offers[seat] = make(chan net.Conn)
	}
	return j
}

func (j *job) progress() keyapi.CeremonyProgress {
	p := j.member.Progress()
	if p.Stage != keyapi.StageLeaves && p.Stage != keyapi.StageCharter || p.Futile > 0 {
		p.Problem = *j.problem.Load()
	}
	p.NeedsResharing = p.Pledged && !j.isOvertaken()
	return p
}

func (j *job) isHalted() bool { return j.member.Progress().Stage == keyapi.StageHalted }

func (j *job) held() *izarkey.Holding { return j.holding(j.order.Pool, j.order.Validator) }

// start takes a certificate that the pool has shown, or nil.
func (j *job) start(shown *izarkey.Certificate) {
	ctx, cancel := context.WithCancel(j.running)
	var running sync.WaitGroup
	running.Go(func() { j.run(ctx, shown) })
	j.stop = func() {
		cancel()
		running.Wait()
	}
}

// halt lets a member that has the key go on, since nothing undoes that.
func (j *job) halt() (err error) {
	if j.stop(); j.find(j.order.Pool, j.order.Validator) == nil { // it has just ended by itself
		return nil
	}
	if j.held() == nil {
		err = j.member.SetHalted(true)
	}
	if !j.isHalted() {
		j.start(nil)
	}
	return err
}

func (j *job) resume(shown *izarkey.Certificate) error {
	if err := j.member.SetHalted(false); err != nil {
		return err
	}
	j.start(shown)
	return nil
}

func (j *job) run(ctx context.Context, shown *izarkey.Certificate) {
	for pause := shortestPause; ; pause = min(2*pause, longestPause) {
		began := time.Now()
		err := j.try(ctx, shown)
		if err != nil && ctx.Err() != nil {
			return
		}
		if err == nil || j.isPointless() {
			if err = j.erase(j); err == nil {
				j.Log.Info("a ceremony has ended", "validator", j.order.Validator, "has_key", j.held() != nil)
				return
			}
		}
		problem := fmt.Sprintf("%.300s", err)
		if *j.problem.Swap(&problem) != problem || errors.Is(err, mpc.ErrLie) {
			j.Log.Warn("a ceremony is held up, and tries again", "validator", j.order.Validator, "error", problem)
		}
		if j.member.Progress().Stalled < time.Since(began) {
			pause = shortestPause
		}
		if !wait.Sleep(ctx, pause) {
			return
		}
	}
}

// isPointless reports whether to give the ceremony up. A pledged member's secrets may be those of a certified key.
// It keeps them for as long as the generation is the newest, and for a while at least.
func (j *job) isPointless() bool {
	p := j.member.Progress()
	overtaken, forgotten := j.isOvertaken(), p.Stalled > forgottenAfter && j.Host.Placed()
	if p.Pledged || j.held() != nil {
		return overtaken && forgotten
	}
	return overtaken || forgotten
}

// try returns nil once nothing is left to do.
func (j *job) try(ctx context.Context, certificate *izarkey.Certificate) (err error) {
	if j.held() != nil {
		return j.prove(ctx)
	}
	if certificate == nil {
		if certificate, err = j.certificate(ctx); err != nil {
			return err
		}
	}
	j.problem.Store(new(string))
	if err := j.install(ctx, certificate); err != nil {
		return err
	}
	return j.prove(ctx)
}

// certificate returns our charter's certificate: one that a peer has already, or else that of a meeting.
func (j *job) certificate(ctx context.Context) (*izarkey.Certificate, error) {
	if j.member.HasCharter() {
		standings, _ := j.askAll(ctx)
		if certificate := j.findCertificate(standings); certificate != nil {
			return certificate, nil
		}
		isShown := slices.ContainsFunc(standings[:], func(s keyapi.CeremonyStanding) bool { return j.isOurs(s.Certificate) })
		if isShown { // that member comes to no meeting
			return nil, j.whyNotTaken()
		}
	}
	log := j.Logs.Head(j.order.Pool)
	if log == nil {
		return nil, keyenv.ErrNoLog
	}
	venue := ceremony.Venue{
		Connect: j.connect, AllGoDeep: j.allGoDeep,
		Present: func() (epoch, slots uint64) {
			spec := log.Definition.Network.Spec(log.Definition.ChainSpec)
			return uint64(log.EpochAt(j.Host.Now())), uint64(spec.SlotsPerEpoch)
		},
		CheckStands: func() error {
			return cmp.Or(j.order.CheckStands(cmp.Or(j.Logs.Head(j.order.Pool), log)), j.checkDisk(0))
		},
	}
	if err := venue.CheckStands(); err != nil {
		return nil, err
	}
	for seat := range txmss.Seat(txmss.Members) {
		record, _ := j.recordOf(seat)
		venue.Names[seat] = record.Name
	}
	return j.member.Meet(ctx, venue)
}

// askAll returns what each other member says of the key. It is zero for one that does not answer.
func (j *job) askAll(ctx context.Context) (standings [txmss.Members]keyapi.CeremonyStanding, answered [txmss.Members]bool) {
	ctx, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	var calls sync.WaitGroup
	for _, seat := range j.otherSeats() {
		calls.Go(func() {
			if conn, err := j.dial(ctx, seat); err == nil {
				context.AfterFunc(ctx, func() { _ = conn.Close() })
				if result, err := keyapi.ShowIzarKey.AskOne(conn, j.order.Validator, answerTime); cmp.Or(err, result.Err()) == nil {
					standings[seat], answered[seat] = result.Answer, true
				}
			}
		})
	}
	calls.Wait()
	return standings, answered
}

func (j *job) otherSeats() (seats []txmss.Seat) {
	for i := txmss.Seat(1); i < txmss.Members; i++ {
		seats = append(seats, (j.member.Seat()+i)%txmss.Members)
	}
	return seats
}

// install puts the key into the vault.
func (j *job) install(ctx context.Context, c *izarkey.Certificate) error {
	h, err := j.member.Holding(c)
	if err != nil {
		return err
	}
	path, err := j.findTable(ctx, c)
	if err != nil {
		return err
	}
	reveals, err := j.member.Reveals(ctx)
	if err != nil {
		return err
	}
	return j.ShareDB.InstallIzarKey(j.tables, h, path, reveals)
}

// findTable returns the path of the certified table. If our disk was restored, that comes from a peer. We have signed its
// hash, so it is still one that we made ourselves.
func (j *job) findTable(ctx context.Context, c *izarkey.Certificate) (_ string, err error) {
	// A crash may have come between the table's move and the vault's save.
	fetched := filepath.Join(j.member.Dir, "fetched")
	for _, path := range []string{j.member.TablePath(), j.tables.TablePath(c.Key), fetched} {
		if ceremony.CheckTable(c, path) == nil {
			return path, nil
		}
	}
	fetch := ceremony.Fetch{Certificate: c, Path: fetched, Uplink: j.uplink}
	if err := j.checkDisk(fetch.Lacking()); err != nil {
		return "", err
	}
	for _, seat := range j.otherSeats() {
		if err = fetch.From(ctx, func() (*keyapi.Conn, error) { return j.dial(ctx, seat) }); err == nil {
			return fetched, nil
		}
	}
	return "", fmt.Errorf("no member has sent the certified table: %w", err)
}

// prove stores the proof of possession, which any three members make.
func (j *job) prove(ctx context.Context) error {
	held := j.held()
	if held == nil || len(held.Possession) > 0 {
		return nil
	}
	h, err := j.member.Holding(&held.Certificate)
	if err != nil {
		return err
	}
	entry, path, err := j.tables.Leaf(&h.Certificate, txmss.PossessionLeaf)
	if err != nil {
		return err
	}
	j.member.BeginProof(&h.Certificate, entry, path)
	for pause := shortestPause / 16; len(h.Possession) == 0; pause += pause / 2 {
		if pause > longestPause || !wait.Sleep(ctx, pause) {
			return errors.New("too few members have sent their shares of the proof of possession")
		}
		standings, _ := j.askAll(ctx)
		for _, seat := range j.otherSeats() {
			if h.Possession = j.member.Hear(seat, standings[seat]); h.Possession != nil {
				break
			}
		}
	}
	var refused error
	err = j.ShareDB.Update(func(c *sharedb.Contents) bool {
		refused = c.AddIzarKey(h)
		return refused == nil
	})
	return cmp.Or(refused, err)
}
