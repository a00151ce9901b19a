package poolcli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/invitation"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/sender"
)

// setupCommittee is the size of the committees that setup makes, and so the fewest operators that it takes.
const setupCommittee = 4

// setup is one run of `pool setup`.
type setup struct {
	*poolOptions
	cmd        *cobra.Command
	init       folder.InitOptions
	desk       deskOptions
	validators int
	yes        bool
}

func setupCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "setup",
		Short: "Start here: make a pool, invite its four operators, and create its first validators",
		Long: `Take a new pool from nothing to its deposits. Setup asks for whatever its flags do not say. Then it:
  1. prints a link, which each operator gives to "splitkey join";
  2. shows who has come, and asks you to confirm them;
  3. makes the pool, as "pool init" does;
  4. has the operators generate the validators' keys, as "pool plan" and "pool create" do.
If setup is interrupted, run it again. It goes on where it stopped.`,
		Example: "  splitkey pool setup --dir tidewell",
		Args:    cobra.NoArgs,
	}
	s := &setup{poolOptions: o, cmd: cmd, desk: deskOptions{openPort: o.openPort}}
	newPoolFlags(cmd, &s.init)
	o.guardianFlags(cmd)
	o.paymentFlags(cmd)
	s.desk.flags(cmd, setupCommittee)
	cmd.Flags().IntVar(&s.validators, "validators", 0, "how many validators to create")
	// Lets a script run this. Off, since whoever has the link can come, and only a person can compare their codes. Turn
	// it on only if nobody else can have seen the link. Its gain was not measured: journal/decisions/invitations.md.
	cmd.Flags().BoolVar(&s.yes, "yes", false, "do not ask whether the operators that came are the right ones")
	cmd.RunE = func(*cobra.Command, []string) error { return s.run() }
	cli.Returns[invitationResult](cmd)
	return cmd
}

func (s *setup) run() error {
	isNew := !s.has(folder.DefinitionFile)
	if err := s.ask(isNew); err != nil {
		return err
	}
	var pool manifest.PoolDefinition
	var err error
	if isNew {
		err = s.preparePool(s.cmd, &s.init)
		pool = s.init.Definition
	} else {
		pool, err = s.loadPool()
	}
	if err != nil {
		return err
	}

	desk, err := s.desk.open(s.cmd, pool, s.validators)
	if err != nil {
		return err
	}
	defer desk.Close()
	if isNew {
		pool, err = s.found(desk)
		if err != nil {
			return err
		}
	}
	ctx, cancel := context.WithCancel(s.cmd.Context())
	defer cancel()
	go answerFounders(ctx, desk, pool)
	return s.withPool(s.cmd, s.createValidators)
}

func (s *setup) ask(isNew bool) error {
	questions := s.questions(isNew)
	if len(s.beacons) > 0 { // the environment may have named them
		questions = slices.DeleteFunc(questions, func(q cli.Question) bool { return q.Flag == "beacon" })
	}
	if err := cli.AskForFlags(s.cmd, questions); err != nil {
		return err
	}
	if s.validators < 0 || s.validators > mostPlanned || s.desk.operators < setupCommittee {
		return cli.Usage.Errorf("give --validators a number from 0 to %d, and --operators at least %d",
			mostPlanned, setupCommittee)
	}
	return nil
}

// loadPool returns the pool that an earlier setup made. It fails if a flag asks for another, which setup would ignore.
func (s *setup) loadPool() (manifest.PoolDefinition, error) {
	pool, err := manifest.LoadPoolDefinition(s.path(folder.DefinitionFile))
	if err != nil {
		return pool, err
	}
	given := s.init.Definition
	policy := pool.Policy
	changePolicy(s.cmd, &policy, given.Policy)
	for flag, differs := range map[string]bool{
		"name":               given.Name != pool.Name,
		"withdrawal-address": given.Withdrawal != pool.Withdrawal,
		"delay":              given.Delay != pool.Delay,
	} {
		if differs && s.cmd.Flags().Changed(flag) {
			return pool, fmt.Errorf("this folder has a pool with another --%s, so nothing was changed: "+
				"leave the flag out to go on with that pool, or name a new folder with --dir", flag)
		}
	}
	if !reflect.DeepEqual(policy, pool.Policy) {
		return pool, errors.New("this folder has a pool with another fee recipient or policy, " +
			"so nothing was changed: leave those flags out, and change them later with `splitkey pool policy`")
	}
	s.cmd.PrintErrln("This folder has a pool, so setup goes on with it. Operators that run need not join again.")
	cli.DescribeDefinition(s.cmd, pool)
	return pool, nil
}

// found waits for the pool's first operators, makes the pool of them, and hands each its definition.
func (s *setup) found(desk *invitation.Desk) (pool manifest.PoolDefinition, _ error) {
	founders, err := s.gather(desk)
	if err != nil {
		return pool, err
	}
	cli.Say(s.cmd, "These operators will hold the shares. Each one's own screen must show the same code:")
	for _, f := range founders {
		cli.Say(s.cmd, "  %s", describeApplicant(f.record))
		s.init.Definition.Operators = append(s.init.Definition.Operators, f.record)
	}
	if !s.yes {
		if err := cli.Confirm(s.cmd, "make the pool of them", "yes"); err != nil {
			return pool, err
		}
	}
	pool, err = s.makePool(s.cmd, s.init)
	if err != nil {
		return pool, err
	}
	for _, f := range founders {
		f.Accept(pool.Text())
	}
	return pool, nil
}

// founder is an operator that waits to be one of a new pool's first.
type founder struct {
	*invitation.Applicant
	record manifest.OperatorRecord
}

// gather returns once enough operators wait at the same time. One that gives up frees its place and its name.
func (s *setup) gather(desk *invitation.Desk) (founders []founder, _ error) {
	for len(founders) < s.desk.operators {
		var applicant *invitation.Applicant
		select {
		case applicant = <-desk.Applicants():
		case <-s.cmd.Context().Done():
			return nil, s.cmd.Context().Err()
		}
		founders = slices.DeleteFunc(founders, founder.HasGone)
		roster := manifest.Roster{}
		for _, f := range founders {
			roster[f.record.ID] = f.record
		}
		record, err := readApplicant(applicant, s.init.Definition, roster)
		if err == nil {
			err = cmp.Or(checkNotOlder(record, roster), s.checkFounder(record, founders))
		}
		if err != nil {
			refuse(s.cmd, applicant, err)
			continue
		}
		// The same operator may call again, over a connection that we have not yet seen fail.
		founders = slices.DeleteFunc(founders, func(f founder) bool { return f.record.ID == record.ID })
		founders = append(founders, founder{applicant, record})
		cli.Say(s.cmd, "%d of %d: %s has come.", len(founders), s.desk.operators, record.Name)
	}
	return founders, nil
}

// checkFounder refuses an operator with which the pool would be made, but could not create its validators.
func (s *setup) checkFounder(record manifest.OperatorRecord, others []founder) error {
	if s.desk.operators == setupCommittee && record.Capacity < s.validators {
		return fmt.Errorf("%s has a capacity of %d, and the pool needs %d: "+
			"raise it with `splitkey record --capacity %[3]d`, and join again", record.Name, record.Capacity, s.validators)
	}
	for _, other := range others {
		if other.record.ID != record.ID && other.record.Address == record.Address {
			return fmt.Errorf("%s has the address %s, as %s has: "+
				"join again with an --address of its own, and a new --dir",
				record.Name, record.Address, other.record.Name)
		}
	}
	return nil
}

// answerFounders hands the definition to each first operator that comes again, until ctx ends.
func answerFounders(ctx context.Context, desk *invitation.Desk, pool manifest.PoolDefinition) {
	roster := manifest.RosterOf(pool.Operators)
	for {
		select {
		case applicant := <-desk.Applicants():
			record, err := readApplicant(applicant, pool, roster)
			if err == nil && roster[record.ID].Identity == record.Identity {
				applicant.Accept(pool.Text())
			} else {
				applicant.Refuse(errors.New("the pool has its first operators: ask it for a link from `pool invite`"))
			}
		case <-ctx.Done():
			return
		}
	}
}

// createValidators makes the pool's first validators, or finishes those that an earlier setup began.
func (s *setup) createValidators(ctx context.Context, p openPool) error {
	if err := p.AwaitOperators(ctx); err != nil {
		return err
	}
	defer p.recallDeposits()
	outcome, err := p.Create(ctx)
	if err == nil && p.State().Count() == 0 && s.validators > 0 {
		outcome, err = p.planAndCreate(ctx, s.validators)
	}
	err = p.reportCreated(outcome, err,
		"The pool is set up. `splitkey pool plan` and `splitkey pool create` make more validators.")
	if _, isExported := errors.AsType[*sender.ExportedError](err); isExported {
		return err
	}
	if err != nil {
		return fmt.Errorf("%w\nFix that, and run setup again", err)
	}
	cli.Say(s.cmd, "\nWhat is left for you:")
	cli.Say(s.cmd, "  1. Take %s off this machine. Only a change needs it.", s.guardians[0])
	cli.Say(s.cmd, "  2. Have each operator run `splitkey backup --dir operator FILE`.")
	cli.Say(s.cmd, "  3. Check the deposits in %s with `splitkey verify`, and send each once.", s.path("deposits"))
	cli.Say(s.cmd, "  4. Watch the validators with `splitkey pool serve --dir %s`.", s.dir)
	cli.Say(s.cmd, "  5. Invite a spare operator now, with `splitkey pool invite --dir %s`.", s.dir)
	cli.Say(s.cmd, "     A new operator must wait %v before it can replace a dead one.", p.State().Delay)
	return nil
}

func (p openPool) planAndCreate(ctx context.Context, validators int) (*report.Outcome, error) {
	committees, err := p.ChooseCommittees(ctx, slices.Repeat([]int{setupCommittee}, validators), nil)
	if err != nil {
		return nil, err
	}
	if err := p.Plan(committees, planner.ValidatorOptions{}); err != nil {
		return nil, err
	}
	return p.Create(ctx)
}
