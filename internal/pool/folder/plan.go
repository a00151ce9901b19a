package folder

import (
	"cmp"
	"crypto/rand"
	"errors"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/store"
)

var planFormat = codec.Define[plan]("lane plan", 1) // in `pool.db`; signed

// plan is an order for new validators that has no mandate yet. Only the store has it.
type plan struct {
	Order mandate.Create `codec:"1,order"` // what the guardian is to sign
	// Nonce makes the plan's digest, which is the ID of its order, differ from that of each earlier plan.
	Nonce manifest.Digest `codec:"103,nonce"`
	// Signature is the hot key's. The guardian may sign a plan unseen, so whoever can write to the store must not
	// choose it.
	Signature manifest.Signature `codec:"2,signature,unsigned"`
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
	if !f.hasSigned(digest, stored.Signature) {
		return stored.Order, ErrForeignPlan
	}
	return stored.Order, nil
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

// SavePlan replaces the stored plan, and notes that its keys were planned here. Its order takes the place of any other
// for those keys, and gets its ID and its validators here. The folder must have a hot key.
func (f *Folder) SavePlan(create mandate.Create, order Order) error {
	notes, err := f.Notes()
	if err != nil {
		return err
	}
	orders, err := f.Orders()
	if err != nil {
		return err
	}
	signed := plan{Order: create}
	_, _ = rand.Read(signed.Nonce[:]) // never fails
	order.ID = manifest.SignedDigest(planFormat, signed)
	signed.Signature = manifest.Sign(f.hotKey, order.ID)
	for _, key := range create.Keys {
		notes.plans[key.ValidatorID], order.ValidatorIDs = true, append(order.ValidatorIDs, key.ValidatorID)
		if earlier := orders.For(key.ValidatorID); earlier != nil {
			orders.End(mandate.MomentOf(time.Now()), earlier.ID)
		}
	}
	orders.Add(order)
	if err := cmp.Or(notes.save(), orders.Save()); err != nil {
		return err
	}
	return store.SaveDocument(f.Store, planFormat, &signed)
}

// AdoptPlan gives the stored plan an order, if it has none, as v0.3.0's have not. The caller saves the orders.
// A plan that the hot key has not signed gets none.
func (f *Folder) AdoptPlan(since mandate.Moment, records uint64) error {
	stored, digest, err := f.storedPlan()
	if stored == nil || !f.hasSigned(digest, stored.Signature) {
		return err
	}
	order := Order{ID: digest, Since: since, After: records, LacksFlags: true}
	for _, key := range stored.Order.Keys {
		order.ValidatorIDs = append(order.ValidatorIDs, key.ValidatorID)
	}
	orders, err := f.Orders()
	if err == nil {
		orders.Add(order)
	}
	return err
}

// PlanID returns the ID of the stored plan's order, or zero.
func (f *Folder) PlanID() (manifest.Digest, error) {
	_, id, err := f.storedPlan()
	return id, err
}

// FinishPlan removes the stored plan and its order, once nothing of it is left to make.
func (f *Folder) FinishPlan() error {
	id, err := f.PlanID()
	if err != nil {
		return err
	}
	orders, err := f.Orders()
	if err != nil {
		return err
	}
	orders.Forget(id)
	return cmp.Or(f.DropPlan(), orders.Save())
}

// DropPlan removes the stored plan.
func (f *Folder) DropPlan() error {
	return cmp.Or(store.SaveDocument(f.Store, oldPlanFormat, nil), store.SaveDocument(f.Store, planFormat, nil))
}
