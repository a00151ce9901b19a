package main

import (
	"context"
	"io"
	"net"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/cmd/internal/poolcli"
	"github.com/splitkey/splitkey/internal/base/invitation"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/devnet/machine"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// job is a command that runs in the background, and prints to a file.
type job struct {
	*shell
	log       string
	interrupt func()
	ended     chan struct{}
	err       error
}

// start runs a command line with this input, until the command ends, is interrupted, or the test ends.
func (s *shell) start(line, input string) *job {
	cmd := newCommand()
	if strings.HasPrefix(line, "pool ") {
		cmd = poolcli.Root()
	}
	log, err := os.CreateTemp(".", "*.log")
	s.must(err)
	cmd.SetIn(strings.NewReader(input))
	cmd.SetOut(log)
	cmd.SetErr(log)
	ctx, cancel := context.WithCancel(s.Context())
	j := &job{shell: s, log: log.Name(), ended: make(chan struct{})}
	j.interrupt = func() {
		cancel()
		<-j.ended
	}
	s.Cleanup(j.interrupt)
	go func() {
		defer close(j.ended)
		j.err = cli.Execute(ctx, cmd, strings.Fields(strings.ReplaceAll(line, "BEACON", s.beacon)))
		_ = log.Close()
	}()
	return j
}

// await returns the first text in the job's output that matches a pattern.
func (j *job) await(pattern string) string {
	j.Helper()
	for limit := time.After(2 * time.Minute); ; {
		hasEnded := false
		select {
		case <-j.ended:
			hasEnded = true
		case <-limit:
			j.Fatalf("no %q in:\n%s", pattern, j.read(j.log))
		case <-time.After(10 * time.Millisecond):
		}
		if found := regexp.MustCompile(pattern).FindString(j.read(j.log)); found != "" {
			return found
		}
		if hasEnded {
			j.Fatalf("the command ended in %v, with no %q in:\n%s", j.err, pattern, j.read(j.log))
		}
	}
}

func (j *job) joinCommand() string { return "join " + j.await(`splitkey://\S+`) + " --beacon BEACON" }

func (s *shell) freeAddresses(count int) []string {
	ports, err := machine.ReservePorts(count)
	s.must(err)
	s.Cleanup(ports.Close)
	return ports.Addresses
}

func TestSetupGoesOnAfterEachMistakeAndInterruption(t *testing.T) {
	tier.RealTime(t)
	s := newShell(t)
	addresses := s.freeAddresses(5)
	desk := addresses[4]
	operatorAt := func(name string, at int) string {
		return " --dir " + name + " --name " + name + " --address " + addresses[at]
	}
	const setup = "pool setup --dir p --guardian-password-file second"
	s.fails(setup, "a script can give --beacon")

	// A person answers the questions, one of them twice, and then does not confirm.
	answers := strings.Join([]string{"tidewell", s.beacon, "0x12", withdrawal, withdrawal, "2", "g.vault", desk}, "\n")
	answers += "\nyes\n" // to the chain spec
	first := s.start(setup, answers+"no\n")
	join := first.joinCommand()
	s.fails(join+operatorAt("small", 0)+" --capacity 1", "the pool needs 2")
	quitter := s.start(join+operatorAt("a", 0)+" --dir lost", "yes\n")
	first.await("1 of 4: a")
	s.fails(join+operatorAt("a", 1)+" --dir twin", "another operator has the name")
	s.fails(join+operatorAt("neighbour", 0), "an --address of its own")
	quitter.interrupt()
	var joiners []*job
	for _, at := range []int{1, 2, 3, 0} {
		name := string(rune('a' + at))
		joiners = append(joiners, s.start(join+operatorAt(name, at), "yes\n"))
		first.await("of 4: " + name)
	}
	for _, j := range append(joiners, first) {
		<-j.ended
	}
	if _, err := os.Stat("p/definition.json"); err == nil || !strings.Contains(joiners[0].err.Error(), "has ended") {
		t.Fatalf("a pool that was not confirmed: its definition gives %v, and join %v", err, joiners[0].err)
	}

	// The pool is made, but one operator does not run, and loses the definition.
	second := s.start(setup, answers+"yes\n")
	second.await("The link works")
	s.fails(join+" --dir a", "did not make this link")
	join = second.joinCommand()
	for _, name := range []string{"a", "b", "c"} {
		s.start(join+" --dir "+name, "")
	}
	s.ok(join+" --dir d --no-run", "d now serves")
	second.interrupt()
	s.must(os.Remove("d/pools/tidewell.json"))

	again := setup + " --validators 2 --guardian g.vault --address " + desk
	s.fails(again+" --withdrawal-address 0x"+strings.Repeat("1", 40), "another --withdrawal-address")
	s.fails(again+" --fee-recipient 0x"+strings.Repeat("1", 40), "another fee recipient")
	third := s.start(again, "")
	join = third.joinCommand()
	s.fails(join+" --dir small", "has its first operators")
	s.fails(join+" --dir d --name e", "a name never changes")
	s.start(join+" --dir d", "")
	third.await("Made 2 validators")
	<-third.ended
	s.ok("verify p/cluster.json --deposits p/deposits/1/deposit_data.json", "valid: 2 deposits")
	s.ok(again, "The pool is set up")
}

func TestASlipInSetupCostsNoOtherAnswer(t *testing.T) {
	tier.RealTime(t)
	s := newShell(t)
	home := t.TempDir()
	t.Setenv("HOME", home)
	addresses := s.freeAddresses(5)
	answers := []string{
		"My Pool", "", "tidewell",
		"localhost", "http://127.0.0.1:1", s.beacon,
		withdrawal, withdrawal,
		"three", "-1", "1",
		"p/guardian.vault", "~/", "password/guardian.vault", "~/usb/guardian.vault",
		"http://" + addresses[4], strings.TrimPrefix(s.beacon, "http://"), addresses[4],
		"y", "yes", // to the chain spec
		"", "Yes", // to the operators
	}
	setup := s.start("pool setup --dir p --guardian-password-file second", strings.Join(answers, "\n")+"\n")
	join := setup.joinCommand()
	for i, name := range []string{"a", "b", "c", "d"} {
		s.start(join+" --dir "+name+" --name "+name+" --address "+addresses[i], "yes\n")
	}
	setup.await("Invite a spare operator")
	<-setup.ended
	s.ok(setup.await(`verify p/\S+ --deposits \S+`), "valid: 1 deposit")
	s.read(home + "/usb/guardian.vault")

	s.fails("status --dir p", "no operator's folder")
	s.fails("pool refresh --all --dir p --password-file none --guardian lost.vault", "bring its disk")
}

func TestOnlyThePhraseConfirms(t *testing.T) {
	for typed, confirms := range map[string]bool{
		"YES\n": true, "y\n\nyes\n": true, "": false, "y\n": false, "no\nyes\n": false, "y\ny\ny\nyes\n": false,
	} {
		cmd := newCommand()
		cmd.SetIn(strings.NewReader(typed))
		cmd.SetErr(io.Discard)
		if err := cli.Confirm(cmd, "go on", "yes"); (err == nil) != confirms {
			t.Errorf("%q gave %v", typed, err)
		}
	}
}

func TestJoinTriesThePasswordBeforeItApplies(t *testing.T) {
	tier.RealTime(t)
	s := newShell(t)
	s.ok(s.initPool("p"), "")
	s.newOperator("e")
	invite := s.start("pool invite --dir p", s.freeAddresses(1)[0]+"\n")
	s.fails(invite.joinCommand()+" --dir e --password-file second", "wrong password")
	if _, err := os.Stat("p/applicants/e.json"); err == nil {
		t.Error("the pool got the record of an operator that cannot start")
	}
}

func TestAnInvitationNeverReplacesARecordThatWasHandedIn(t *testing.T) {
	tier.RealTime(t)
	s := newShell(t)
	s.ok(s.initPool("p"), "")
	invite := s.start("pool invite --dir p --operators 2 --address "+s.freeAddresses(1)[0], "")
	join := invite.joinCommand() + " --no-run"
	s.ok(join+" --dir e --name e", "e now serves")
	s.ok(join+" --dir e", "serves tidewell already")
	s.fails(join+" --dir thief --name e", "another operator has the name")
	s.fails(join+" --dir other --name f1", "another operator has the name")
	if s.read("p/applicants/e.json") != s.read("e/record.json") {
		t.Error("the pool does not have e's record")
	}
	s.ok(join+" --dir g --name g", "g now serves")
	invite.await("2 of 2: g, at 127.0.0.1:" + manifest.DefaultPort)
	<-invite.ended
	s.fails(join+" --dir h", "must still be running")
	s.script(join+" --dir g --name g", "pools.0.name=tidewell") // a repeat needs no link
}

func TestJoinHoldsAPoolToItsInvitation(t *testing.T) {
	tier.RealTime(t)
	s := newShell(t)
	s.ok(s.initPool("p"), "")
	pool, err := manifest.LoadPoolDefinition("p/definition.json")
	s.must(err)
	network := pool.Network.GenesisValidatorsRoot.String()
	for want, terms := range map[string]invitation.Terms{
		"name a node of the pool's network": {Pool: pool.Name, Withdrawal: pool.Withdrawal.String(), Network: "0x12"},
		"not what its invitation said":      {Pool: pool.Name, Withdrawal: "0x12", Network: network},
	} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		s.must(err)
		desk, err := invitation.Open(listener, listener.Addr().String(), terms)
		s.must(err)
		go func() {
			select {
			case applicant := <-desk.Applicants():
				applicant.Accept(pool.Text())
			case <-t.Context().Done():
			}
		}()
		s.fails("join --no-run --name e --beacon BEACON --dir "+t.TempDir()+" "+desk.Link().String(), want)
		desk.Close()
	}
}

// Otherwise whoever has a link could fill the pool's disk, since an operator that comes again uses up no place.
func TestAnInvitationKeepsOneRecordOfEachOperator(t *testing.T) {
	tier.RealTime(t)
	s := newShell(t)
	s.ok(s.initPool("p"), "")
	pool, err := manifest.LoadPoolDefinition("p/definition.json")
	s.must(err)
	invite := s.start("pool invite --dir p --operators 2 --address "+s.freeAddresses(1)[0], "")
	link, err := invitation.ParseLink(invite.await(`splitkey://\S+`))
	s.must(err)
	apply := func(id cluster.OperatorID, name string) error {
		record := pool.Operators[0]
		record.ID = id
		record.Name = name
		record, err := record.Sign(testpool.Identity(id))
		s.must(err)
		_, err = link.Apply(t.Context(), record.Text())
		return err
	}
	s.must(apply(77, "erin"))
	if apply(77, "erin2") == nil {
		t.Error("one operator has handed in records under two names")
	}
	if apply(78, "Erin") == nil {
		t.Error("on a disk that ignores case, Erin's record has replaced erin's")
	}
}
