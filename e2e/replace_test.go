package e2e

import (
	"encoding/json"
	"flag"
	"fmt"
	"net/url"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/clusterfile"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

var replaceScenario = flag.String("replace", "../scenarios/replace.yaml", "the scenario in which operator 1 is replaced")

// replacement is a run, and what its pool had made of it by the end.
type replacement struct {
	*run
	before    record.Cluster
	after     *clusterfile.File
	state     *poolstate.State
	deposits  []deposit.Data // by index
	byzantine map[uint32]bool
	// lastSwitch is the first edge of an epoch after operator 1 is back. The new members must have begun by then, and two
	// epochs later all must be erased, however long the run goes on for the new validators.
	lastSwitch duty.Slot
}

// One command moves the seats of the dead operator 1, and the next ones add validators, while others lie to the pool
// and in consensus. Then operator 1 is back, with its old shares. The audit judges the partials of both generations.
func TestReplacingADeadOperatorCostsAtMostOneAttestation(t *testing.T) {
	tier.Also(t, "key-faults", "-replace=../scenarios/replace-300-seats.yaml")
	tier.Also(t, "key-faults", "-replace=../scenarios/replace-three-liars.yaml")
	t.Parallel()
	r := &replacement{run: start(t, *replaceScenario, "--keys", "dkg")}
	r.awaitKeys(*replaceScenario)
	r.before = r.cluster()
	time.Sleep(time.Until(time.UnixMilli(r.before.StartMS(r.before.FirstSlot + 1))))
	planned := must(scenario.Load(*replaceScenario))
	chain, kill := r.before.Chain(), planned.Events[0]
	back := r.before.FirstSlot + duty.Slot(kill.At+*kill.For)
	r.lastSwitch = chain.FirstSlot(chain.EpochOf(back) + 1)
	vaultsInTime := make(chan map[cluster.OperatorID]*sharedb.Contents, 1)
	defer time.AfterFunc(time.Until(chain.Start(chain.FirstSlot(chain.EpochOf(back)+3))), func() {
		defer close(vaultsInTime)
		vaultsInTime <- r.vaults(planned.Operators)
	}).Stop()
	dir, added := filepath.Join(r.dir, "pool"), len(r.before.Validators)/8
	config, err := operator.LoadConfig(filepath.Join(record.OperatorDir(r.dir, 1), operator.ConfigFile))
	r.must(err)
	// A command fails if any validator does, as those with too many Byzantine members may. So it is judged by what it leaves.
	command := func(args ...string) {
		began := time.Now()
		output, code := splitkey(t, "", append([]string{"pool"}, args...)...)
		if code != 0 {
			t.Logf("pool %s: exit %d after %v\n%s", args[0], code, time.Since(began).Round(time.Second), output)
		}
	}
	flags := r.poolFlags(config.Beacon[0])
	command(append([]string{"replace", "operator-1"}, flags...)...)
	withNoGuardian := flags[:slices.Index(flags, "--guardian")]
	plan := []string{"plan", "--validators", fmt.Sprint(added, ",", added), "--size", "4,7"}
	command(append(plan, withNoGuardian...)...)
	command(append([]string{"create"}, flags...)...)
	node, err := url.Parse(config.Beacon[0])
	r.must(err)
	if len(depositFiles(dir)) < 2 {
		t.Fatal("`pool create` made no validator")
	}
	if output, err := exec.Command(filepath.Join(bin, "devnet"), "deposit", "--chain", node.Host, depositFiles(dir)[1]).CombinedOutput(); err != nil {
		t.Errorf("deposit: %v\n%s", err, output)
	}

	report := r.held()
	t.Logf("%d of %d eligible duties landed, and %d lies were told", report.LandedEligible, report.Eligible, report.LiesTold)
	faults, err := record.Faults.Load(r.dir)
	r.must(err)
	r.after, err = clusterfile.Load(filepath.Join(dir, folder.ClusterFile))
	r.must(err)
	r.state, err = r.after.Verify(func() {})
	r.must(err)
	r.byzantine, r.deposits = scenario.Faults(faults).Byzantine(r.cluster().SlotMS), readDeposits(t, dir)
	for id := range r.byzantine {
		if report.LiesTold == 0 || !strings.Contains(r.log(id), "cheating") {
			t.Errorf("operator %d did not both lie and cheat", id)
		}
	}
	missed, attested := r.attendance()
	r.checkMoves(missed)
	r.checkAdditions(attested)
	r.checkErasure(<-vaultsInTime)
	r.checkErasure(r.vaults(planned.Operators))
}

func (r *replacement) vaults(operators int) map[cluster.OperatorID]*sharedb.Contents {
	vaults := map[cluster.OperatorID]*sharedb.Contents{}
	for id := uint32(1); int(id) <= operators; id++ {
		vaults[cluster.OperatorID(id)] = readVault(r.T, record.OperatorDir(r.dir, id))
	}
	return vaults
}

func depositFiles(poolDir string) []string {
	paths, _ := filepath.Glob(filepath.Join(poolDir, folder.DepositsDir, "*", "deposit_data.json"))
	return paths
}

// tolerates reports whether at most f of a committee are dead or Byzantine.
func (r *replacement) tolerates(members []uint32) bool {
	honest := slices.DeleteFunc(slices.Clone(members), func(id uint32) bool { return id == 1 || r.byzantine[id] })
	return 3*len(honest) > 2*len(members)
}

func (r *replacement) checkMoves(missed map[duty.ValidatorIndex][]duty.Slot) {
	tally := map[string]int{}
	for i, v := range r.before.Validators {
		c, seated, allowed := r.after.Validators[i], slices.Contains(v.Operators, 1), 0
		kind := fmt.Sprintf("of %d, operator 1 %v, at most f faulty %v", len(v.Operators), seated, r.tolerates(v.Operators))
		tally[kind]++
		tally[kind+": moved"] += int(c.Generation)
		tally[kind+": attestations missed"] += len(missed[v.Index])
		if !r.tolerates(v.Operators) {
			continue
		}
		if seated {
			allowed = 1
			// Two epochs of the new members must lie within the run.
			last := r.before.FirstSlot + duty.Slot(r.before.Slots-2*r.before.SlotsPerEpoch)
			if r.lastSwitch != 0 {
				last = min(last, r.lastSwitch)
			}
			if c.Generation != 1 || c.Members.Place(1) >= 0 || c.LowWatermark.Slot > last {
				r.Errorf("validator %d, of %v, is in generation %d, on %v from slot %d; the last is %d", i, v.Operators, c.Generation, c.Members.IDs(), c.LowWatermark.Slot, last)
			}
		}
		if len(missed[v.Index]) > allowed {
			r.Errorf("validator %d, on %v and from slot %d on %v, missed slots %v", i, v.Operators, c.LowWatermark.Slot, c.Members.IDs(), missed[v.Index])
		}
	}
	text, _ := json.MarshalIndent(tally, "", "")
	r.Logf("committees %s", text)
}

// checkAdditions makes sure that a cheat failed only its own committees, and that the rest attest.
func (r *replacement) checkAdditions(attested map[duty.ValidatorIndex]bool) {
	for _, v := range r.state.InOrder()[len(r.before.Validators):] {
		made := slices.ContainsFunc(r.deposits, func(d deposit.Data) bool { return d.PublicKey == v.PublicKey })
		if made {
			continue
		}
		var members []cluster.OperatorID
		if v.Open != nil {
			members = v.Open.Members
		} else {
			members = v.Newest().Members
		}
		if !slices.ContainsFunc(members, func(id cluster.OperatorID) bool { return r.byzantine[uint32(id)] }) {
			r.Errorf("the honest operators %v did not make their validator", members)
		}
	}
	attesting := 0
	for i, d := range r.deposits[len(r.before.Validators):] {
		if attested[duty.ValidatorIndex(len(r.before.Validators)+i)] {
			attesting++
		} else if members := r.membersOf(d.PublicKey); r.tolerates(members) {
			r.Errorf("the new validator on %v never attested", members)
		}
	}
	r.Logf("of %d validators planned, %d got a deposit, and %d attest", r.state.Count()-len(r.before.Validators), len(r.deposits)-len(r.before.Validators), attesting)
}

// checkErasure looks into the honest members' vaults. Operator 1 can have heard of its replacement only from its peers.
// An old share must be erased if every new member holds its share, and kept if not. Either way it must sign no more.
func (r *replacement) checkErasure(vaults map[cluster.OperatorID]*sharedb.Contents) {
	erasable := 0
	for i, v := range r.before.Validators {
		c := r.after.Validators[i]
		if c.Generation == 0 || !r.tolerates(v.Operators) {
			continue
		}
		shareless := func(m manifest.Member) bool { return !holds(vaults[m.ID], v.PublicKey, c.Shares) }
		mustKeep := slices.ContainsFunc(c.Members, shareless)
		if !mustKeep {
			erasable++
		}
		for _, m := range c.Members {
			if shareless(m) && !r.byzantine[uint32(m.ID)] {
				r.Errorf("operator %d got no new share of validator %d", m.ID, i)
			}
		}
		for _, id := range v.Operators {
			vault := vaults[cluster.OperatorID(id)]
			kept := holds(vault, v.PublicKey, v.Shares)
			_, stops := vault.Limit(sharedb.NameBefore(&c.Sharing))
			if !r.byzantine[id] && (kept != mustKeep || !stops) {
				r.Errorf("operator %d, validator %d: it kept its old share: %v, want %v; it has a limit: %v",
					id, i, kept, mustKeep, stops)
			}
		}
	}
	if erasable == 0 {
		r.Error("no resharing reached every new member, so no erasure was checked")
	}
}

// attendance returns the attestations that the scenario's validators missed, and which validators landed any.
func (r *replacement) attendance() (missed map[duty.ValidatorIndex][]duty.Slot, attested map[duty.ValidatorIndex]bool) {
	landed, slashed := map[record.Duty]bool{}, map[duty.ValidatorIndex]bool{}
	missed, attested = map[duty.ValidatorIndex][]duty.Slot{}, map[duty.ValidatorIndex]bool{}
	r.must(record.Submissions.Each(r.dir, func(s record.Submission) {
		if strings.HasPrefix(s.Verdict, "slashed") {
			slashed[s.Validator] = true
		}
		if vote, ok := s.Message.(duty.Attestation); ok && s.Verdict == "accepted" && s.AtMS <= r.before.DueMS(vote.Slot) {
			landed[record.Duty{Kind: s.Kind, Validator: s.Validator, Slot: vote.Slot}], attested[s.Validator] = true, true
		}
	}))
	r.must(record.Duties.Each(r.dir, func(d record.Duty) {
		if d.Kind == record.Attestation && !landed[d] {
			missed[d.Validator] = append(missed[d.Validator], d.Slot)
		}
	}))
	for v := range slashed {
		if !r.overrun(v) {
			r.Errorf("validator %d was slashed", v)
		}
	}
	r.Logf("%d validators were slashed", len(slashed))
	return missed, attested
}

// overrun reports whether more than f of a validator's members lie, through no fault of a resharing that was promised to work.
func (r *replacement) overrun(v duty.ValidatorIndex) bool {
	tooMany := func(members []uint32) bool {
		return 3*len(slices.DeleteFunc(slices.Clone(members), func(id uint32) bool { return !r.byzantine[id] })) >= len(members)
	}
	if int(v) >= len(r.before.Validators) {
		return tooMany(r.membersOf(r.deposits[v].PublicKey))
	}
	first := r.before.Validators[v]
	return tooMany(first.Operators) || !r.tolerates(first.Operators) && tooMany(r.membersOf(first.PublicKey))
}

func (r *replacement) membersOf(key tbls.PublicKey) (ids []uint32) {
	for _, m := range r.after.Validators[slices.IndexFunc(r.after.Validators, func(c *manifest.Certificate) bool { return c.PublicKey == key })].Members {
		ids = append(ids, uint32(m.ID))
	}
	return ids
}
