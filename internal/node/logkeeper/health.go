package logkeeper

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/lane"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// DefaultRoomMiB is the room of each pool's log. Only its gas bounds a log, so an operator that serves several pools
// gives each a room. The default holds all that one hot key may write in a pool of 400,000 validators.
const DefaultRoomMiB = 2048

var errFull = errors.New("our copy has filled its room")

// room returns how many bytes a pool's log may take, and whether there is any bound.
func (k *Keeper) room() (bytes int64, bounded bool) {
	return int64(cmp.Or(k.RoomMiB, DefaultRoomMiB)) << 20, len(k.linkedPools()) > 1
}

// checkRoom fails if the file could not take the head's records and the next one.
func (p *pool) checkRoom(next anchor.Header) error {
	needed := framingOf(next) + int64(min(next.Size, lane.MaxBody))
	if room, bounded := p.keeper.room(); bounded && p.archive.size()+needed > room {
		return fmt.Errorf("%w of %d MiB, until we raise our setting pool_log_mib", errFull, room>>20)
	}
	return nil
}

// ShortOfRoom returns, in order, the names of the pools whose logs take three quarters of their room or more.
func (k *Keeper) ShortOfRoom() (names []string) {
	room, bounded := k.room()
	for _, p := range k.pools() {
		if bounded && p.published.Load() != nil && p.archive.size() >= room/4*3 {
			names = append(names, p.definition.Name)
		}
	}
	slices.Sort(names)
	return names
}

// Cause says why a log cannot be read, for whoever must say how to fix that.
type Cause string

// The causes.
const (
	NoAPI        Cause = "no_execution_api"
	WrongChain   Cause = "wrong_chain"
	NotDeployed  Cause = "not_deployed"
	Contradicted Cause = "contradicted"
	NotMigrated  Cause = keyapi.LacksOldLog
	LaterVersion Cause = "later_version"
	Full         Cause = "full"
	StaleFinal   Cause = "stale_final_block"
	NoWitness    Cause = "no_beacon_node"
	NoProof      Cause = "no_proof"
	NodeFails    Cause = "node_fails"
)

// CauseOf returns the cause of a failed reading.
func CauseOf(err error) Cause {
	for _, known := range []struct {
		err   error
		cause Cause
	}{
		{ErrContradiction, Contradicted}, {poolstate.ErrOldLog, NotMigrated}, {poolstate.ErrVersion, LaterVersion},
		{errFull, Full}, {execution.ErrWrongChain, WrongChain}, {execution.ErrNotDeployed, NotDeployed},
		{execution.ErrNoAPI, NoAPI}, {ErrNoNode, NoAPI}, {errStaleFinal, StaleFinal},
		{execution.ErrNoWitness, NoWitness}, {execution.ErrNoProof, NoProof},
	} {
		if errors.Is(err, known.err) {
			return known.cause
		}
	}
	return NodeFails
}

// Health is how the reading of one pool's log is doing.
type Health struct {
	Pool         string      `json:"pool"`
	Node         string      `json:"execution_node,omitempty"` // of the last head
	FinalRecords int         `json:"final_records"`
	HeadRecords  int         `json:"head_records"`
	Reach        *duty.Epoch `json:"reach,omitempty"`
	HeadEpoch    *duty.Epoch `json:"head_epoch,omitempty"`
	Problem      string      `json:"problem,omitempty"` // why the last reading failed
	Cause        Cause       `json:"cause,omitempty"`
	Unsaved      string      `json:"unsaved,omitempty"` // why the last save did
}

// Health returns how each pool's log is doing, by the pool's name. It leaves out those that are still being loaded.
func (k *Keeper) Health() (all []Health) {
	for _, p := range k.pools() {
		r := p.published.Load()
		if r == nil {
			continue
		}
		h := Health{
			Pool: p.definition.Name, FinalRecords: r.final.list.Len(), HeadRecords: r.head.list.Len(),
		}
		if reach, known := r.reach(); known && r.mark.Time > 0 {
			h.Reach = &reach
		}
		if epoch, known := r.headEpoch(); known {
			if h.Node = r.headNode.Name(); r.headBlock.Time > 0 {
				h.HeadEpoch = &epoch
			}
		}
		if problem := cmp.Or(r.problem, r.finalLags); problem != nil {
			h.Problem, h.Cause = strings.ReplaceAll(problem.Error(), "\n", "; "), CauseOf(problem)
		}
		if r.unsaved != nil {
			h.Unsaved = r.unsaved.Error()
		}
		all = append(all, h)
	}
	slices.SortFunc(all, func(a, b Health) int { return strings.Compare(a.Pool, b.Pool) })
	return all
}
