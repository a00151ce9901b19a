package coordinator

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

var registryFormat = codec.Define[registry]("pool registry", 1)

// registry is all that a pool knows. Each change is saved before any operator is told of it.
type registry struct {
	Pool           manifest.Key                                   `codec:"1,pool_key"`
	Operators      map[cluster.OperatorID]manifest.OperatorRecord `codec:"2,operators"`
	Retired        map[cluster.OperatorID]bool                    `codec:"3,retired"` // operators that were replaced, and get no new seat
	Validators     []*entry                                       `codec:"4,validators"`
	DepositBatches int                                            `codec:"5,deposit_batches"` // how many deposit batches were written
	Signature      manifest.Signature                             `codec:"6,signature,unsigned"`
	Unknown        codec.Unknown
	Original       codec.Original
}

// entry is one validator, from its plan onwards.
type entry struct {
	Plan           *planned                 `codec:"1,plan"` // nil once there is a certificate
	Certificate    *manifest.Certificate    `codec:"2,certificate"`
	PendingReshare *manifest.PendingReshare `codec:"3,pending_reshare"` // former members may have handed over to it, so it must be finished and never dropped
	InForce        bool                     `codec:"4,in_force"`        // enough members have confirmed the certificate

	Deposit      tbls.Signature       `codec:"5,deposit_signature"`
	Recovered    bool                 `codec:"6,recovered"`     // the certificate came back from the operators, so the deposit may have been sent already
	Found        bool                 `codec:"7,found"`         // the certificate matches no plan, so a thief may have chosen the members: it gets no deposit
	DepositBatch int                  `codec:"8,deposit_batch"` // the number of the batch that has its deposit, or zero
	Unerased     []cluster.OperatorID `codec:"9,unerased"`      // operators that have not confirmed the erasure of their older shares

	madeNow bool `codec:"-"` // this process made the key, so the deposit cannot have been sent
	Unknown codec.Unknown
}

// planned is what a validator is to be, before it has a key.
type planned struct {
	manifest.ValidatorParameters `codec:"1,parameters"`
	Ticket                       manifest.Digest      `codec:"2,ticket"`
	Members                      []cluster.OperatorID `codec:"3,members"`
	Unknown                      codec.Unknown
}

func (e *entry) seated() []cluster.OperatorID {
	if e.Plan != nil {
		return e.Plan.Members
	}
	return e.Certificate.Members.IDs()
}

func (e *entry) parameters() manifest.ValidatorParameters {
	if e.Plan != nil {
		return e.Plan.ValidatorParameters
	}
	return e.Certificate.ValidatorParameters
}

func (e *entry) ticket() manifest.Digest {
	if e.Plan != nil {
		return e.Plan.Ticket
	}
	return e.Certificate.Ticket
}

// settled reports whether the validator's certificate is in force, with no resharing under way.
func (e *entry) settled() bool { return e.InForce && e.PendingReshare == nil }

func (e *entry) lacksDeposit() bool {
	return !e.parameters().Imported() && !e.Found && e.Deposit == tbls.Signature{}
}

// certify gives the entry a new certificate, which is not in force until the members confirm it. After a resharing,
// every holder of an older share is listed as Unerased.
func (e *entry) certify(c *manifest.Certificate) {
	if e.Certificate != nil && c.Generation > e.Certificate.Generation {
		e.Unerased = cluster.Union(e.Unerased, e.Certificate.Members.IDs(), c.Former.IDs())
	}
	e.Plan, e.PendingReshare, e.Certificate, e.InForce = nil, nil, c, false
}

func (p *Pool) loadRegistry() (err error) {
	p.registry, err = manifest.Load(p.path(RegistryFile), registryFormat)
	if _, noCluster := os.Stat(p.path(ClusterFile)); errors.Is(err, fs.ErrNotExist) && noCluster != nil {
		p.registry = &registry{Pool: p.definition.Key, Operators: map[cluster.OperatorID]manifest.OperatorRecord{}}
		return nil
	}
	if err == nil && p.registry.Pool != p.definition.Key {
		err = fmt.Errorf("%s belongs to another pool", p.path(RegistryFile))
	}
	if err == nil && !p.registry.Pool.Signed(p.registry.digest(), p.registry.Signature) {
		err = fmt.Errorf("%s is damaged, or was edited", p.path(RegistryFile))
	}
	if err != nil {
		return fmt.Errorf("%w; restore the newest backup of it", err)
	}
	if p.registry.Operators == nil {
		p.registry.Operators = map[cluster.OperatorID]manifest.OperatorRecord{}
	}
	p.adoptPublished()
	return nil
}

func (r registry) digest() manifest.Digest { return manifest.SignedDigest(registryFormat, r) }

func (p *Pool) save() error {
	p.registry.Original = "" // a new signature is on this build's version
	p.registry.Signature = manifest.Sign(p.key, p.registry.digest())
	return disk.Save(p.path(RegistryFile), registryFormat.EncodeText(p.registry))
}

// filter returns, in a new slice, the elements for which keep is true.
func filter[T any](all []T, keep func(T) bool) (kept []T) {
	for _, one := range all {
		if keep(one) {
			kept = append(kept, one)
		}
	}
	return kept
}

func (p *Pool) entries(keep func(*entry) bool) []*entry { return filter(p.registry.Validators, keep) }

// An entry is always either certified or only planned.
func certified(e *entry) bool   { return e.Certificate != nil }
func onlyPlanned(e *entry) bool { return e.Plan != nil }

func (p *Pool) entriesByKey() map[tbls.PublicKey]*entry {
	byKey := map[tbls.PublicKey]*entry{}
	for _, e := range p.entries(certified) {
		byKey[e.Certificate.PublicKey] = e
	}
	return byKey
}

// seats counts each operator's seats, including those in planned committees.
func (p *Pool) seats() map[cluster.OperatorID]int {
	seats := map[cluster.OperatorID]int{}
	for _, e := range p.registry.Validators {
		for _, id := range e.seated() {
			seats[id]++
		}
	}
	return seats
}

// Validators returns the certificate of each validator that has one, in the order in which they were planned.
func (p *Pool) Validators() (certificates []*manifest.Certificate) {
	for _, e := range p.entries(certified) {
		certificates = append(certificates, e.Certificate)
	}
	return certificates
}

// find returns the validators with these keys, each once. With no keys it returns all certified validators.
func (p *Pool) find(keys []tbls.PublicKey) ([]*entry, error) {
	if len(keys) == 0 {
		return p.entries(certified), nil
	}
	byKey, wanted := p.entriesByKey(), map[tbls.PublicKey]bool{}
	for _, key := range keys {
		if byKey[key] == nil {
			return nil, fmt.Errorf("%v is no validator of this pool", key)
		}
		wanted[key] = true
	}
	return p.entries(func(e *entry) bool { return certified(e) && wanted[e.Certificate.PublicKey] }), nil
}

// Operators returns the pool's operator records, sorted by id.
func (p *Pool) Operators() []manifest.OperatorRecord {
	return slices.SortedFunc(maps.Values(p.registry.Operators), func(a, b manifest.OperatorRecord) int { return cmp.Compare(a.ID, b.ID) })
}

// Operator finds an operator's record by its name or id.
func (p *Pool) Operator(name string) (manifest.OperatorRecord, error) {
	records := p.Operators()
	i := slices.IndexFunc(records, func(c manifest.OperatorRecord) bool { return c.Name == name })
	if i < 0 {
		i = slices.IndexFunc(records, func(c manifest.OperatorRecord) bool { return fmt.Sprint(c.ID) == name })
	}
	if i < 0 {
		return manifest.OperatorRecord{}, fmt.Errorf("the pool has no operator %q; add its record with `splitkey pool add`", name)
	}
	return records[i], nil
}

// Add puts operator records into the registry, all or none. A record with a higher sequence number replaces the stored
// one. Adding a retired operator's record makes that operator eligible for seats again.
func (p *Pool) Add(records ...manifest.OperatorRecord) error {
	operators := maps.Clone(p.registry.Operators)
	for _, record := range records {
		if err := record.Verify(); err != nil {
			return err
		}
		if record.Network != p.definition.Network {
			return fmt.Errorf("%s is on another network than the pool", record.Name)
		}
		if err := manifest.CheckSameSpec(record, p.definition); err != nil {
			return err
		}
		for _, other := range operators {
			if other.Member() != record.Member() && (other.ID == record.ID || other.Identity == record.Identity || other.Name == record.Name) {
				return fmt.Errorf("%s (id %d) has the name, id or identity of the pool's operator %s (id %d); ask for a record with another",
					record.Name, record.ID, other.Name, other.ID)
			}
		}
		if record.Sequence >= operators[record.ID].Sequence {
			operators[record.ID] = record
		}
	}
	p.registry.Operators = operators
	for _, record := range records {
		delete(p.registry.Retired, record.ID)
	}
	return p.save()
}

// retire gives an operator no new seat, until its record is added again.
func (p *Pool) retire(id cluster.OperatorID) {
	if p.registry.Retired == nil {
		p.registry.Retired = map[cluster.OperatorID]bool{}
	}
	p.registry.Retired[id] = true
}

// hasRecords reports whether the registry has the record of each of a certificate's members.
func (p *Pool) hasRecords(c *manifest.Certificate) bool {
	return !slices.ContainsFunc(c.Members, func(m manifest.Member) bool { return p.registry.Operators[m.ID].Member() != m })
}
