package pool

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/splitkey/splitkey/internal/bls"
	"github.com/splitkey/splitkey/internal/deed"
	"github.com/splitkey/splitkey/internal/deposit"
)

// depositFiles names the files of one command's deposits, where there are any. The deposits of one file are a lot.
type depositFiles struct {
	fresh     string
	resumed   bool   // an earlier command made some of the fresh one's keys
	recovered string // these may have been sent already
}

// publish saves the book, and writes the public files from it.
func (p *Pool) publish() (depositFiles, error) {
	files, err := p.writeDeposits()
	if err != nil {
		return depositFiles{}, err
	}
	return files, p.saveWithCluster()
}

func (p *Pool) saveWithCluster() error {
	if err := p.save(); err != nil {
		return err
	}
	// A validator that was found may have a member whose card is yet to be added again.
	lacksCards := func(c *deed.Certificate) bool { return !p.hasCards(c) }
	file := deed.Cluster{Charter: p.charter, Operators: p.Operators(), Validators: slices.DeleteFunc(p.Validators(), lacksCards)}
	file.Sign(p.key)
	return deed.Save(p.path(ClusterFile), file)
}

// writeDeposits puts the deposits that are in no lot yet into new ones. A file that grew,
// or came back after it was moved away, could be sent to the launchpad twice.
func (p *Pool) writeDeposits() (files depositFiles, err error) {
	for err == nil {
		waiting := p.entries(func(e *entry) bool { return e.Deposit != bls.Signature{} && e.Lot == 0 })
		if len(waiting) == 0 {
			break
		}
		p.book.Lots++
		folder := p.path(DepositsDir, strconv.Itoa(p.book.Lots))
		existing := deed.Files(folder)
		switch fresh := filter(waiting, func(e *entry) bool { return !e.Recovered }); {
		case len(existing) > 0: // from an interrupted command, or the book is a backup: either way it may have been sent
			files.recovered = existing[0]
			err = p.noteLot(files.recovered)
		case len(fresh) > 0:
			files.fresh = filepath.Join(folder, "deposit_data.json")
			files.resumed = slices.ContainsFunc(fresh, func(e *entry) bool { return !e.madeNow })
			err = p.writeLot(files.fresh, fresh)
		default:
			files.recovered = filepath.Join(folder, "perhaps_sent_already.json")
			err = p.writeLot(files.recovered, waiting)
		}
	}
	return files, err
}

// writeLot writes the deposits of these validators as the latest lot.
func (p *Pool) writeLot(path string, entries []*entry) error {
	deposits := make([]deposit.Data, len(entries))
	for i, e := range entries {
		e.Lot = p.book.Lots
		deposits[i] = deposit.Data{Message: e.Certificate.Deposit(), Signature: e.Deposit, GenesisForkVersion: p.charter.Network.GenesisForkVersion}
	}
	return deed.Save(path, deposits)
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
