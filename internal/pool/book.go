package pool

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/splitkey/splitkey/internal/bls"
	"github.com/splitkey/splitkey/internal/cluster"
	"github.com/splitkey/splitkey/internal/deed"
	"github.com/splitkey/splitkey/internal/deposit"
)

const bookKind = "pool's book"

// book is all that a pool knows. It is saved before anything in it is told to an operator.
type book struct {
	deed.Heading
	Pool       deed.Key                         `json:"pool"`
	Operators  map[cluster.OperatorID]deed.Card `json:"operators"`
	Retired    map[cluster.OperatorID]bool      `json:"retired,omitempty"` // replaced, and so given no new seat
	Validators []*entry                         `json:"validators"`
	Lots       int                              `json:"lots"` // of deposits
	Signature  deed.Signature                   `json:"signature"`
}

// entry is one validator, from its plan onwards.
type entry struct {
	Plan        *planned          `json:"plan,omitempty"` // until it has a certificate
	Certificate *deed.Certificate `json:"certificate,omitempty"`
	Heir        *deed.Heir        `json:"heir,omitempty"`     // former members may have released to it, so it can only go forward
	InForce     bool              `json:"in_force,omitempty"` // enough members have confirmed the certificate

	Deposit   bls.Signature        `json:"deposit_signature,omitzero"`
	Recovered bool                 `json:"recovered,omitempty"` // the members knew it and the book did not, so its deposit may have been sent
	Found     bool                 `json:"found,omitempty"`     // the book had not planned it so, so who chose its members is unknown, and it gets no deposit
	Lot       int                  `json:"lot,omitempty"`
	Unerased  []cluster.OperatorID `json:"unerased,omitempty"` // who has not confirmed that its older shares are gone

	fresh bool // this process made its key, so that its deposit cannot have been sent
}

type planned struct {
	deed.Terms
	Ticket  deed.Digest          `json:"ticket"`
	Members []cluster.OperatorID `json:"members"`
}

func (e *entry) seated() []cluster.OperatorID {
	if e.Plan != nil {
		return e.Plan.Members
	}
	return e.Certificate.Members.IDs()
}

func (e *entry) terms() deed.Terms {
	if e.Plan != nil {
		return e.Plan.Terms
	}
	return e.Certificate.Terms
}

func (e *entry) ticket() deed.Digest {
	if e.Plan != nil {
		return e.Plan.Ticket
	}
	return e.Certificate.Ticket
}

func (e *entry) settled() bool { return e.InForce && e.Heir == nil }

func (e *entry) lacksDeposit() bool {
	return !e.terms().Imported() && !e.Found && e.Deposit == bls.Signature{}
}

func (p *Pool) loadBook() (err error) {
	p.book, err = deed.Load[book](p.path(BookFile), bookKind)
	if _, noCluster := os.Stat(p.path(ClusterFile)); errors.Is(err, fs.ErrNotExist) && noCluster != nil {
		p.book = &book{Heading: deed.NewHeading(bookKind), Pool: p.charter.Key, Operators: map[cluster.OperatorID]deed.Card{}}
		return nil
	}
	if err == nil && p.book.Pool != p.charter.Key {
		err = fmt.Errorf("%s belongs to another pool", p.path(BookFile))
	}
	if err == nil && !p.book.Pool.Signed(p.book.digest(), p.book.Signature) {
		err = fmt.Errorf("%s is damaged, or was edited", p.path(BookFile))
	}
	if err != nil {
		return fmt.Errorf("%w; restore the newest backup of it", err)
	}
	p.adoptPublished()
	return nil
}

func (b book) digest() deed.Digest {
	b.Signature = deed.Signature{}
	return deed.Hash("book", b)
}

func (p *Pool) save() error {
	p.book.Signature = deed.Sign(p.key, p.book.digest())
	return deed.Save(p.path(BookFile), p.book)
}

func (p *Pool) entries(keep func(*entry) bool) (entries []*entry) {
	for _, e := range p.book.Validators {
		if keep(e) {
			entries = append(entries, e)
		}
	}
	return entries
}

func certified(e *entry) bool { return e.Certificate != nil }

// Validators returns the certificate of each validator that has one, in the order in which they were planned.
func (p *Pool) Validators() (certificates []*deed.Certificate) {
	for _, e := range p.entries(certified) {
		certificates = append(certificates, e.Certificate)
	}
	return certificates
}

// find returns the validators with these keys, each once, or all if there are none.
func (p *Pool) find(keys []bls.PublicKey) ([]*entry, error) {
	if len(keys) == 0 {
		return p.entries(certified), nil
	}
	found := map[bls.PublicKey]bool{}
	for _, key := range keys {
		found[key] = false
	}
	entries := p.entries(func(e *entry) bool {
		if e.Certificate == nil {
			return false
		}
		_, wanted := found[e.Certificate.PublicKey]
		if wanted {
			found[e.Certificate.PublicKey] = true
		}
		return wanted
	})
	if i := slices.IndexFunc(keys, func(key bls.PublicKey) bool { return !found[key] }); i >= 0 {
		return nil, fmt.Errorf("%v is no validator of this pool", keys[i])
	}
	return entries, nil
}

// Operators returns the pool's cards, by id.
func (p *Pool) Operators() []deed.Card {
	return slices.SortedFunc(maps.Values(p.book.Operators), func(a, b deed.Card) int { return cmp.Compare(a.ID, b.ID) })
}

// Operator finds a card by its name or id.
func (p *Pool) Operator(name string) (deed.Card, error) {
	cards := p.Operators()
	i := slices.IndexFunc(cards, func(c deed.Card) bool { return c.Name == name })
	if i < 0 {
		i = slices.IndexFunc(cards, func(c deed.Card) bool { return fmt.Sprint(c.ID) == name })
	}
	if i < 0 {
		return deed.Card{}, fmt.Errorf("the pool has no operator %q; add its card with `splitkey pool add`", name)
	}
	return cards[i], nil
}

// Add takes in cards, all or none. A later edition of a card replaces the one that the pool has.
// An operator that was replaced may then be given seats again.
func (p *Pool) Add(cards ...deed.Card) error {
	operators := maps.Clone(p.book.Operators)
	for _, card := range cards {
		if err := card.Verify(); err != nil {
			return err
		}
		if card.Network != p.charter.Network {
			return fmt.Errorf("%s is on another network than the pool", card.Name)
		}
		for _, other := range operators {
			if other.Member() != card.Member() && (other.ID == card.ID || other.Identity == card.Identity || other.Name == card.Name) {
				return fmt.Errorf("%s (id %d) has the name, id or identity of the pool's operator %s (id %d); ask for a card with another",
					card.Name, card.ID, other.Name, other.ID)
			}
		}
		if card.Edition >= operators[card.ID].Edition {
			operators[card.ID] = card
		}
	}
	p.book.Operators = operators
	for _, card := range cards {
		delete(p.book.Retired, card.ID)
	}
	return p.save()
}

// publish saves the book, and writes the public files from it.
func (p *Pool) publish() (deposits lot, err error) {
	if deposits, err = p.writeLot(); err != nil {
		return lot{}, err
	}
	return deposits, p.saveWithCluster()
}

func (p *Pool) saveWithCluster() error {
	if err := p.save(); err != nil {
		return err
	}
	file := deed.Cluster{Charter: p.charter, Operators: p.Operators(), Validators: p.Validators()}
	file.Validators = slices.DeleteFunc(file.Validators, func(c *deed.Certificate) bool { // found, with a member whose card is yet to be added again
		return !p.hasCards(c)
	})
	file.Sign(p.key)
	return deed.Save(p.path(ClusterFile), file)
}

// lot names the files of one command's deposits, where there are any.
type lot struct {
	fresh, recovered string
	resumed          bool // an earlier command made some of the fresh one's keys
}

// writeLot puts the deposits that are in no file yet into one of their own. A file that grew,
// or came back after it was moved away, could be sent to the launchpad twice.
func (p *Pool) writeLot() (l lot, err error) {
	waiting := func() []*entry {
		return p.entries(func(e *entry) bool { return e.Deposit != bls.Signature{} && e.Lot == 0 })
	}
	for len(waiting()) > 0 && err == nil {
		p.book.Lots++
		entries, name, into := waiting(), "deposit_data.json", &l.fresh
		if fresh := slices.DeleteFunc(slices.Clone(entries), func(e *entry) bool { return e.Recovered }); len(fresh) > 0 {
			entries = fresh
		} else {
			name, into = "perhaps_sent_already.json", &l.recovered
		}
		// A lot that is there is from an interrupted command, or the book is a backup. Either way it may have been sent.
		folder := p.path(DepositsDir, strconv.Itoa(p.book.Lots))
		if files := deed.Files(folder); len(files) > 0 {
			l.recovered, err = files[0], p.noteLot(files[0])
			continue
		}
		deposits := make([]deposit.Data, len(entries))
		for i, e := range entries {
			e.Lot, deposits[i] = p.book.Lots, deposit.NewData(e.Certificate.Deposit(), e.Deposit, p.charter.Network.GenesisForkVersion)
		}
		l.resumed = l.resumed || into == &l.fresh && slices.ContainsFunc(entries, func(e *entry) bool { return !e.fresh })
		*into = filepath.Join(folder, name)
		err = deed.Save(*into, deposits)
	}
	return l, err
}

// noteLot takes a file that is there as the latest lot.
func (p *Pool) noteLot(path string) error {
	var deposits []deposit.Data
	written, err := os.ReadFile(path)
	if err = cmp.Or(err, json.Unmarshal(written, &deposits)); err != nil {
		return fmt.Errorf("%s is damaged; move it away if it was never sent: %w", path, err)
	}
	listed := map[bls.PublicKey]bool{}
	for _, d := range deposits {
		listed[d.PublicKey] = true
	}
	for _, e := range p.entries(func(e *entry) bool { return certified(e) && e.Lot == 0 && listed[e.Certificate.PublicKey] }) {
		e.Lot = p.book.Lots
	}
	return nil
}
