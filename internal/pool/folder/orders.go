package folder

import (
	"bytes"
	"os"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/store"
)

// OrdersFile has the folder's own copy of its orders. The store's copy is for the folders that share the store.
const OrdersFile = "orders.cbor"

var ordersFormat = codec.Define[orderBook]("pool orders", 1) // `orders.cbor`, and in `pool.db`; signed

// orderBook says which new validators the owner still wants.
type orderBook struct {
	Orders    []Order            `codec:"1,orders"`             // those that are unfinished, and those that were given up
	Signature manifest.Signature `codec:"2,signature,unsigned"` // by the hot key. Without it, only the ends in the store's copy count
	Unknown   codec.Unknown
	Original  codec.Original
}

// Order is one plan, or one request of a job.
type Order struct {
	ID           manifest.Digest      `codec:"1,id"`            // never used again, unlike a batch's name
	ValidatorIDs []manifest.Digest    `codec:"2,validator_ids"` // an order that has ended keeps only the first
	Since        mandate.Moment       `codec:"3,since"`         // no record up to this block time, in Unix milliseconds, gives it up
	Exchangeable bool                 `codec:"4,exchangeable"`  // no person has named its members
	LeftOut      []cluster.OperatorID `codec:"5,left_out"`      // the operators that may take no member's place
	Ended        mandate.Moment       `codec:"6,ended"`         // when it was given up, in Unix milliseconds, or zero
	Tries        uint8                `codec:"7,tries"`         // zero: each id stands for all of its validator's tries
	After        uint64               `codec:"100,after"`       // how many records the log had when it was planned: those are other orders'
	LacksFlags   bool                 `codec:"101,lacks_flags"` // v0.3.0 has planned it, and kept neither `--committee` nor `--leave-out`
	Unknown      codec.Unknown
}

// Orders joins the two copies of the book. An end in either counts, so an old copy brings no order back.
type Orders struct {
	folder          *Folder
	all             []Order
	standing        map[manifest.Digest]*Order // by validator id; nil until For needs it
	inFile, inStore []byte                     // as each copy was read or saved
}

// Orders reads the book at its first call. A damaged file counts as empty: the folder then orders less, and never more.
func (f *Folder) Orders() (*Orders, error) {
	if f.orders != nil {
		return f.orders, nil
	}
	shared, err := store.Document(f.Store, ordersFormat)
	if err != nil {
		return nil, err
	}
	o := &Orders{folder: f}
	if o.inFile, err = os.ReadFile(f.Path(OrdersFile)); err != nil && !os.IsNotExist(err) {
		return nil, err
	}
	if own, err := ordersFormat.Decode(o.inFile); err == nil {
		o.Add(own.Orders...)
	}
	if shared != nil {
		o.inStore = ordersFormat.Encode(shared)
		isSigned := f.hasSigned(manifest.SignedDigest(ordersFormat, *shared), shared.Signature)
		o.Add(slices.DeleteFunc(shared.Orders, func(order Order) bool { return !isSigned && order.Ended == 0 })...)
	}
	f.orders = o
	return o, nil
}

func (f *Folder) hasSigned(digest manifest.Digest, signature manifest.Signature) bool {
	return f.hotKey != nil && manifest.KeyOf(f.hotKey).Signed(digest, signature)
}

// Add notes the orders whose IDs are new, and the ends of the others.
func (o *Orders) Add(orders ...Order) {
	for _, order := range orders {
		if o.Get(order.ID) == nil && len(order.ValidatorIDs) > 0 {
			o.all, o.standing = append(o.all, order), nil
		} else if order.Ended != 0 {
			o.End(order.Ended, order.ID)
		}
	}
}

// Get returns an order, which may have ended, or nil.
func (o *Orders) Get(id manifest.Digest) *Order {
	if at := slices.IndexFunc(o.all, func(order Order) bool { return order.ID == id }); at >= 0 {
		return &o.all[at]
	}
	return nil
}

// End gives up, for good, those of some orders that stand.
func (o *Orders) End(at mandate.Moment, ids ...manifest.Digest) {
	for _, id := range ids {
		if order := o.Get(id); order != nil && order.Ended == 0 {
			order.Ended, order.ValidatorIDs, o.standing = max(at, 1), order.ValidatorIDs[:1], nil
		}
	}
}

// SetFlags gives an order the flags of its plan, if it lacks them.
func (o *Orders) SetFlags(id manifest.Digest, exchangeable bool, leftOut []cluster.OperatorID) {
	if order := o.Get(id); order != nil && order.LacksFlags {
		order.Exchangeable, order.LeftOut, order.LacksFlags, o.standing = exchangeable, leftOut, false, nil
	}
}

// EndedAfter reports whether an order that begins with this validator was given up after a moment.
func (o *Orders) EndedAfter(moment mandate.Moment, first manifest.Digest) bool {
	return slices.ContainsFunc(o.all, func(order Order) bool { return order.Ended > moment && order.ValidatorIDs[0] == first })
}

// Forget removes an order that is finished.
func (o *Orders) Forget(id manifest.Digest) {
	o.all, o.standing = slices.DeleteFunc(o.all, func(order Order) bool { return order.ID == id }), nil
}

// Standing returns the orders that have not ended.
func (o *Orders) Standing() []Order {
	return slices.DeleteFunc(slices.Clone(o.all), func(order Order) bool { return order.Ended != 0 })
}

// For returns the order that stands for a validator, or nil.
func (o *Orders) For(validatorID manifest.Digest) *Order {
	if o.standing == nil {
		o.standing = map[manifest.Digest]*Order{}
		for _, order := range o.Standing() {
			for _, id := range order.ValidatorIDs {
				o.standing[manifest.TryGroup(id)] = &order
			}
		}
	}
	return o.standing[manifest.TryGroup(validatorID)]
}

// Save writes each copy that differs, and removes the stored plan if its order has ended.
func (o *Orders) Save() error {
	f, book := o.folder, orderBook{Orders: o.all}
	if len(o.all)+len(o.inFile) == 0 || f.OnlyReads() {
		return nil
	}
	if f.hotKey != nil {
		book.Signature = manifest.Sign(f.hotKey, manifest.SignedDigest(ordersFormat, book))
	}
	encoded := ordersFormat.Encode(&book)
	if !bytes.Equal(encoded, o.inFile) {
		if err := disk.Save(f.Path(OrdersFile), encoded); err != nil {
			return err
		}
	}
	if o.inFile = encoded; !bytes.Equal(encoded, o.inStore) {
		if err := store.SaveDocument(f.Store, ordersFormat, &book); err != nil {
			return err
		}
	}
	o.inStore = encoded
	planID, err := f.PlanID()
	if order := o.Get(planID); order != nil && order.Ended != 0 {
		return f.DropPlan()
	}
	return err
}
