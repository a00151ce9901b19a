package coordinator

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Outcome is the result of a command for many validators. Running the same command again retries those that failed.
type Outcome struct {
	Done         int
	Failed       map[string]int // how many validators failed, by reason
	Blamed       []Blame        // sorted by operator; a resharing can succeed in spite of them
	LeftOut      map[string]int // in how many of those that are done a member has got no share unasked, by its name
	Deposits     string         // the path of the new deposit data, if there is any
	Recovered    []string       // the paths of deposit data that an earlier command may have given out already
	Resumed      bool           // an earlier command made some of the validators in Deposits
	Repeated     bool           // the log allowed some of the top-ups in Deposits before this command
	NoDeposit    int            // how many of those that are done were reshared, and still have no deposit here
	Recertified  int            // how many of those that are done have got their first certificate again, after a resharing
	Unchanged    int            // how many of those that are done were imported before, and have got no new doppelganger check
	Epoch        duty.Epoch     // the epoch by which all of the changes are in effect
	MaySign      MaySign        // of the imports that failed
	MayHaveSeats string         // the name of a leaver, while entries may be unseen
}

// Blame is what one operator did wrong during a command.
type Blame struct {
	Operator   manifest.OperatorRecord
	Validators int
	Reason     string // the first fault, or the one that Evidence proves
	Evidence   string // the path of a file whose signatures prove the operator Byzantine, if there is one
}

// Err says how many validators failed, if any did.
func (o *Outcome) Err() error {
	var failed int
	for _, count := range o.Failed {
		failed += count
	}
	if failed == 0 {
		return nil
	}
	return fmt.Errorf("%d of %d validators are not done; the same command tries them again", failed, failed+o.Done)
}

// String lists the failures and who is to blame.
func (o *Outcome) String() string {
	var b strings.Builder
	if o.Resumed && o.Deposits != "" {
		b.WriteString("An earlier command began some of these. If this folder was copied, " +
			"or restored from a backup, their deposits may have been sent already.\n")
	}
	if o.Unchanged > 0 {
		fmt.Fprintf(&b, "%d validators were imported before, and get NO NEW doppelganger check. "+
			"They sign already, or once their earlier check ends.\n", o.Unchanged)
	}
	if o.Repeated {
		b.WriteString("WARNING: This top-up was ordered before, so these deposits may have been sent already, from this " +
			"folder or another. Look at the balances, and at the queue of deposits, first: each sending costs again.\n")
	}
	for _, path := range o.Recovered {
		fmt.Fprintf(&b, "The deposits in %s may have been sent already: "+
			"look each key up on the chain, and in its queue of deposits, first.\n"+
			"If the command that began them still runs, it will write them too: send only one of the files.\n", path)
	}
	if o.NoDeposit > 0 {
		fmt.Fprintf(&b, "%d validators are reshared, but this folder has no deposit for them. If none was sent, bring "+
			"all of their members back, and run `splitkey pool refresh` to get it.\n", o.NoDeposit)
	}
	if o.Recertified > 0 {
		fmt.Fprintf(&b, "%d validators NEED ANOTHER STEP: their first shares have a certificate again, but sign nothing, "+
			"since the keys have been reshared. They MAY GET NO doppelganger check, so see that they run nowhere else. "+
			"Then run `splitkey pool resume` with the guardian, once epoch %d has passed.\n", o.Recertified, o.Epoch)
	}
	for _, name := range slices.Sorted(maps.Keys(o.LeftOut)) {
		fmt.Fprintf(&b, "%s HAS GOT NO SHARE of %d validators, whose committees now bear one fault less: "+
			"bring it back and run `splitkey pool refresh`, or replace it.\n", name, o.LeftOut[name])
	}
	for _, reason := range slices.Sorted(maps.Keys(o.Failed)) {
		fmt.Fprintf(&b, "%d validators failed: %s\n", o.Failed[reason], reason)
	}
	if o.MayHaveSeats != "" {
		fmt.Fprintf(&b, "%s MAY STILL HAVE SEATS, by entries that this log lacks because of a takeover. "+
			"Tell it to keep its vault.\n", o.MayHaveSeats)
	}
	if o.MaySign.Keys > 0 {
		fmt.Fprintln(&b, o.MaySign)
	}
	for _, blame := range o.Blamed {
		fmt.Fprintf(&b, "operator %s, in %d validators: %s\n", blame.Operator.Name, blame.Validators, blame.Reason)
		if blame.Evidence != "" {
			fmt.Fprintf(&b, "  it cheated, and %s holds its own signature on that; "+
				"it gets no new seats, and keeps those that it has until you replace it\n", blame.Evidence)
		}
	}
	return b.String()
}

// summarise returns the outcome of jobs. It saves one evidence file for each operator that was proved Byzantine.
func (p *Pool) summarise(jobs []*job) (*Outcome, error) {
	o := &Outcome{Failed: map[string]int{}, LeftOut: map[string]int{}}
	for _, j := range jobs {
		if j.err != nil && (j.secret != nil || j.generation == 0) {
			o.MaySign.note(p.State(), j.ticket)
		}
	}
	blamed := map[cluster.OperatorID]*Blame{}
	for _, j := range jobs {
		if j.err != nil {
			o.Failed[j.err.Error()]++
		} else {
			o.Done++
			if j.noDeposit {
				o.NoDeposit++
			}
			if j.recertifies {
				o.Recertified++
			}
			for _, id := range p.leftOut(j) {
				o.LeftOut[p.record(id).Name]++
			}
			o.Epoch = max(o.Epoch, j.certificate.LowWatermark.Target)
		}
		counted := map[cluster.OperatorID]bool{}
		for _, f := range j.faults {
			b := blamed[f.Operator]
			if b == nil {
				b = &Blame{Operator: p.record(f.Operator), Reason: f.Err.Error()}
				blamed[f.Operator] = b
			}
			if !counted[f.Operator] {
				b.Validators++
				counted[f.Operator] = true
			}
			if f.Evidence != nil && b.Evidence == "" {
				path, err := p.saveEvidence(f)
				if err != nil {
					return o, err
				}
				b.Reason = f.Err.Error()
				b.Evidence = path
			}
		}
	}
	for _, b := range blamed {
		o.Blamed = append(o.Blamed, *b)
	}
	slices.SortFunc(o.Blamed, func(a, b Blame) int { return cmp.Compare(a.Operator.ID, b.Operator.ID) })
	return o, nil
}

func (p *Pool) saveEvidence(fault dkg.Fault) (path string, _ error) {
	file := evidenceFile{Operator: p.record(fault.Operator), Fault: fault.Err.Error(), Evidence: *fault.Evidence}
	digest := manifest.Hash(evidenceFormat, file)
	path = p.path(EvidenceDir, fmt.Sprintf("%s-%x.json", file.Operator.Name, digest[:4]))
	p.cheats[file.Operator.Identity] = true
	return path, disk.Save(path, evidenceFormat.EncodeText(&file))
}

var evidenceFormat = codec.Define[evidenceFile]("evidence file", 2)

// evidenceFile keeps what a Byzantine operator has signed, for a person to read.
type evidenceFile struct {
	Operator manifest.OperatorRecord `codec:"1,operator_record"`
	Fault    string                  `codec:"2,fault"`
	Evidence dkg.Evidence            `codec:"3,evidence"`
	Unknown  codec.Unknown
}
