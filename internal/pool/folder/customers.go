package folder

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/customers"
	"github.com/splitkey/splitkey/internal/pool/store"
)

// Neither the chain nor an operator has the customers, and the store is only a cache. So the folder keeps them in a file.
// The store has a copy for the folders that share it. Payouts follow the customers, so that copy counts only under the
// present hot key's signature.

var customersFormat = codec.Define[signedCustomers]("customers", 1) // `customers.cbor`, and in `pool.db`; signed

type signedCustomers struct {
	Pool      manifest.Digest    `codec:"1,pool_id"`            // the pool's
	Groups    []customers.Group  `codec:"2,groups"`             // each validator is in at most one
	Signer    manifest.Key       `codec:"3,hot_key"`            // the signer. The store's copy counts only if the log names this key
	Signature manifest.Signature `codec:"4,signature,unsigned"` // by that key
	// AssumedUntil has, for each group, the epoch before which another copy's history counts over this one's.
	AssumedUntil []duty.Epoch `codec:"100,assumed_until"`
	// Backdatings has those of each group. It replaces v0.3.1's field 101, which named only some sales.
	Backdatings []customers.Backdatings `codec:"102,backdatings"`
	Unknown     codec.Unknown
	Original    codec.Original
}

func (s *signedCustomers) isWhole(pool manifest.Digest) bool {
	return s.Pool == pool && s.Signer.Signed(manifest.SignedDigest(customersFormat, *s), s.Signature)
}

func (s *signedCustomers) book() customers.Book {
	return customers.BookOf(s.Groups, s.AssumedUntil, s.Backdatings)
}

// contents is the same for two copies of one book, whoever has signed them.
func (s *signedCustomers) contents() []byte {
	return codec.Marshal(&signedCustomers{Groups: s.Groups, AssumedUntil: s.AssumedUntil, Backdatings: s.Backdatings})
}

// Customers returns what the folder and the store know together. hotKey is the one that the log names.
func (f *Folder) Customers(hotKey manifest.Key) (customers.Book, error) {
	book, _, err := f.readCustomers(hotKey)
	return book, err
}

// ErrForeignCustomers says that the store has later customers than the folder, and that the hot key has not signed them.
var ErrForeignCustomers = errors.New("the store's customers were edited, or are from before the present hot key, and " +
	"this folder has no " + CustomersFile + " with their changes: " +
	"copy that from a folder that has it, or run `splitkey pool settings apply`")

// readCustomers also returns both copies. One that is missing, or does not count, is nil.
// A store that is not shared gets no change before the file does, so a file that is behind it was restored.
// That file then counts for the validators that it lists.
func (f *Folder) readCustomers(hotKey manifest.Key) (customers.Book, [2]*signedCustomers, error) {
	filed, fileErr := f.filedCustomers()
	stored, storeErr := store.LatestDocument(f.Store, customersFormat)
	book, err := customers.Book{}, errors.Join(fileErr, storeErr)
	if filed != nil {
		book = filed.book()
	}
	isNeeded := filed == nil || f.Store.IsShared()
	switch {
	case err != nil || stored == nil:
	case stored.Signer != hotKey || !stored.isWhole(f.Pool):
		if isNeeded && book.IsBehind(stored.book()) {
			err = ErrForeignCustomers
		}
		stored = nil
	case isNeeded:
		book.Merge(stored.book())
	default:
		book = stored.book()
		maps.Copy(book, filed.book())
	}
	return book, [2]*signedCustomers{filed, stored}, err
}

// filedCustomers takes any signer, since the file outlasts a lost hot key. Its signature only shows damage.
func (f *Folder) filedCustomers() (*signedCustomers, error) {
	data, err := os.ReadFile(f.Path(CustomersFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	filed, _, err := customersFormat.DecodeFirst(data) // Decode would refuse over 65,536 validators
	if err != nil || !filed.isWhole(f.Pool) {
		return nil, fmt.Errorf("%s is damaged, or is another pool's: move it away to go by the store's copy. "+
			"Restore it only if the store is lost too, since a backup undoes each later sale",
			f.Path(CustomersFile))
	}
	return filed, nil
}

// UpdateCustomers changes the customers, and brings both copies up to date. The folder must have the present hot key.
// Foreign customers stay in the store, so that reports go on failing until a person has decided.
func (f *Folder) UpdateCustomers(change func(customers.Book)) error {
	return f.updateCustomers(manifest.KeyOf(f.hotKey), false, change)
}

// DecideCustomers is UpdateCustomers, and also replaces foreign customers.
func (f *Folder) DecideCustomers(change func(customers.Book)) error {
	return f.updateCustomers(manifest.KeyOf(f.hotKey), true, change)
}

// updateCustomers takes the key by which the store's copy counts.
func (f *Folder) updateCustomers(signer manifest.Key, replacesForeign bool, change func(customers.Book)) error {
	book, copies, err := f.readCustomers(signer)
	isForeign := errors.Is(err, ErrForeignCustomers)
	if err != nil && !isForeign {
		return err
	}
	if stored := copies[1]; stored != nil && book.IsBehind(stored.book()) { // no other copy has what a restored file undoes
		if err := disk.Save(f.Path(CustomersFile+".undone"), customersFormat.Encode(stored)); err != nil {
			return err
		}
	}
	if change(book); len(book) == 0 {
		return nil
	}
	next := signedCustomers{Pool: f.Pool, Signer: manifest.KeyOf(f.hotKey)}
	next.Groups, next.AssumedUntil, next.Backdatings = book.Groups()
	isCurrent := func(one *signedCustomers) bool {
		return one != nil && one.Signer == next.Signer && bytes.Equal(one.contents(), next.contents())
	}
	if isCurrent(copies[0]) && isCurrent(copies[1]) {
		return nil
	}
	next.Signature = manifest.Sign(f.hotKey, manifest.SignedDigest(customersFormat, next))
	if err := disk.Save(f.Path(CustomersFile), customersFormat.Encode(&next)); err != nil || isForeign && !replacesForeign {
		return err
	}
	return store.SaveDocument(f.Store, customersFormat, &next)
}

// handOverCustomers has a new hot key sign the store's customers, if the former key has signed them.
func (f *Folder) handOverCustomers(former manifest.Key) error {
	_, copies, err := f.readCustomers(former)
	if isOwed := err == nil && copies[1] != nil; !isOwed { // damaged customers must not keep a stolen key in force
		return nil
	}
	return f.updateCustomers(former, false, func(customers.Book) {})
}
