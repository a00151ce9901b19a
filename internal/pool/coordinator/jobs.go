package coordinator

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/keys/clusterfile"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/calls"
	"github.com/splitkey/splitkey/internal/pool/deposits"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/keyjob"
	"github.com/splitkey/splitkey/internal/pool/report"
)

func (c *command) newRunner() *keyjob.Runner {
	r := &keyjob.Runner{
		Folder: c.folder, Log: c.log, Sender: c.sender, Caller: c.Caller,
		Without: c.options.Without, Pace: c.FirstBatch, Progress: c.Progress,
	}
	return r.Begin(c.silent)
}

// finish waits for the command's switches, unless it has failed already. In any case it publishes what is done.
func (c *command) finish(r *keyjob.Runner, err error) (*report.Outcome, error) {
	if err == nil {
		err = c.await(r)
	}
	return c.conclude(r, err)
}

// conclude writes the deposits and the cluster file, and sums the command up. It waits for nothing.
func (c *command) conclude(r *keyjob.Runner, err error) (*report.Outcome, error) {
	c.Progress("saving", 0, len(r.Jobs()))
	signed, lacking, unsigned := c.signDeposits(r.Jobs())
	outcome := r.Outcome()
	outcome.NoDeposit = lacking
	// The cluster file comes first, since `splitkey verify` needs it to check the deposits.
	err = errors.Join(err, unsigned, c.publish())
	if c.ledger != nil {
		err = errors.Join(err, c.ledger.Write(signed, outcome))
	}
	return outcome, err
}

// await bars the cheats that the jobs have caught, and then waits for finality and for the certificates.
func (c *command) await(r *keyjob.Runner) error {
	if pool := c.planner(); len(pool.Cheats) > 0 && c.HasQuorum() && c.Payment.ExportTo == "" {
		// A failure loses nothing: the evidence stays, and the next command tries again.
		_ = c.order(func() ([]mandate.Order, error) { return []mandate.Order{c.planner().BarsAlone(pool.Cheats...)}, nil })
	}
	if err := r.Finish(c.ctx); err != nil {
		return err
	}
	clear(c.silent) // that was long ago
	return c.settle()
}

// signDeposits has the members sign the first deposit of each finished job that lacks one. It also counts the resharings
// that get none, and yet do not fail for that: they have taken effect.
func (c *command) signDeposits(jobs []*keyjob.Job) (signed []deposits.Signed, lacking int, _ error) {
	done := map[manifest.Digest]*keyjob.Job{}
	var tickets []manifest.Digest
	for _, j := range filter(jobs, func(j *keyjob.Job) bool { return j.Err == nil && j.Phase == keyjob.Done }) {
		done[j.Ticket], tickets = j, append(tickets, j.Ticket)
	}
	validators, err := c.withoutDeposit(c.current(tickets))
	if err != nil {
		return nil, 0, err
	}
	var all []*deposits.First
	for _, v := range validators {
		if j := done[v.Ticket]; len(j.Holders) == len(j.Certificate.Members) && j.AllReceipts() != nil {
			all = append(all, &deposits.First{Certificate: j.Certificate, Receipts: j.AllReceipts()})
		} else {
			lacking++
		}
	}
	c.ask(func(conns *calls.Conns) { deposits.SignFirst(conns, c.Definition().Network, all) })
	for _, first := range all {
		j := done[first.Certificate.Ticket]
		j.Faults = append(j.Faults, first.Faults...)
		switch {
		case first.Err == nil:
			sharing := c.State().Validator(j.Ticket).Generations[0].Sharing
			signed = append(signed, deposits.Signed{Data: first.Data, Ticket: j.Ticket, FirstSharing: sharing, MadeNow: j.MadeNow()})
		case j.Generation == 0:
			j.Err = fmt.Errorf("it has no deposit yet, since %w", first.Err)
		default:
			lacking++
		}
	}
	return signed, lacking, nil
}

// Validators returns the newest stored certificate of each validator, in the order of their first mandates.
func (p *Pool) Validators() ([]*manifest.Certificate, error) {
	return p.newestCertificates(p.FinalState(), p.view().Validators(), nil)
}

// newestCertificates checks the signatures of all but those that the cluster file has already.
func (p *Pool) newestCertificates(
	state *poolstate.State, validators []*validator, published map[manifest.Digest]*manifest.Certificate,
) (all []*manifest.Certificate, _ error) {
	stored, err := p.folder.Store.Certificates(ticketsOf(validators))
	slices.SortFunc(stored, func(a, b manifest.Certificate) int { return cmp.Compare(b.Generation, a.Generation) })
	newest := map[manifest.Digest]*manifest.Certificate{}
	for i := range stored {
		c := &stored[i]
		if newest[c.Ticket] != nil || c.IsStop() || state.Backs(c) != nil {
			continue
		}
		encode := manifest.CertificateFormat.Encode
		if other := published[c.Ticket]; other != nil && bytes.Equal(encode(c), encode(other)) || c.Verify() == nil {
			newest[c.Ticket] = c
		}
	}
	for _, v := range validators {
		if c := newest[v.Ticket]; c != nil {
			all = append(all, c)
		}
	}
	return all, err
}

// publish writes the cluster file anew, from the final log. It asks the members only for the certificates that the store
// lacks, and that this command has not looked for.
func (c *command) publish() error {
	if c.folder.Store.Failed() {
		return nil
	}
	state := c.FinalState()
	validators := filter(state.InOrder(), func(v *validator) bool { return v.HasSeats() || c.funded[v.Ticket] })
	published := c.published()
	certificates, err := c.newestCertificates(state, validators, published)
	if err != nil {
		return err
	}
	generations := map[manifest.Digest]uint32{}
	for _, certificate := range certificates {
		generations[certificate.Ticket] = certificate.Generation + 1
	}
	lacking := filter(validators, func(v *validator) bool { return generations[v.Ticket] < v.NextGeneration() && c.keys[v.Ticket] == nil })
	if len(lacking) > 0 && c.ctx.Err() == nil {
		if err := c.survey(lacking); err != nil {
			return err
		}
		if certificates, err = c.newestCertificates(state, validators, published); err != nil {
			return err
		}
	}
	log, err := c.log.Portable(state)
	if err != nil {
		return err
	}
	// After a loss of the store, and while operators are silent, the present file may know more than we do.
	for _, certificate := range certificates {
		delete(published, certificate.Ticket)
	}
	for _, v := range validators {
		if earlier := published[v.Ticket]; earlier != nil && clusterfile.VerifyValidator(state, earlier) == nil {
			certificates = append(certificates, earlier)
		}
	}
	return manifest.Save(c.folder.Path(folder.ClusterFile), clusterfile.File{Log: *log, Validators: certificates})
}

// published returns the certificates of the present cluster file, by ticket. Nothing has verified them.
func (p *Pool) published() map[manifest.Digest]*manifest.Certificate {
	present, err := clusterfile.Load(p.folder.Path(folder.ClusterFile))
	if err != nil { // there is none, or it is damaged
		return nil
	}
	byTicket := map[manifest.Digest]*manifest.Certificate{}
	for _, c := range filter(present.Validators, func(c *manifest.Certificate) bool { return c != nil }) {
		byTicket[c.Ticket] = c
	}
	return byTicket
}
