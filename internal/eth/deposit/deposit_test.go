package deposit

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/allocation"
	"github.com/splitkey/splitkey/internal/lab/vectors"
)

func TestVectors(t *testing.T) {
	files, _ := filepath.Glob(filepath.Join(vectors.Dir(t, "deposit-data"), "*", "*.json"))
	if len(files) == 0 {
		t.Fatal("no vectors")
	}
	for _, file := range files {
		theirs, _ := os.ReadFile(file)
		var deposits []Data
		if err := json.Unmarshal(theirs, &deposits); err != nil {
			t.Fatal(file, err)
		}
		for _, d := range deposits {
			root := d.SigningRoot(d.GenesisForkVersion)
			if !tbls.Verify(d.PublicKey, tbls.Hash(root[:]), d.Signature) {
				t.Errorf("%s: the signature of %v does not verify", file, d.PublicKey)
			}
			// Most have the old BLS credentials, which we never make.
			if err := d.Verify(); (err == nil) != (d.Credentials[0] == Execution) {
				t.Errorf("%s: credentials %v gave %v", file, d.Credentials, err)
			}
		}
		ours, _ := json.Marshal(deposits)
		var got, want any
		if json.Unmarshal(ours, &got) != nil || json.Unmarshal(theirs, &want) != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s was written back as %s", file, ours)
		}
	}
}

func signed(prefix byte, gwei uint64) Data {
	key, _ := tbls.GenerateKey(rand.Reader)
	credentials, _ := NewCredentials(prefix, duty.Address{7})
	m := Message{key.PublicKey(), credentials, gwei}
	root := m.SigningRoot(duty.Version{1})
	return Data{m, key.Sign(tbls.Hash(root[:])), duty.Version{1}}
}

func TestWhatIsRefused(t *testing.T) {
	for _, c := range []struct {
		prefix byte
		gwei   uint64
		good   bool
	}{
		{1, 32e9, true}, {1, 32e9 + 1, false}, {1, 1e9, true}, {1, 1e9 - 1, false},
		{2, 2048e9, true}, {2, 2048e9 + 1, false}, {0, 32e9, false}, {3, 32e9, false},
	} {
		if err := signed(c.prefix, c.gwei).Verify(); (err == nil) != c.good {
			t.Errorf("%+v: %v", c, err)
		}
	}
	if _, err := NewCredentials(Execution, duty.Address{}); err == nil {
		t.Error("the zero address was taken")
	}
	for name, change := range map[string]func(*Data){
		"address": func(d *Data) { d.Credentials[31]++ },
		"amount":  func(d *Data) { d.Gwei-- },
		"network": func(d *Data) { d.GenesisForkVersion[0]++ },
	} {
		d := signed(Compounding, 32e9)
		if change(&d); d.Verify() == nil {
			t.Errorf("another %s verified", name)
		}
	}
	text, _ := json.Marshal(signed(Execution, 32e9))
	if json.Unmarshal(bytes.Replace(text, []byte(":32"), []byte(":31"), 1), new(Data)) == nil {
		t.Error("an entry with wrong roots was read")
	}
}

func TestAnEntryReadsTheSameToEveryReader(t *testing.T) {
	ours, _ := json.Marshal(signed(Execution, 32e9))
	thiefs := `{"withdrawal_credentials":"01` + strings.Repeat("ba", 31) + `",`
	for name, text := range map[string]string{
		"another case":  thiefs + strings.Replace(string(ours[1:]), "withdrawal", "WITHDRAWAL", 1),
		"twice":         thiefs + string(ours[1:]),
		"twice, hidden": thiefs + strings.Replace(string(ours[1:]), "withdrawal", `\u0077ithdrawal`, 1),
		"unknown":       `{"to":"thief",` + string(ours[1:]),
		"null":          "null",
	} {
		if json.Unmarshal([]byte("["+text+"]"), new([]Data)) == nil {
			t.Errorf("%s: %s was read", name, text)
		}
	}
}

func TestAnEntryNamesNoOtherChainThanItsOwn(t *testing.T) {
	for _, c := range []struct {
		version  duty.Version
		from, to string
		good     bool
	}{
		{duty.Version{1}, "devnet", "mainnet", false}, {duty.Version{1}, "devnet", "ours", true},
		{duty.Version{}, "mainnet", "hoodi", false}, {duty.Version{}, "mainnet", "devnet", false},
		{duty.Version{}, "mainnet", "mainnet", true}, {duty.Version{1}, "devnet", "MAINNET ", false},
	} {
		d := signed(Execution, 32e9)
		d.GenesisForkVersion = c.version
		text, _ := json.Marshal(d)
		err := json.Unmarshal(bytes.Replace(text, []byte(c.from), []byte(c.to), 1), new(Data))
		if (err == nil) != c.good {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func FuzzData(f *testing.F) {
	text, _ := json.Marshal(signed(Compounding, 64e9))
	f.Add(text)
	f.Fuzz(func(t *testing.T, text []byte) {
		allocation.Check(t, text, func() { _ = new(Data).UnmarshalJSON(text) })
		var first, second Data
		if first.UnmarshalJSON(text) != nil {
			return
		}
		written, _ := first.MarshalJSON()
		if err := second.UnmarshalJSON(written); err != nil || first != second {
			t.Errorf("%s came back as %s, %v", text, written, err)
		}
	})
}
