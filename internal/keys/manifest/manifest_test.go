package manifest

import (
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/allocation"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func private(seed cluster.OperatorID) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(append(make([]byte, 31), byte(seed)))
}

var poolKey, guardianKey = private(100), private(101)

// sample returns a file with one validator that has been refreshed. All sign what change makes of it, up to the stage named.
func sample(stage string, change func(*ClusterFile, *Certificate)) *ClusterFile {
	file := &ClusterFile{Definition: must(PoolDefinition{Name: "p", Withdrawal: duty.Address{1}, FeeRecipient: duty.Address{1}}.Sign(poolKey, guardianKey))}
	secret := must(tbls.GenerateKey(rand.Reader))
	c := &Certificate{Sharing: Sharing{ValidatorParameters: file.Definition.DefaultParameters(), PublicKey: secret.PublicKey(), Generation: 1}, LowWatermark: duty.Watermark{Source: 3, Target: 5, Slot: 160}}
	file.Validators = []*Certificate{c}
	for i, share := range must(tbls.Split(secret, 4, 3, rand.Reader)) {
		id := cluster.OperatorID(i + 1)
		record := must(OperatorRecord{ID: id, Name: fmt.Sprint("op", id), Address: "host:1"}.Sign(private(id)))
		file.Operators, c.Members, c.Shares = append(file.Operators, record), append(c.Members, record.Member()), append(c.Shares, share.PublicKey())
	}
	c.Former = c.Members
	before := func(next string) {
		if next == stage {
			change(file, c)
		}
	}
	before("members")
	for _, m := range c.Members {
		h := Handover{From: m.ID, SigningLimit: c.LowWatermark}
		h.Signature = Sign(private(m.ID), h.Digest(c.Digest()))
		c.Receipts, c.Handovers = append(c.Receipts, Sign(private(m.ID), c.Digest())), append(c.Handovers, h)
	}
	before("certificate")
	c.Sign(poolKey, guardianKey)
	before("file")
	file.Sign(poolKey)
	before("nobody")
	return file
}

func TestVerify(t *testing.T) {
	type (
		F = *ClusterFile
		C = *Certificate
	)
	for _, c := range []struct {
		stage, want string
		change      func(F, C)
	}{
		{"certificate", "", func(_ F, c C) { c.Receipts[0], c.Handovers = Signature{}, c.Handovers[1:] }},
		{"nobody", "not as its pool signed", func(f F, _ C) { f.Validators = nil }},
		{"file", "definition is not as", func(f F, _ C) { f.Definition.Withdrawal[0]++ }},
		{"file", "not as its operator signed", func(f F, _ C) { f.Operators[0].Address = "thief:1" }},
		{"file", "no record of operator 1", func(f F, _ C) { f.Operators = f.Operators[1:] }},
		{"file", "listed twice", func(f F, c C) { f.Validators = append(f.Validators, c) }},
		{"file", "pool did not sign", func(_ F, c C) { c.LowWatermark.Target++ }},
		{"file", "guardian did not sign", func(_ F, c C) { c.Sign(poolKey, poolKey) }},
		{"certificate", "did not sign this sharing", func(_ F, c C) { c.FeeRecipient[0]++ }},
		{"certificate", "2 members have not signed", func(_ F, c C) { clear(c.Receipts[2:]) }},
		{"certificate", "only 2 of its 4", func(_ F, c C) { c.Handovers = []Handover{c.Handovers[0], c.Handovers[1], c.Handovers[1]} }},
		{"certificate", "did not hand it over", func(_ F, c C) { c.Handovers[0].SigningLimit.Target-- }},
		{"certificate", "low watermark lies under", func(_ F, c C) { c.LowWatermark.Source-- }},
		{"members", "one polynomial", func(_ F, c C) { c.Shares[0], c.Shares[1] = c.Shares[1], c.Shares[0] }},
		{"members", "fewer than 3", func(_ F, c C) { c.Shares = []tbls.PublicKey{c.PublicKey, c.PublicKey, c.PublicKey, c.PublicKey} }},
		{"members", "two seats", func(_ F, c C) { c.Members[0] = c.Members[1] }},
		{"members", "address in the pool's definition", func(_ F, c C) { c.Gwei, c.Credentials[0] = 32e9, 1 }},
	} {
		read := must(clusterFormat.DecodeText(sample(c.stage, c.change).Text()))
		if err := read.Verify(func() {}); (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want %q", err, c.want)
		}
	}
}

func TestAForeignFileIsNamed(t *testing.T) {
	for data, want := range map[string]string{
		`[]`: "no operator record",
		`{"splitkey": "operator's card", "version": 1}`:                "written by an older build",
		`{"splitkey_format": "cluster file", "version": 1}`:            `its kind is "cluster file"`,
		`{"splitkey_format": "operator record", "version": 2, "x": 1}`: "version 2",
		`{"splitkey_format": "operator record", "version": 1, "x": 1}`: "damaged",
	} {
		if _, err := OperatorRecordFormat.DecodeText([]byte(data)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", data, err, want)
		}
	}
}

func FuzzCluster(f *testing.F) {
	f.Add(sample("", nil).Text())
	f.Fuzz(func(t *testing.T, data []byte) {
		allocation.Check(t, data, func() { _, _ = clusterFormat.DecodeText(data) })
		if file, err := clusterFormat.DecodeText(data); err == nil {
			file.Sign(poolKey)
			_ = file.Verify(func() {})
			for _, c := range file.Validators {
				if c != nil {
					c.Sign(poolKey, guardianKey)
					_ = c.Verify()
				}
			}
		}
	})
}

// In a DKG, the id 0 stands for the dealer of an import.
func TestNoOperatorHasTheIDZero(t *testing.T) {
	file := sample("", nil)
	members := file.Validators[0].Members
	members[0].ID = 0
	if members.Check() == nil {
		t.Error("a committee has a member with the id 0")
	}
	record := file.Operators[0]
	record.ID = 0
	record.Signature = Sign(private(1), record.digest())
	if record.Verify() == nil {
		t.Error("an operator record has the id 0")
	}
}
