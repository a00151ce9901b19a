package coordinator

import (
	"time"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/customers"
)

// Customers reads each validator's customers anew. It needs no key, but the log must have been read.
func (p *Pool) Customers() (customers.Book, error) { return p.folder.Customers(p.State().HotKey.Key) }

// Customers is Pool.Customers.
func (l Look) Customers() (customers.Book, error) { return l.c.Customers() }

// shareCustomers gives the folder and a shared store each other's customers, so that either can be lost.
func (p *Pool) shareCustomers() {
	if p.folder.SharesStore() && !p.folder.ReadOnly() && p.CheckHotKey() == nil {
		_ = p.folder.UpdateCustomers(func(customers.Book) {}) // damaged customers fail a report, and must hold up no exit
	}
}

// noteCustomer gives a customer, for their whole lives, those of some validators that have no shares yet.
// It comes before they are ordered, so that no interruption leaves one without its customer.
func (p *Pool) noteCustomer(name string, validatorIDs []manifest.Digest) error {
	if err := customers.CheckName(name); err != nil {
		return err
	}
	now := time.Now()
	return p.folder.UpdateCustomers(func(book customers.Book) {
		for _, id := range validatorIDs {
			// With no name, the first run of a command that is now repeated may have given one.
			if v := p.State().Validator(id); v == nil || v.Newest() == nil && name != "" {
				book.Assign(id, customers.Term{Name: customers.Canonical(name)}, now)
			}
		}
	})
}
