package main

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/clusterfile"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/devnet/machine"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// runOperators makes operators, each in a folder of its name, and runs them until the test ends.
// Each logs to NAME.log.
func (s *shell) runOperators(dirs ...string) {
	ports, err := machine.ReservePorts(len(dirs))
	s.must(err)
	var running sync.WaitGroup
	ctx, stop := context.WithCancel(s.Context())
	s.Cleanup(func() { stop(); running.Wait(); ports.Close() })
	for i, dir := range dirs {
		s.ok(initOperator(filepath.Base(dir))+" --dir "+dir+" --address "+ports.Addresses[i], "")
		cmd := newCommand()
		cmd.SetArgs([]string{"run", "--dir", dir})
		log, err := os.Create(dir + ".log")
		s.must(err)
		cmd.SetErr(log)
		running.Go(func() { _ = cmd.ExecuteContext(ctx); _ = log.Close() })
	}
	for _, address := range ports.Addresses {
		conn, err := net.Dial("tcp", address)
		for limit := time.Now().Add(time.Minute); err != nil &&
			time.Now().Before(limit); conn, err = net.Dial("tcp", address) {
			time.Sleep(10 * time.Millisecond)
		}
		s.must(err)
		s.must(conn.Close())
	}
}

// formPool makes a pool with no delay, and has its operators serve it.
func (s *shell) formPool(dir string, operators ...string) {
	s.ok(initPoolOf(dir, operators...)+guardianOf(dir)+" --delay 0s", "")
	s.serve(dir, operators...)
}

func (s *shell) serve(pool string, operators ...string) {
	for _, dir := range operators {
		s.ok("serve "+pool+"/definition.json --dir "+dir, "")
	}
}

func TestInitRefusesWhatWouldBeRegretted(t *testing.T) {
	s := newShell(t)
	s.fails("pool create --dir p", "no pool's folder")
	s.fails(strings.Replace(s.initPool("p"), "0x5aAeb", "0x5aAec", 1), "typing error")
	s.fails(initPoolOf("p", "f1", "f2", "f3")+guardianOf("p"), "needs four operators")
	s.fails(initPoolOf("p", "f1", "f2", "f3", "f3")+guardianOf("p"), "lists an operator twice")
	s.ok(s.initPool("p"), strings.ToLower(withdrawal))
	s.ok(s.initPool("p"), "exists already")
	s.guardianKey("another")
	s.fails(initPoolOf("p", s.founders()...)+guardianOf("another"), "with another guardian")
	s.refuses(s.initPool("p"), []mistake{{"--delay 1h", "exists already"}, {"--password-file second", "wrong password"}})
	s.refuses(initPoolOf("q", s.founders()...), []mistake{
		{"", "guardian"},
		{"--guardian q.guardian --guardian-password-file password", "a password of its own"},
		{"--guardian p.guardian", "may be another pool's"},
		{"--guardian p/../q/usb/guardian", "inside the pool's folder"},
		{"--guardian usb/", "not a folder"},
		{"--guardian p", "not a folder"},
		{"--guardian-key 0x12", "no public key"},
		{"--guardian-key " + s.guardianKey("one") + " --guardian-threshold 2", "is impossible"},
		{guardianOf("q") + " --delay 1000h", "does not lie between"},
	})
	for _, path := range []string{"q/pool.vault", "q.guardian"} {
		if _, err := os.Stat(path); err == nil {
			t.Errorf("a refused init has left %s", path)
		}
	}
}

func TestAPoolsMistakesLoseNothing(t *testing.T) {
	tier.RealTime(t)
	s := newShell(t)
	s.ok(s.initPool("q"), "")
	s.runOperators("a", "b", "c", "e")
	s.newOperator("d") // it never runs
	s.formPool("p", "a", "b", "c", "d")
	s.serve("p", "e")
	guardian := guardianOf("p")

	s.fails("pool add --dir p a/record.json --password-file second", "wrong password")
	s.ok("pool add --dir p a/record.json", "has 4 operators")
	s.fails("pool plan --dir p --validators 6", "add operators")
	s.fails("pool plan --dir p --validators 2,2", "for each --size")
	s.fails("pool plan --dir p --validators 2 --amount 64", "from 1 to 32 ETH")
	s.ok("pool plan --dir p --validators 2 --amount 64 --compounding", "Planned 2 validators of 64 ETH")
	s.fails("pool plan --dir p --validators 2", "not made yet")
	s.fails("pool create --dir p"+guardian, "operator d, in 2 validators: the connection to it failed")
	if _, err := os.Stat("p/deposits"); err == nil {
		t.Error("there are deposits")
	}
	s.ok("pool status --dir p", "2 more are planned")
	s.ok("pool discard --dir p"+guardian, "planned for 2 validators")

	const replace = "pool replace --dir p"
	s.ok("pool add --dir p e/record.json"+guardian, "has 5 operators")
	s.refuses(replace, []mistake{
		{"d", "Run this again with --guardian"},
		{"d" + guardianOf("q"), "of another pool"},
		{"d --guardian q/pool.vault --guardian-password-file second", `of kind "pool"`},
		{"d --guardian q.guardian" + guardian, "for each --guardian"},
		{"x" + guardian, `no operator "x"`},
		{"D" + guardian, `did you mean "d"?`},
	})
	s.ok(replace+" d"+guardian, "no seat left.\nd gets no new seats")
	s.fails("pool plan --dir p --validators 1 --size 7", "the 4 operators with room")
	s.ok("pool plan --dir p --validators 1 --amount 31", "WARNING: a validator never starts")

	s.refuses("pool exit --dir p", []mistake{
		{"--yes", "or --all"},
		{"--all", "not confirmed"},
		{"--all --save password", "exists already"},
		{"--yes " + secret, "no validator's public key"},
		{"--yes " + tbls.PublicKey{}.String(), "no validator of this pool"},
	})
	s.fails("pool broadcast --dir p p/definition.json", "no list of exits")
	s.fails("pool import --dir p password", "history")
	s.ok("init --dir z --name z --capacity 1 --address 127.0.0.1:1 --beacon "+s.beacon, "with `splitkey backup`")
	s.fails("pool import --dir p password --no-history --keystore-password-file second", "no EIP-2335 keystore")
	s.fails("pool vouch --dir p"+guardian, "SLASHED")
	s.fails("pool migrate --dir p"+guardian, "nothing to migrate")
	s.fails("pool cancel --dir p abc"+guardian, "no mandate")
	s.fails("pool delay --dir p soon"+guardian, "no duration")
	s.fails("pool policy --dir p --builder "+tbls.PublicKey{}.String(), "only a fee recipient and graffiti")
	s.fails("pool policy --dir p --graffiti x --from-epoch 1"+guardian, "comes too late")
}

// A guardian whose keys nobody has can never be replaced.
func TestAMistypedGuardianKeyIsRefused(t *testing.T) {
	s := newShell(t)
	s.ok(s.initPool("p"), "")
	key := s.guardianKey("one")
	typed := []string{key[:len("0x")+64], key[:len(key)-1]}
	for _, at := range []int{2, 40, 65, len(key) - 1} {
		other := "0"
		if key[at] == '0' {
			other = "1"
		}
		typed = append(typed, key[:at]+other+key[at+1:])
	}
	for _, text := range typed {
		s.fails(initPoolOf("q", s.founders()...)+" --guardian-key "+text, "checksum")
		s.fails("pool guardian --dir p --keys "+key+","+text+guardianOf("p"), "key 2 of --keys")
	}
	s.ok(initPoolOf("q", s.founders()...)+" --guardian-key "+key, "a guardian of 1 of 1 key")
}

// guardianKey makes a key in a file, and returns what its holder would send to the pool.
func (s *shell) guardianKey(name string) string {
	return strings.Fields(s.run("pool guardian-key"+guardianOf(name), "0x", false))[0]
}

func TestAMandateTravelsToTheGuardiansAndBack(t *testing.T) {
	tier.RealTime(t)
	s := newShell(t)
	operators := []string{"a", "b", "c", "d"}
	s.runOperators(operators...)
	var keys []string
	for _, name := range []string{"one", "two", "three"} {
		keys = append(keys, s.guardianKey(name))
	}
	s.ok("pool guardian-key"+guardianOf("one"), keys[0])
	s.ok(initPoolOf("p", operators...)+" --guardian-key "+strings.Join(keys, ","), "a guardian of 2 of 3 keys")
	s.serve("p", operators...)
	s.ok("pool plan --dir p --validators 1", "")

	const create = "pool create --dir p --draft m.json"
	s.fails(create+guardianOf("one"), "1 more of the guardian's keys must sign")
	once := s.read("m.json")
	s.fails(create, "m.json exists already, and was left as it is")
	s.fails("pool apply --dir p m.json", "1 of the 2 signatures")
	s.ok("pool sign m.json"+guardianOf("three"), "generation 0 goes to the operators")
	signed := s.read("m.json")

	s.write("edited.json", strings.Replace(signed, "32000000000", "31000000000", 1))
	s.write("torn.json", signed[:len(signed)/2])
	s.refuses("pool apply --dir p", []mistake{
		{"edited.json", "0 of the 2 signatures"},
		{"torn.json", "torn.json"},
		{"p/definition.json", "is needed here"},
		{"", "MANDATES.json"},
	})
	s.ok(s.initPool("q"), "")
	s.fails("pool apply --dir q m.json", "for another pool")
	finished := s.run("pool apply --dir p m.json", "Finished 1 validator.\nThe new deposits are in", false)
	if !strings.Contains(finished, "it may have written them too") {
		t.Errorf("nothing warns of another copy of the folder:\n%s", finished)
	}
	const deposits = " --deposits p/deposits/1/deposit_data.json"
	s.fails("verify p/cluster.json"+deposits+deposits, "an earlier file has the same deposit")
	s.write("m.json", once)
	s.ok("pool apply --dir p m.json", "No validator is left")

	s.fails("pool exit --dir p --all --yes --draft exits.json", "2 more of the guardian's keys")
	s.ok("pool sign exits.json"+guardianOf("one")+guardianOf("two"), "exit 1 validators")
	s.fails("pool apply --dir p exits.json", "not confirmed")
	s.fails("pool apply --dir p exits.json --yes", "the chain does not know it yet")
}

func TestAPoolIsToldWhatItsCommandsLeave(t *testing.T) {
	tier.Slow(t)
	tier.RealTime(t)
	s := newShell(t)
	s.runOperators("a", "b", "c", "d", "e")
	s.formPool("p", "a", "b", "c", "d", "e")
	guardian := guardianOf("p")
	s.ok("pool plan --dir p --validators 2", "")
	s.ok("pool create --dir p"+guardian, "Made 2 validators")
	s.ok("pool create --dir p", "No planned validator")
	for _, again := range []string{"create", "resume"} { // as after a kill just before the first one's output
		s.ok("pool "+again+" --dir p", "an earlier command are in p/deposits/1/deposit_data.json")
	}
	if said := s.run("verify p/cluster.json", "is valid", false); strings.Contains(said, "WARNING") {
		t.Errorf("a whole file gets a warning:\n%s", said)
	}
	shortened, err := clusterfile.Load("p/cluster.json")
	s.must(err)
	shortened.Validators = shortened.Validators[1:]
	s.must(manifest.Save("shortened.json", shortened))
	s.ok("verify shortened.json", "its log has 1 validator more")

	// A lost store knows of no validator, and "all" must still mean both.
	// They have no deposit, so the chain refuses them.
	s.must(os.Remove("p/pool.db"))
	s.must(os.Remove("p/cluster.json"))
	s.fails("pool exit --dir p --all --yes"+guardian, "2 of 2 validators are not done")

	s.ok("pool policy --dir p --graffiti hello --builder"+guardian, `graffiti "hello", builder true`)
	s.ok("pool policy --dir p --builder=false"+guardian, `graffiti "hello", builder false`)

	s.ok("pool delay --dir p 1h"+guardian, "The delay is 1h")
	s.newOperator("f")
	s.ok("pool add --dir p f/record.json"+guardian, "to admit f; its delay ends in")
	s.ok("pool status --dir p --json", `"order":"admit f"`)
	s.ok("pool cancel --dir p --all"+guardian, "to admit f, is cancelled for good")
	s.ok("pool cancel --dir p --all"+guardian, "No mandate waits")

	s.must(os.Remove("p/pool.vault"))
	s.fails("pool status --dir p", "The log has")
	s.ok("pool hot-key --dir p"+guardian, "The hot key is now")
	s.ok("pool status --dir p", "2 of 2 validators can sign")
	s.ok("pool delay --dir p 2h"+guardian, "The delay is 2h")
}

func TestAFolderMayBeNamedLikeAPattern(t *testing.T) {
	tier.RealTime(t)
	s := newShell(t)
	operators := []string{"[x]/a", "[x]/b", "[x]/c", "[x]/d"}
	const pool = "[x]/p?#%20"
	s.runOperators(operators...)
	s.formPool(pool, operators...)
	s.ok("serve --dir [x]/a", "serves 1 pool.")
	create := func() string {
		s.ok("pool plan --validators 1 --dir "+pool, "")
		s.ok("pool create --dir "+pool+guardianOf(pool), "Made 1 validator")
		return s.read(pool + "/deposits/1/deposit_data.json")
	}
	first := create()
	s.must(os.Remove(pool + "/pool.db"))
	if create() != first {
		t.Error("with no store, the pool wrote over deposits that may not have been sent yet")
	}
}
