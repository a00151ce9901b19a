package main

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/interop"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// spent sums up all that a repeat must leave alone.
func (s *shell) spent() string {
	files, _ := filepath.Glob("p/*/*/*.json")
	return fmt.Sprintln(s.script("pool log --dir p").at("records"), s.script("pool payer --dir p").at("balance_wei"), files)
}

// twice runs a command of the pool p, and then again with no guardian, as a script that has lost the answer might.
// The wants are for both answers.
func (s *shell) twice(line string, wants ...string) (first, second document) {
	s.Helper()
	line = "pool " + line + " --dir p"
	first = s.script(strings.Replace(line, " GUARDIAN", guardianOf("p"), 1), wants...)
	before := s.spent()
	second = s.script(strings.Replace(line, " GUARDIAN", "", 1), wants...)
	if after := s.spent(); after != before {
		s.Fatalf("a repeat of %s has changed\n%sto\n%s", line, before, after)
	}
	return first, second
}

func TestAPoolsCommandsCanBeRepeated(t *testing.T) {
	tier.Slow(t)
	tier.RealTime(t)
	s := newScriptShell(t)
	s.runOperators("a", "b", "c", "d", "e")
	initPool := initPoolOf("p", "a", "b", "c", "d") + guardianOf("p") + " --delay 0s"
	s.script(initPool, "new=false", "pool_id="+s.script(initPool, "new=true").at("pool_id"))
	s.serve("p", "a", "b", "c", "d", "e")
	s.twice("deploy", "deployed=0")
	s.twice("add e/record.json GUARDIAN", "operators.#=5", "waiting.#=0")

	key := s.repeatCreation()
	s.repeatSettings(key)
	s.readBesideAWriter(key)
	s.repeatMoves(key)
	s.repeatTerms()
}

func (s *shell) repeatCreation() (key string) {
	s.twice("plan --validators 2", "validators.#=2")
	s.script("pool plan --dir p --validators 2 --customer other", "error.code=conflict")
	s.twice("discard")

	const plan = "plan --validators 1 --batch order-1 --customer =Acme --committee a,b,c,d"
	s.twice(plan, "validators.0.pubkey=<nil>")
	s.twice("create --draft m.json", "error.code=needs_guardian", "error.file=m.json")
	s.script("pool create --dir p --transactions t.json"+guardianOf("p"), "error.code=needs_wallet", "error.file=t.json")
	first, second := s.twice("create --batch order-1 GUARDIAN", "validators.#=1", "deposits.0.file=p/deposits/1/deposit_data.json")
	if first.at("deposits.0.new") != "true" || second.at("deposits.0.new") != "false" {
		s.Errorf("the deposits must be new just once: %v, then %v", first, second)
	}
	key = first.at("validators.0")
	s.script("pool create --dir p", "done=0", "validators.0="+key, "deposits.0.new=false")
	s.must(os.Remove("p/pool.db")) // the log alone knows the batch
	s.twice(plan, "new=false", "validators.0.pubkey="+key)
	s.script("pool create --dir p --batch order-1", "validators.0="+key, "deposits.#=1", "deposits.0.new=false")
	s.script("pool plan --dir p --validators 2 --batch order-1", "error.code=conflict")

	s.script("pool plan --dir p --validators 1 --batch order-2", "new=true")
	s.twice("create --batch order-1 GUARDIAN", "done=0", "validators.0="+key)
	s.script("pool create --dir p --batch order-3", "error.code=failed")
	s.script("pool discard --dir p", "discarded=1")
	return key
}

func (s *shell) repeatSettings(key string) {
	s.twice("policy --graffiti all GUARDIAN", "pool.1.graffiti=all")
	s.twice("policy " + key + " --graffiti =1+1 GUARDIAN")
	listing := strings.TrimSuffix(s.run("pool settings list --dir p", key+",'=Acme,,'=1+1,,", false), "<nil>")
	s.write("v.csv", listing)
	s.twice("settings apply v.csv", "changes.#=0", "applied=true")

	s.write("v.csv", "pubkey;customer;builders;gas_limit\n"+key+";Bell;https://builder.example/?key="+secret+";45000000\n")
	s.script("pool settings apply v.csv --dir p --dry-run --password-file none", "changes.#=3", "applied=false")
	s.script("pool settings apply v.csv --dir p", "error.code=not_confirmed", "changes.0.from==Acme")
	s.twice("settings apply v.csv --yes GUARDIAN", "applied=true")
	s.script("pool settings list --dir p", "validators.0.customer=Bell", "validators.0.graffiti==1+1")
	s.ok("pool policy --dir p "+key, `builder true, builders ["https://builder.example/?***"], gas limit 45000000`)
	s.write("v.csv", "pubkey,gas_limit\n\n"+key+",4500000\n")
	s.script("pool settings apply v.csv --dir p --yes", "error.code=bad_input", "problems.0.line=3")

	s.script("pool log --dir p "+key, "entries.#=4", "entries.0.kind=create", "entries.0.operators=[a b c d]",
		"entries.1.kind=switches", "entries.3.kind=validators_policies", "entries.3.final=true")
	at, err := time.Parse(time.RFC3339, s.script("pool log --dir p --after 1", "entries.0.number=2").at("entries.0.time"))
	if age := time.Since(at); err != nil || age < 0 || age > time.Hour {
		s.Errorf("the record's time is %v: %v", at, err)
	}
	s.ok("pool log --dir p", "a mandate to admit e")
}

func (s *shell) readBesideAWriter(key string) {
	lock, err := disk.Lock("p")
	s.must(err)
	for _, reader := range []string{
		"status", "status --load", "scorecard", "waves", "labels", "policy " + key, "payer", "withdrawal-address",
		"rebalance --dry-run", "log", "settings list", "izar plan", "izar check",
	} {
		s.script("pool " + reader + " --dir p")
	}
	s.script("pool resume --dir p", "error.code=busy")
	s.must(lock.Close())
}

func (s *shell) repeatMoves(key string) {
	s.twice("resize --all --size 4", "done=0")
	refresh := "refresh --all --up-to-record " + s.script("pool log --dir p").at("records") + " GUARDIAN"
	if first, _ := s.twice(refresh); first.at("done") != "1" {
		s.Errorf("the refresh gave %v", first)
	}
	whole, err := tbls.GenerateKey(rand.Reader)
	s.must(err)
	keystore, err := interop.KeystoreOf(whole, "the keystore's")
	s.must(err)
	s.must(manifest.Save("keystore.json", keystore))
	s.write("keystore-password", "the keystore's")
	const opened = " keystore.json --keystore-password-file keystore-password GUARDIAN"
	s.twice("import --no-history"+opened, "validators.0.members.#=4")
	s.twice("stop --yes --export h.json"+opened, "history=h.json", "stopped.0="+whole.PublicKey().String())
	s.twice(refresh, "done=0") // long after the handover
	s.twice("move "+key+" --to a,b,c,e GUARDIAN", "failed.#=0")
	s.twice("replace d GUARDIAN", "done=0")
}

func (s *shell) repeatTerms() {
	s.twice("auto-replace --spares e GUARDIAN", "in_force=true")
	s.twice("labels a provider=acme GUARDIAN", "hard=[provider]")
	terms, _ := s.twice("bar a GUARDIAN")
	if replaced, _ := s.twice("hot-key GUARDIAN --replace " + terms.at("hot_key")); replaced.at("hot_key") == terms.at("hot_key") {
		s.Error("the hot key has stayed")
	}
	s.fails("pool hot-key --dir p --replace "+terms.at("pool_id"), "never this pool's hot key")
	s.twice("delay 1h GUARDIAN")
	terms, _ = s.twice("withdrawal-address 0x"+strings.Repeat("1", 40)+" GUARDIAN", "waiting.#=1")
	s.twice("cancel GUARDIAN "+terms.at("waiting.0.id"), "waiting.#=0")
	s.twice("payer --yes --send-to " + withdrawal)
}
