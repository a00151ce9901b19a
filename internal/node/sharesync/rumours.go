package sharesync

import (
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// rumours has the validators of which a party has said that it knows a later generation than we do. Its certificate
// can be lost, above all among the many that come after a restore, so we ask that party until one has come.
// A liar gains only our questions.
type rumours map[tbls.PublicKey]rumour

type rumour struct {
	ours    uint32 // our newest generation at the time
	tellers []manifest.Key
}

func (r rumours) note(v sharedb.ValidatorShares, teller manifest.Key, generations uint32) {
	newest := v.Newest()
	if generations <= newest.Generation+1 || !slices.Contains(v.Parties(), teller) {
		return
	}
	heard := r[newest.PublicKey]
	heard.ours = newest.Generation
	if !slices.Contains(heard.tellers, teller) {
		heard.tellers = append(heard.tellers, teller)
	}
	r[newest.PublicKey] = heard
}

// addTellers adds whom to ask about each open rumour, and forgets the others.
func (r rumours) addTellers(c *sharedb.Contents, whom map[tbls.PublicKey][]manifest.Key) {
	for key, heard := range r {
		if v, known := c.Validators.Find(key); known && v.Newest().Generation == heard.ours {
			whom[key] = append(whom[key], heard.tellers...)
		} else {
			delete(r, key)
		}
	}
}
