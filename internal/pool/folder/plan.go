package folder

import (
	"cmp"
	"errors"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/store"
)

var planFormat = codec.Define[plan]("lane plan", 1) // in `pool.db`; signed

// plan is an order for new validators that has no mandate yet. Only the store has it.
type plan struct {
	Order mandate.Create `codec:"1,order"` // what the guardian is to sign
	// LoggedBy is the log's last mandate at a time when the plan was not discarded, or zero.
	LoggedBy manifest.Digest `codec:"101,logged_by"`
	// Signature is the hot key's. The guardian may sign a plan unseen, so whoever can write to the store must not
	// choose it.
	Signature manifest.Signature   `codec:"2,signature,unsigned"`
	Named     bool                 `codec:"100,named"`    // a person has named the members
	LeftOut   []cluster.OperatorID `codec:"102,left_out"` // the operators that may take no member's place
	Unknown   codec.Unknown
	Original  codec.Original
}

var oldPlanFormat = codec.Define[oldPlan]("pool plan", 1) // of the old log, and only read: in `pool.db`; signed

// oldPlan is a plan from before the pool's migration. A later plan hides it.
type oldPlan struct {
	Order     poollog.Create     `codec:"1,order"`              // it is mandated as a creation order with the same terms
	Signature manifest.Signature `codec:"2,signature,unsigned"` // by the hot key
	Unknown   codec.Unknown
	Original  codec.Original
}

// ErrForeignPlan says that the folder's hot key has not signed the stored plan.
var ErrForeignPlan = errors.New("the plan was edited, or is from before the present hot key: " +
	"give it up with `splitkey pool discard`")

// Plan returns the stored plan, which has no keys if there is none. With ErrForeignPlan, it is fit only for counting.
func (f *Folder) Plan() (mandate.Create, error) {
	stored, digest, err := f.storedPlan()
	if stored == nil {
		return mandate.Create{}, err
	}
	if f.hotKey == nil || !manifest.KeyOf(f.hotKey).Signed(digest, stored.Signature) {
		return stored.Order, ErrForeignPlan
	}
	return stored.Order, nil
}

// PlanSeating reports whether a person has named the members of some keys, and which operators their plan leaves out.
// Only the stored plan says so. If it lacks one of the keys, their members may have been named, and so count as named.
func (f *Folder) PlanSeating(keys []mandate.NewKey) (named bool, leftOut []cluster.OperatorID, _ error) {
	stored, _, err := f.storedPlan()
	if stored == nil {
		return true, nil, err
	}
	isStored := map[manifest.Digest]bool{}
	for _, key := range stored.Order.Keys {
		isStored[key.ValidatorID] = true
	}
	others := slices.DeleteFunc(slices.Clone(keys), func(key mandate.NewKey) bool { return isStored[key.ValidatorID] })
	if len(others) == len(keys) {
		return true, nil, nil
	}
	return stored.Named || len(others) > 0, stored.LeftOut, nil
}

// storedPlan returns the plan in either format, or nil, and the digest that its signature covers.
func (f *Folder) storedPlan() (*plan, manifest.Digest, error) {
	stored, err := store.Document(f.Store, planFormat)
	if stored != nil {
		return stored, manifest.SignedDigest(planFormat, *stored), nil
	}
	old, oldErr := store.Document(f.Store, oldPlanFormat)
	if err != nil || old == nil {
		return nil, manifest.Digest{}, cmp.Or(err, oldErr)
	}
	order := mandate.Create{Scheme: mandate.SchemeBLS, Credentials: old.Order.Credentials, Gwei: old.Order.Gwei, Own: old.Order.Own}
	for _, move := range old.Order.Moves {
		order.Keys = append(order.Keys, mandate.NewKey{ValidatorID: move.ValidatorID, Members: move.Members})
	}
	return &plan{Order: order, Signature: old.Signature}, manifest.SignedDigest(oldPlanFormat, *old), nil
}

// SavePlan replaces the stored plan, and notes that its keys were planned here. The folder must have a hot key.
func (f *Folder) SavePlan(order mandate.Create, named bool, leftOut ...cluster.OperatorID) error {
	notes, err := f.Notes()
	if err != nil {
		return err
	}
	for _, key := range order.Keys {
		notes.plans[key.ValidatorID] = true
	}
	signed := plan{Order: order, Named: named, LeftOut: leftOut}
	signed.Signature = manifest.Sign(f.hotKey, manifest.SignedDigest(planFormat, signed))
	if err := notes.save(); err != nil {
		return err
	}
	return store.SaveDocument(f.Store, planFormat, &signed)
}

// DropPlan removes the stored plan.
func (f *Folder) DropPlan() error {
	return cmp.Or(store.SaveDocument(f.Store, oldPlanFormat, nil), store.SaveDocument(f.Store, planFormat, nil))
}

// NotePlanStands notes that the stored plan was not discarded when this was the log's last mandate.
// It leaves a plan alone that the hot key has not signed.
func (f *Folder) NotePlanStands(lastMandate manifest.Digest) error {
	stored, digest, err := f.storedPlan()
	if stored == nil || f.hotKey == nil || !manifest.KeyOf(f.hotKey).Signed(digest, stored.Signature) {
		return err
	}
	stored.LoggedBy = lastMandate
	stored.Signature = manifest.Sign(f.hotKey, manifest.SignedDigest(planFormat, *stored))
	return store.SaveDocument(f.Store, planFormat, stored)
}

// PlanLoggedBy returns what NotePlanStands has noted, or zero.
func (f *Folder) PlanLoggedBy() (manifest.Digest, error) {
	stored, _, err := f.storedPlan()
	if stored == nil {
		return manifest.Digest{}, err
	}
	return stored.LoggedBy, nil
}
