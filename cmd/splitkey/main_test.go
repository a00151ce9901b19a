package main

import (
	"crypto/ed25519"
	"crypto/rand"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/clusterfile"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// These tests are of what goes wrong. The walk-throughs in docs/, which e2e runs, are of what goes right.

func TestAnOperatorsMistakesLoseNothing(t *testing.T) {
	s := newShell(t)
	s.write("short", "short")
	s.refuses(initOperator("a"), []mistake{
		{"--password-file short", "too short"},
		{"--password-file " + secret, "cannot be opened"},
		{"--address nowhere", "not host:port"},
	})
	s.fails(strings.Replace(initOperator("a"), "BEACON", "http://127.0.0.1:1", 1), "cannot learn the network")
	s.fails("serve --dir a", "no operator's folder")
	s.ok(initOperator("a")+" --label region=eu", "Made operator a")
	vault, record := s.read("a/keys.vault"), s.read("a/record.json")
	s.fails(initOperator("a"), "exists already")
	s.fails(initOperator("a")+" --label region=eu --password-file second", "wrong password")
	s.ok(initOperator("a")+" --label region=eu", "exists already")
	s.fails("run --dir a --password-file second", "wrong password")
	s.fails("record --dir a --capacity 9 --password-file second", "wrong password")
	s.fails("record --dir a --capacity -1", "below zero")
	s.fails("slashing imprt", "unknown command")

	s.write("a/record.json", "{")
	s.fails("serve --dir a", "`splitkey record` writes it again")
	s.ok("record --dir a --capacity 5", "sequence number 0")
	if s.read("a/keys.vault") != vault || s.read("a/record.json") != record {
		t.Error("the vault or the record has changed")
	}
	s.ok("record --dir a --label region= --label provider=acme", "sequence number 1")
	if record := s.read("a/record.json"); strings.Contains(record, "region") || !strings.Contains(record, "acme") {
		t.Error(record)
	}

	lock, err := operator.Lock("a")
	s.must(err)
	s.fails("record --dir a --capacity 9", "stop it first")
	s.must(lock.Close())
	s.write("a/keys.vault", vault[:len(vault)-9])
	s.fails("run --dir a", "damaged")
}

func TestARecordUnderItsFormerNameIsPointedOut(t *testing.T) {
	s := newShell(t)
	s.newOperator("a")
	s.must(os.Rename("a/record.json", "a/card.json"))
	for _, command := range []string{"run", "doctor", "serve", "record", "slashing import history.json"} {
		s.fails(command+" --dir a", "a/card.json has the name that earlier builds gave to the operator record: rename it to record.json")
	}
	s.must(os.Rename("a/card.json", "a/record.json"))
	s.ok("serve --dir a", "serves 0 pools")
}

func TestOnlyAChosenDefinitionIsServed(t *testing.T) {
	s := newShell(t)
	s.newOperator("a")
	s.ok(s.initPool("p"), "")
	s.ok(s.initPool("impostor"), "")
	s.fails("serve --dir a a/record.json", "is needed here")
	s.write("forged.json", strings.Replace(s.read("p/definition.json"), "0x5aae", "0x6aae", 1))
	s.fails("serve --dir a forged.json", "not as its pool signed it")
	s.ok("serve --dir a p/definition.json", "now serves")
	s.ok("serve --dir a p/definition.json", "already")
	s.fails("serve --dir a impostor/definition.json", "is not the same")

	// A thief has the hot key, and brings a name and a guardian of its own.
	definition, err := manifest.LoadPoolDefinition("p/definition.json")
	s.must(err)
	key := newKey()
	publish := func(name string, network duty.Network) {
		definition.Name = name
		definition.Network = network
		definition.Guardian.Keys = []manifest.Key{manifest.KeyOf(newKey())}
		for i, record := range definition.Operators {
			record.Network = network
			definition.Operators[i], err = record.Sign(newKey())
			s.must(err)
		}
		signed, err := definition.Sign(key)
		s.must(err)
		s.must(manifest.Save(name+".json", signed))
	}
	publish("victim", definition.Network)
	publish("thief", definition.Network)
	publish("abroad", duty.Network{})
	s.ok("serve --dir a victim.json", "now serves")
	s.fails("serve --dir a thief.json", "is not the same")
	s.fails("serve --dir a abroad.json", "is on network")

	s.fails("serve --dir a --stop ../record", "no pool called")
	s.ok("serve --dir a --stop victim", "refused")
	s.ok("serve --dir a", "serves 1 pool.")
}

func newKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil)
	return key
}

func TestARecordAfterARestoreReachesThePool(t *testing.T) {
	s := newShell(t)
	s.newOperator("a")
	s.ok(initPoolOf("p", "a", "f2", "f3", s.founders()[3])+guardianOf("p"), "")
	vault, record, add := s.read("a/keys.vault"), s.read("a/record.json"), "pool add --dir p a/record.json"
	s.ok("record --dir a --capacity 20", "sequence number 1")
	s.write("a/keys.vault", vault)
	s.ok("record --dir a --address 127.0.0.1:2", "sequence number 2 of a/record.json: 127.0.0.1:2, capacity 20")
	s.ok(add, "")

	s.write("a/keys.vault", vault)
	s.write("a/record.json", record)
	for _, address := range []string{"127.0.0.1:3", "127.0.0.1:4"} { // sequence numbers 1 and 2
		s.ok("record --dir a --address "+address, "")
		s.fails(add, "`splitkey record --sequence 3`")
	}
	s.ok("record --dir a --sequence 7", "sequence number 7")
	s.must(os.Remove("a/record.json"))
	s.ok("record --dir a", "sequence number 7")
	s.ok(add, "")
	if !strings.Contains(s.read("p/pool.db"), "127.0.0.1:4") {
		t.Error("the pool lacks the new address")
	}
}

func TestVerifyRefusesWhatWasNotSigned(t *testing.T) {
	s := newShell(t)
	s.ok(s.initPool("p"), "")
	s.ok("pool create --dir p", "No planned validator") // it still writes the cluster file
	s.ok("verify p/cluster.json", "is valid")
	s.write("forged.json", strings.Replace(s.read("p/cluster.json"), "0x5aae", "0x6aae", 1))
	s.fails("verify forged.json", "not as its pool signed it")
	s.fails("verify p/cluster.json --deposits p/definition.json", "no list of deposits")

	key, _ := tbls.GenerateKey(rand.Reader)
	sign := func(address byte, gwei uint64, fork duty.Version) deposit.Data {
		credentials, _ := deposit.NewCredentials(deposit.Execution, duty.Address{address})
		m := deposit.Message{PublicKey: key.PublicKey(), Credentials: credentials, Gwei: gwei}
		root := m.SigningRoot(fork)
		return deposit.Data{Message: m, Signature: key.Sign(tbls.Hash(root[:])), GenesisForkVersion: fork}
	}
	good, unsigned := sign(1, 32e9, duty.Version{}), sign(1, 32e9, duty.Version{})
	unsigned.Signature = sign(2, 32e9, duty.Version{}).Signature
	sharing := manifest.Sharing{PublicKey: good.PublicKey, ValidatorParameters: manifest.ValidatorParameters{Credentials: good.Credentials, Gwei: good.Gwei}}
	file := &clusterfile.File{Validators: []*manifest.Certificate{{Sharing: sharing}}}
	for i, deposits := range [][]deposit.Data{
		{good}, nil, {}, {good, good}, {unsigned}, {sign(2, 32e9, duty.Version{})}, {sign(1, 31e9, duty.Version{})}, {sign(1, 32e9, duty.Version{1})},
	} {
		s.must(manifest.Save("deposits.json", deposits))
		cmd := verifyCommand()
		cmd.SetOut(io.Discard)
		if err := verifyDeposits(cmd, file, new(poolstate.State), "deposits.json", map[deposit.Message]bool{}); (err == nil) != (i == 0) {
			t.Errorf("case %d gave %v", i, err)
		}
	}
}
