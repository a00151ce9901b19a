package folder

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"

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

// seenFile has the customers that a command with no key and no lock has read in a shared store. That store may be restored.
const seenFile = "customers.seen.cbor"

// Customers returns what the folder and the store know together. hotKey is the one that the log names.
// The folder keeps any news of a shared store, even if it is only read.
func (f *Folder) Customers(hotKey manifest.Key) (customers.Book, error) {
	book, copies, err := f.readCustomers(hotKey)
	if err == nil && f.SharesStore() && copies.hasNews {
		seen := f.signCustomers(book, manifest.ReaderKey(f.Pool))
		_ = disk.Save(f.Path(seenFile), customersFormat.Encode(seen)) // a folder that we may not write to still gives reports
	}
	return book, err
}

// SharesStore reports whether other folders may write to the store.
func (f *Folder) SharesStore() bool { return f.access.StoreURL != "" }

func (f *Folder) signCustomers(book customers.Book, key ed25519.PrivateKey) *signedCustomers {
	signed := &signedCustomers{Pool: f.Pool, Signer: manifest.KeyOf(key)}
	signed.Groups, signed.AssumedUntil, signed.Backdatings = book.Groups()
	signed.Signature = manifest.Sign(key, manifest.SignedDigest(customersFormat, *signed))
	return signed
}

// customersCopies are nil if they are missing, or do not count.
type customersCopies struct {
	filed, seen, stored *signedCustomers
	hasNews             bool // the store has changes that the folder lacks
}

// ErrForeignCustomers says that the store has later customers than the folder, and that the hot key has not signed them.
var ErrForeignCustomers = errors.New("the store's customers were edited, or are from before the present hot key, and " +
	"this folder has no " + CustomersFile + " with their changes: " +
	"copy that from a folder that has it, or run `splitkey pool settings apply`")

// readCustomers also returns the copies.
// A store that is not shared gets no change before the file does, so a file that is behind it was restored.
// That file then counts for the validators that it lists.
func (f *Folder) readCustomers(hotKey manifest.Key) (customers.Book, customersCopies, error) {
	seen, seenErr := f.filedCustomers(seenFile) // first, since a writer removes it after it has saved the other
	filed, fileErr := f.filedCustomers(CustomersFile)
	stored, storeErr := store.LatestDocument(f.Store, customersFormat)
	book, err := customers.Book{}, errors.Join(fileErr, seenErr, storeErr)
	if filed != nil {
		book = filed.book()
	}
	if seen != nil {
		book.Merge(seen.book())
	}
	isNeeded, hasNews := filed == nil || f.SharesStore(), false
	switch {
	case err != nil || stored == nil:
	case stored.Signer != hotKey || !stored.isWhole(f.Pool):
		if isNeeded && book.IsBehind(stored.book()) {
			err = ErrForeignCustomers
		}
		stored = nil
	case isNeeded:
		before := maps.Clone(book)
		book.Merge(stored.book())
		hasNews = !maps.EqualFunc(before, book, func(a, b customers.Entry) bool { return a.Changed == b.Changed && slices.Equal(a.Terms, b.Terms) })
	default:
		ours := book
		book = stored.book()
		maps.Copy(book, ours)
	}
	return book, customersCopies{filed, seen, stored, hasNews}, err
}

// filedCustomers takes any signer, since the file outlasts a lost hot key. Its signature only shows damage.
func (f *Folder) filedCustomers(name string) (*signedCustomers, error) {
	data, err := os.ReadFile(f.Path(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	filed, _, err := customersFormat.DecodeFirst(data) // Decode would refuse over 65,536 validators
	if err != nil || !filed.isWhole(f.Pool) {
		return nil, fmt.Errorf("%s is damaged, or is another pool's: move it away to go by the store's copy. "+
			"Restore it only if the store is lost too, since a backup undoes each later sale",
			f.Path(name))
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
	if stored := copies.stored; stored != nil && book.IsBehind(stored.book()) { // no other copy has what a restored file undoes
		if err := disk.Save(f.Path(CustomersFile+".undone"), customersFormat.Encode(stored)); err != nil {
			return err
		}
	}
	if change(book); len(book) == 0 {
		return nil
	}
	next := f.signCustomers(book, f.hotKey)
	isCurrent := func(one *signedCustomers) bool {
		return one != nil && one.Signer == next.Signer && bytes.Equal(one.contents(), next.contents())
	}
	if isCurrent(copies.filed) && isCurrent(copies.stored) && copies.seen == nil {
		return nil
	}
	if err := disk.Save(f.Path(CustomersFile), customersFormat.Encode(next)); err != nil {
		return err
	}
	if err := os.RemoveAll(f.Path(seenFile)); err != nil || isForeign && !replacesForeign {
		return err
	}
	return store.SaveDocument(f.Store, customersFormat, next)
}

// handOverCustomers has a new hot key sign the store's customers, if the former key has signed them.
func (f *Folder) handOverCustomers(former manifest.Key) error {
	_, copies, err := f.readCustomers(former)
	if isOwed := err == nil && copies.stored != nil; !isOwed { // damaged customers must not keep a stolen key in force
		return nil
	}
	return f.updateCustomers(former, false, func(customers.Book) {})
}
