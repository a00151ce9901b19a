package sharesync

import (
	"errors"
	"weak"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// This file has the two ways in which news reaches the share database: a certificate, and a change of a pool's log.

// Learn saves certificates, which the caller has verified. If one is new to us, Learn tells that validator's past and
// present members. laterRecords may be nil.
func (y *Syncer) Learn(
	certificates []*manifest.Certificate, laterRecords func(*manifest.Sharing) []manifest.OperatorRecord,
) error {
	if len(certificates) == 0 {
		return nil
	}
	backed, unbacked := y.sortByLog(certificates)
	_, begun, noChain := y.Epoch()
	beforeGenesis := noChain == nil && !begun
	var news []tbls.PublicKey
	reshared, changed := 0, false
	err := y.ShareDB.Update(func(c *sharedb.Contents) bool {
		for _, cert := range backed {
			if laterRecords != nil {
				cert.Records = append(cert.Records, laterRecords(&cert.Sharing)...)
			}
			if c.Learn(cert, beforeGenesis) {
				if final := y.Logs.FinalEvenIfStopped(cert.Pool); final != nil {
					c.AdvanceIzarKey(final, cert.ValidatorID)
				}
				changed = true
				news = append(news, cert.PublicKey)
				reshared += int(min(cert.Generation, 1))
			}
		}
		// Our log may be behind, or gone. The new share waits for the log, but the old one must stop: our own committee has
		// handed it over.
		for _, cert := range unbacked {
			changed = c.EndUnbacked(cert) || changed
		}
		return changed
	})
	if err != nil || !changed {
		return err
	}
	y.LogsChanged() // what we lack has changed
	if reshared > 0 {
		y.Log.Info("validators were reshared", "count", reshared)
	}
	y.announce(news)
	return nil
}

// sortByLog tells the certificates that their pools' final logs back from the rest.
func (y *Syncer) sortByLog(all []*manifest.Certificate) (backed []sharedb.Backed, unbacked []*manifest.Certificate) {
	now := y.Present()
	for _, cert := range all {
		log := y.logOf(cert.Pool)
		if log.Final == nil {
			log.Final = y.Logs.FinalEvenIfStopped(cert.Pool)
		}
		if withLog, err := sharedb.Back(log, cert, now); err == nil {
			backed = append(backed, withLog)
		} else {
			unbacked = append(unbacked, cert)
		}
	}
	return backed, unbacked
}

// logOf reads the reach first, so that the final state is at least as far.
func (y *Syncer) logOf(pool manifest.Digest) sharedb.Log {
	reach, _ := y.Logs.Reach(pool)
	return sharedb.Log{Reach: reach, Final: y.Logs.Final(pool), Head: y.Logs.Head(pool)}
}

// followed is what came of our last look at one pool's log.
type followed struct {
	basis        basis
	needsPresent bool // the log has more policies than the vault keeps
	hadRead      bool // this process had read the chain by then
	lacking      int
	behind       []tbls.PublicKey
}

// basis is all that a look at a log depends on. The pointers are weak, so that they keep no old copy in memory.
type basis struct {
	final, head weak.Pointer[poolstate.State]
	contents    weak.Pointer[sharedb.Contents]
	present     sharedb.Present // only with needsPresent
	behindVault bool
}

func (y *Syncer) basisOf(log sharedb.Log, needsPresent bool) basis {
	c := y.ShareDB.Contents()
	b := basis{final: weak.Make(log.Final), head: weak.Make(log.Head), contents: weak.Make(c), behindVault: c.IsAheadOf(log)}
	if needsPresent {
		b.present = y.Present()
	}
	return b
}

func (y *Syncer) awaitsPresent() bool {
	for _, last := range y.followed {
		if last.needsPresent && !last.basis.present.Known {
			return true
		}
	}
	return false
}

// followLogs brings into force what has changed in the pools' logs, and counts the shares that we lack.
// One pool's failure holds up no other.
func (y *Syncer) followLogs() (failures error) {
	all := map[manifest.Digest]followed{}
	lacking := 0
	y.behind = nil
	for _, pool := range y.Logs.Pools() {
		_, hasRead := y.Logs.HeadEpoch(pool) // before the log, which is then at least as far
		log, last := y.logOf(pool), y.followed[pool]
		if log.Final == nil {
			continue
		}
		if chain := y.Host.Chain(); last.hadRead && chain != nil {
			log.WatchedIn, _ = chain.SlotAt(y.Host.Now())
		}
		if y.basisOf(log, last.needsPresent) != last.basis {
			look, err := y.follow(log)
			if failures = errors.Join(failures, err); err == nil {
				last = look
			}
		}
		last.hadRead = hasRead || y.followed[pool].hadRead
		all[pool] = last
		lacking += last.lacking
		y.behind = append(y.behind, last.behind...)
	}
	y.followed = all
	if before := y.lacking.Swap(int64(lacking)); int64(lacking) > before {
		y.Log.Warn("a pool's log gives us seats for which we have no share, as after a restore from an old backup: "+
			"ask the pool to refresh those validators", "count", lacking)
	}
	return failures
}

func (y *Syncer) follow(log sharedb.Log) (followed, error) {
	if err := y.Learn(y.ShareDB.Contents().FirstCertificates(log.Final), nil); err != nil {
		return followed{}, err
	}
	look := followed{needsPresent: y.ShareDB.Contents().NeedsPresent(log.Final)}
	look.basis = y.basisOf(log, look.needsPresent)
	now := y.Present()
	if c := y.ShareDB.Contents(); !c.WouldFollow(log, now) {
		look.lacking, look.behind = c.Lacking(log.Final), c.Behind(log.Final)
		return look, nil
	}
	return look, y.ShareDB.Update(func(c *sharedb.Contents) bool {
		changed := c.Follow(log, now)
		look.lacking, look.behind = c.Lacking(log.Final), c.Behind(log.Final)
		return changed
	})
}

// Lacking counts the validators that a pool's log gives us a seat for, and of which we have no share to sign with.
func (y *Syncer) Lacking() int { return int(y.lacking.Load()) }
