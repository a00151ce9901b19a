package migrate

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/allocation"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/lab/vectors"
)

type attempt struct {
	Pubkey  tbls.PublicKey
	Slot    duty.Slot  `json:",string"`
	Source  duty.Epoch `json:"source_epoch,string"`
	Target  duty.Epoch `json:"target_epoch,string"`
	Succeed bool       `json:"should_succeed"`
}

type vector struct {
	Network duty.Root `json:"genesis_validators_root"`
	Steps   []struct {
		Succeed              bool `json:"should_succeed"`
		Interchange          json.RawMessage
		Blocks, Attestations []attempt
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Each step imports into the real store, cuts the power, and asks the real rules.
func TestInterchangeVectors(t *testing.T) {
	paths, _ := filepath.Glob(filepath.Join(vectors.Dir(t, "slashing-interchange"), "generated", "*.json"))
	if len(paths) == 0 {
		t.Fatal("no vectors")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			var v vector
			data, _ := os.ReadFile(path)
			must(t, json.Unmarshal(data, &v))
			fs := memdisk.New()
			store, err := slashing.Open(fs, slashing.Owner{})
			must(t, err)
			for i, step := range v.Steps {
				watermarks, err := ParseInterchange(step.Interchange, v.Network)
				if (err == nil) != step.Succeed {
					t.Fatalf("step %d: importing gave %v", i, err)
				}
				for key, watermark := range watermarks {
					store.Raise(key, watermark)
				}
				must(t, store.Commit())
				fs = fs.Durable()
				store, err = slashing.Open(fs, slashing.Owner{})
				must(t, err)
				guard := slashing.NewGuard(store, &duty.Chain{SlotsPerEpoch: 1})
				guard.OpenFrom(0)
				try := func(a attempt, m duty.Message) {
					v := &cluster.Validator{Pool: [32]byte{1}, PublicKey: a.Pubkey}
					guard.Clear(v)
					guard.Adopt(v, slashing.Plan{Slot: duty.Slot(a.Target), Source: a.Source}) // so that only the store refuses
					if err := guard.Record(v, a.Slot, m); (err == nil) != a.Succeed {
						t.Errorf("step %d: %+v gave %v", i, a, err)
					}
				}
				for _, a := range step.Blocks {
					try(a, duty.Header{Slot: a.Slot})
				}
				for _, a := range step.Attestations {
					try(a, duty.Attestation{Slot: duty.Slot(a.Target), Source: duty.Checkpoint{Epoch: a.Source}, Target: duty.Checkpoint{Epoch: a.Target}})
				}
			}
		})
	}
}

func TestPrysmsExportComesBackTheSame(t *testing.T) {
	data, _ := os.ReadFile(filepath.Join(vectors.Recording(), "prysm_slashing_export.json"))
	var f interchangeFile
	must(t, json.Unmarshal(data, &f))
	watermarks, err := ParseInterchange(data, *f.Metadata.Network)
	must(t, err)
	data, err = MarshalInterchange(watermarks, *f.Metadata.Network)
	must(t, err)
	again, err := ParseInterchange(data, *f.Metadata.Network)
	must(t, err)
	if first := watermarks[tbls.PublicKey(*f.Data[0].PublicKey)]; first.Slot <= 143 || first.Target == 0 || !maps.Equal(watermarks, again) {
		t.Errorf("read %v, and then %v", watermarks, again)
	}
}

// A client with blocks from before the import may refuse no slot but a listed one.
func TestEachOfTheLastSlotsIsListed(t *testing.T) {
	watermarks := map[tbls.PublicKey]duty.Watermark{{1}: {Source: 8, Target: 10, Slot: 320}}
	data, err := MarshalLastSlots(watermarks, duty.Root{}, 32)
	must(t, err)
	for slot := 288; slot < 320; slot++ {
		if !strings.Contains(string(data), fmt.Sprintf(`"slot": "%d"`, slot)) {
			t.Fatalf("the client may propose in slot %d, beside the pool", slot)
		}
	}
	again, err := ParseInterchange(data, duty.Root{})
	must(t, err)
	if !maps.Equal(watermarks, again) {
		t.Errorf("wrote %v, and read %v", watermarks, again)
	}
}

var good = fmt.Sprintf(`{"metadata":{"interchange_format_version":"5","genesis_validators_root":"%v"},"data":[{"pubkey":"%v",
	"signed_blocks":[{"slot":"7"}],"signed_attestations":[{"source_epoch":"8","target_epoch":"9"}]}]}`, duty.Root{}, tbls.PublicKey{})

func TestNothingIsGuessed(t *testing.T) {
	for _, c := range [][2]string{
		{`"5"`, `"4"`}, {`"genesis_`, `"`}, {`"data"`, `"date"`}, {`"pubkey"`, `"key"`}, {`"slot"`, `"sot"`},
		{`"source_`, `"`}, {`"target_`, `"`}, {`"9"`, `null`}, {`"9"`, `"-1"`}, {`"signed_`, `"`},
		{`"7"`, `"18446744073709551615"`}, {`"9"`, `"18446744073709551615"`},
	} {
		if watermarks, err := ParseInterchange([]byte(strings.ReplaceAll(good, c[0], c[1])), duty.Root{}); err == nil {
			t.Errorf("%s for %s gave %v", c[1], c[0], watermarks)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(good))
	f.Add([]byte(strings.Replace(good, `"8"`, `"80"`, 1)))
	f.Fuzz(func(t *testing.T, data []byte) {
		allocation.CheckWith(t, historyAllowance, data, func() { _, _ = ParseInterchange(data, duty.Root{}) })
		watermarks, err := ParseInterchange(data, duty.Root{})
		if err != nil {
			return
		}
		data, _ = MarshalInterchange(watermarks, duty.Root{})
		again, err := ParseInterchange(data, duty.Root{})
		for key, watermark := range watermarks {
			if err == nil && again[key].Max(watermark) != again[key] {
				t.Errorf("%v was lowered to %v", watermark, again[key])
			}
		}
	})
}

// historyAllowance is what the few values take that a text of any length may have.
const historyAllowance = 256 << 10

func TestADenseHistoryTakesLittleMemory(t *testing.T) {
	for _, dense := range allocation.DenseJSON([]byte(good), 10_000) {
		allocation.Check(t, dense, func() { _, _ = ParseInterchange(dense, duty.Root{}) })
	}
}
