package coordinator

import (
	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Whoever can write the store can put back an earlier state of it, which knows of no deposit. So the store alone never
// makes a deposit a fresh one: only the folder that has dealt a key writes it as that, and its own files say
// whether it has done so.

const dealtHereFile = "dealt-here.json"

var dealtHereFormat = codec.Define[dealtHere]("keys dealt here", 1)

// dealtHere names the first sharings of the new keys that this folder has dealt.
type dealtHere struct {
	Sharings []manifest.Digest `codec:"1,sharings"`
	Unknown  codec.Unknown
}

// loadDealtHere takes a damaged file for an empty one. Its deposits are then written as perhaps sent already.
func (p *Pool) loadDealtHere() map[manifest.Digest]bool {
	sharings := map[manifest.Digest]bool{}
	if file, err := manifest.Load(p.path(dealtHereFile), dealtHereFormat); err == nil {
		for _, digest := range file.Sharings {
			sharings[digest] = true
		}
	}
	return sharings
}

// wasDealt reports whether the log has one of these as a validator's first sharing.
func wasDealt(v *validator, sharings map[manifest.Digest]bool) bool {
	return v != nil && len(v.Generations) > 0 && sharings[lastSharing(v, 0).Digest]
}

// noteDealtHere comes before the sharings of some jobs are logged.
func (p *Pool) noteDealtHere(jobs []*job) error {
	var fresh []manifest.Digest
	for _, j := range jobs {
		if j.generation == 0 && j.secret == nil && j.dealt != nil {
			fresh = append(fresh, j.dealt.Digest())
		}
	}
	if len(fresh) == 0 {
		return nil
	}
	for digest := range p.loadDealtHere() {
		fresh = append(fresh, digest)
	}
	return disk.Save(p.path(dealtHereFile), dealtHereFormat.EncodeText(&dealtHere{Sharings: fresh}))
}
