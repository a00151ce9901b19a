package folder

import (
	"errors"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/store"
)

var planFormat = codec.Define[plan]("lane plan", 1)

// plan is an order for new validators that has no mandate yet. Only the store has it.
type plan struct {
	Order mandate.Create `codec:"1,order"`
	// Signature is the hot key's. The guardian may sign a plan unseen, so whoever can write to the store must not
	// choose it.
	Signature manifest.Signature `codec:"2,signature,unsigned"`
	Unknown   codec.Unknown
	Original  codec.Original
}

// ErrForeignPlan says that the folder's hot key has not signed the stored plan.
var ErrForeignPlan = errors.New("the plan was edited, or is from before the present hot key: " +
	"give it up with `splitkey pool discard`")

// Plan returns the stored plan, which has no keys if there is none. With ErrForeignPlan, it is fit only for counting.
func (f *Folder) Plan() (mandate.Create, error) {
	stored, err := store.Document(f.Store, planFormat)
	if stored == nil {
		return mandate.Create{}, err
	}
	if f.hotKey == nil || !manifest.KeyOf(f.hotKey).Signed(manifest.SignedDigest(planFormat, *stored), stored.Signature) {
		return stored.Order, ErrForeignPlan
	}
	return stored.Order, nil
}

// SavePlan replaces the stored plan, and notes that its keys were planned here. The folder must have a hot key.
func (f *Folder) SavePlan(order mandate.Create) error {
	notes, err := f.Notes()
	if err != nil {
		return err
	}
	for _, key := range order.Keys {
		notes.plans[key.Ticket] = true
	}
	signed := plan{Order: order}
	signed.Signature = manifest.Sign(f.hotKey, manifest.SignedDigest(planFormat, signed))
	if err := notes.save(); err != nil {
		return err
	}
	return store.SaveDocument(f.Store, planFormat, &signed)
}

// DropPlan removes the stored plan.
func (f *Folder) DropPlan() error { return store.SaveDocument(f.Store, planFormat, nil) }
