package coordinator

import (
	"crypto/sha256"
	"math"
	"time"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/clusterfile"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// This file reads the store. A disk can damage it, and whoever runs its server can write it. So what it gives is
// checked as if a stranger had sent it, and what fails is passed over and fetched again.

// Checked remembers what the last opening of a pool has checked, so that the next checks only what has changed.
// It is not safe for concurrent use.
type Checked struct {
	head         poollog.Head               // of the log, with all that the cluster file had
	certificates map[[sha256.Size]byte]bool // the sound ones, by a hash of all their bytes
}

func (p *Pool) load(definition manifest.PoolDefinition) (err error) {
	p.log, err = p.store.OpenLog(definition)
	if err != nil {
		return err
	}
	if err := p.loadPublishedLog(); err != nil {
		return err
	}
	if err := p.loadCertificates(); err != nil {
		return err
	}
	if err := p.loadLaterRecords(); err != nil {
		return err
	}
	if err := p.loadCheats(); err != nil {
		return err
	}
	p.openSwitchboard()
	p.links = newLinkReport()
	if err := p.loadSeal(); err != nil {
		return err
	}
	return p.loadDeposits()
}

// StoreWarning says that the store held false records, which were passed over. It is empty if there were none.
func (p *Pool) StoreWarning() string { return p.store.Warning() }

// loadPublishedLog takes the entries that the cluster file has and the store lacks. After a loss of the store, they
// may be all that names an operator which still runs.
func (p *Pool) loadPublishedLog() error {
	if last := p.checked.head; last.Height > 0 && p.log.Has(last.Height, last.Entry) {
		return nil
	}
	published := p.publishedLog()
	for published != nil {
		before := p.log.Head()
		if err := p.log.Offer(published.After(before, math.MaxInt)); err != nil && p.store.Failed() {
			return err
		}
		if p.log.Head() == before {
			break
		}
	}
	p.checked.head = p.log.Head()
	return nil
}

// publishedLog returns the cluster file's log, as far as it is sound. It returns nil if that has nothing for us.
func (p *Pool) publishedLog() *poollog.Log {
	file, err := clusterfile.Load(p.path(ClusterFile))
	if err != nil || len(file.Entries) == 0 {
		return nil
	}
	if last := &file.Entries[len(file.Entries)-1]; p.log.Has(last.Height, last.Digest()) {
		return nil
	}
	published, err := poollog.OpenUntrusted(p.Definition(), file.Entries, poollog.Notes{}, unsaved{}, time.Now)
	if err != nil {
		return nil
	}
	return published
}

// unsaved is the storage of a log that lives only in memory.
type unsaved struct{}

func (unsaved) SaveEntries([]poollog.Decided) error { return nil }
func (unsaved) SaveNotes(*poollog.Notes) error      { return nil }

// loadCertificates checks the signatures. Pool.certificateOf checks that the log backs a certificate.
func (p *Pool) loadCertificates() error {
	stored, err := p.store.Certificates()
	sound := make([]bool, len(stored))
	hashes := make([][sha256.Size]byte, len(stored))
	fanout.Cores(len(stored), func(i int) {
		hashes[i] = sha256.Sum256(manifest.CertificateFormat.Encode(&stored[i]))
		sound[i] = p.checked.certificates[hashes[i]] || stored[i].Verify() == nil
	})
	p.checked.certificates = make(map[[sha256.Size]byte]bool, len(stored))
	p.certificates = make(map[manifest.Digest]*manifest.Certificate, len(stored))
	for i := range stored {
		c := &stored[i]
		if !sound[i] {
			p.store.NoteFalse(1)
			continue
		}
		p.checked.certificates[hashes[i]] = true
		if c.Generation > 0 || !c.Imported() {
			c.Owner = tbls.Proof{} // only an import has one, so nothing has checked these bytes
		}
		p.certificates[c.Digest()] = c
	}
	return err
}
