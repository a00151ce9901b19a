package poolstate

import (
	"errors"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

var snapshotFormat = codec.Define[snapshot]("pool state", 1)

type snapshot struct {
	Pool       manifest.Digest   `codec:"1,pool_id"`
	Genesis    uint32            `codec:"2,genesis_time"`
	Progress   Progress          `codec:"3,progress"`
	Terms      Terms             `codec:"4,terms"`
	Validators []*Validator      `codec:"5,validators"`
	Cancelled  []manifest.Digest `codec:"6,cancelled_mandates"`
	Counted    []manifest.Digest `codec:"7,counted_bodies"`
	Charged    []manifest.Digest `codec:"8,charges"`
	Spent      []spending        `codec:"9,spent"`
}

type spending struct {
	HotKey manifest.Key `codec:"1,hot_key"`
	Bytes  int64        `codec:"2,bytes"`
}

// Snapshot returns the whole state, so that its reader need not check each proof again at its next start.
// Two states of one pool are the same just if their snapshots are.
func (s *State) Snapshot() []byte {
	saved := snapshot{
		Pool: s.Pool, Genesis: s.Genesis(), Progress: s.Progress, Terms: s.Terms,
		Cancelled: keysOf(s.cancelled), Counted: keysOf(s.counted), Charged: keysOf(s.charged),
	}
	for v := range s.Validators() {
		saved.Validators = append(saved.Validators, v)
	}
	for key, bytes := range s.spent.all() {
		saved.Spent = append(saved.Spent, spending{manifest.Key(key), bytes})
	}
	return snapshotFormat.Encode(&saved)
}

// Restore returns the state in a snapshot. The other arguments are those of New. After an error, fold the lane again.
//
// Nothing in a snapshot can be verified: whoever wrote it could hide a stop. So a reader must take only its own, guard
// it with a checksum or a signature, and then check that its list of records has the state's Word.
func Restore(definition manifest.PoolDefinition, genesis uint32, data []byte) (*State, error) {
	saved, rest, err := snapshotFormat.DecodeFirst(data)
	if err != nil {
		return nil, err
	}
	s := newState(definition, genesis, saved.Terms)
	switch {
	case len(rest) > 0 || len(s.Policies) == 0 || s.Policies[0].From != 0:
		return nil, errDamagedSnapshot
	case !s.Opened:
		return nil, errors.New("the snapshot is from before the pool's migration, and its old log may have grown since")
	case saved.Pool != s.Pool:
		return nil, errors.New("the snapshot is of another pool")
	case saved.Genesis != s.Genesis() && saved.Progress.Time != 0: // no record before genesis depends on its time
		return nil, errors.New("the snapshot goes by another genesis time")
	}
	s.Progress = saved.Progress
	s.cancelled, s.counted, s.charged = setOf(saved.Cancelled), setOf(saved.Counted), setOf(saved.Charged)
	for _, v := range saved.Validators {
		if v == nil {
			return nil, errDamagedSnapshot
		}
		s.validators = s.validators.with(v.Ticket, v)
	}
	for _, spent := range saved.Spent {
		s.spent = s.spent.with(manifest.Digest(spent.HotKey), spent.Bytes)
	}
	return s, nil
}

// Rebased returns what a snapshot of the state would restore to, under the genesis time of the pool's first state.
// It returns nil if a record may depend on that time.
func (s *State) Rebased(first *State) *State {
	if s.Time != 0 || s.Pool != first.Pool || s.Definition.HasOldLog() {
		return nil
	}
	next := s.clone()
	next.spec, next.chain = first.spec, first.chain
	return next
}

var errDamagedSnapshot = errors.New("the snapshot is damaged")

func keysOf(members set) (keys []manifest.Digest) {
	for key := range members.all() {
		keys = append(keys, key)
	}
	return keys
}

func setOf(keys []manifest.Digest) (members set) {
	for _, key := range keys {
		members = members.with(key, struct{}{})
	}
	return members
}
