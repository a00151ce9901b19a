package record

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

var (
	vote     = duty.Attestation{Slot: 9, Index: 1, Head: duty.Root{1}, Source: duty.Checkpoint{Epoch: 1}, Target: duty.Checkpoint{Epoch: 2}}
	header   = duty.Header{Slot: 9, Proposer: 4, ParentRoot: duty.Root{1}, StateRoot: duty.Root{2}, BodyRoot: duty.Root{3}}
	partials = []Partial{
		{1, 2, Attestation, 4, vote, Hex{5}, 0, 0, 0},
		{2, 3, Proposal, 4, header, Hex{6}, 1, 0, 0},
		{3, 3, Proposal, 4, nil, Hex{7}, 0, 0, 0},
	}
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestKeysAreTheFormats(t *testing.T) {
	zero := `"0x` + strings.Repeat("00", 32) + `"`
	for want, line := range map[string]any{
		`{"slot":1,"block_at_ms":2,"head":null,"block":null,"came_ms":null,"parent":` + zero + `,"target":` + zero +
			`,"source_epoch":3}`: Slot{Slot: 1, BlockAtMS: 2, SourceEpoch: 3},
		`{"slot":1,"operator":2,"at_ms":3}`:                                                         Import{Slot: 1, Operator: 2, AtMS: 3},
		`{"kind":"proposal","validator":1,"slot":2}`:                                                Duty{Proposal, 1, 2},
		`{"at_ms":3,"from":3,"kind":"proposal","validator":4,"message":null,"signature":"0x07"}`:    partials[2],
		`{"at_ms":1,"kind":"proposal","validator":2,"message":null,"signature":"0x","verdict":"a"}`: Submission{1, Proposal, 2, nil, nil, "a", 0, 0},
		`{"at_ms":2,"from":0,"kind":"proposal","validator":0,"message":null,"signature":"0x","sent_ms":1}`: Partial{
			AtMS: 2, Kind: Proposal, SentMS: 1,
		},
		`{"operator":1,"do":"kill","from_ms":2,"to_ms":3,"disk":"empty"}`: scenario.Fault{
			Operator: 1, Do: scenario.Kill, FromMS: 2, ToMS: 3, Details: scenario.Details{Disk: scenario.DiskEmpty},
		},
		`{"genesis_ms":0,"first_slot":0,"slots":0,"slot_ms":0,"slots_per_epoch":0,"deadline_ms":0,` +
			`"ethereum_times":false,"max_rtt_ms":0,` +
			`"fork_version":"0x00000000","genesis_validators_root":` + zero + `,"block_kb":0,` +
			`"forks":[{"name":"","version":"0x00000000","epoch":0,"deadline_ms":0}],"validators":[{"index":0,"pubkey":"0x` +
			strings.Repeat("00", 48) + `","operators":null,"shares":null}]}`: Cluster{Forks: []Fork{{}}, Validators: []Validator{{}}},
	} {
		if got, err := json.Marshal(line); err != nil || string(got) != want {
			t.Errorf("got %s, %v\nwant %s", got, err, want)
		}
	}
}

func TestBufferedLinesArriveByClose(t *testing.T) {
	dir := t.TempDir()
	var want []Submission
	appender, err := Submissions.Create(dir)
	must(t, err)
	for i := range int64(1000) { // more than a buffer
		two := []Submission{{i, Attestation, 1, vote, Hex{1}, "ok", 0, 0}, {i, Proposal, 4, header, Hex{2}, "late", 0, 0}}
		must(t, appender.Append(two...))
		want = append(want, two...)
	}
	must(t, appender.Close())
	if got, err := Submissions.Load(dir); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("read %d of %d lines, or other ones: %v", len(got), len(want), err)
	}
}

func readPartials(dir string) (all []Partial, err error) {
	files, err := PartialsFiles(dir)
	for _, file := range files {
		err = errors.Join(err, file.Each(func(p Partial) { all = append(all, p) }))
	}
	return all, err
}

func TestPartialsSurviveKills(t *testing.T) {
	dir := t.TempDir()
	var want []Partial
	for _, torn := range []string{`{"at_ms":17,"fr`, "{\"at\x00\x00\x00\":1}\n", ""} {
		appender, err := CreatePartials(dir, 12)
		must(t, err)
		must(t, appender.Append(partials...))
		_, err = appender.file.WriteString(torn)
		must(t, errors.Join(err, appender.file.Close())) // as a kill does: nothing is flushed
		want = append(want, partials...)
	}
	if got, err := readPartials(dir); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, %v", got, err)
	}
	if files, _ := PartialsFiles(dir); len(files) != 3 || files[0].Receiver != 12 || files[2].Receiver != 12 {
		t.Errorf("files are %v", files)
	}
}

func TestBadLinesAreNamed(t *testing.T) {
	for _, line := range []string{`{"at_ms":`, `{"kind":"sync"}`, `{"signature":"07"}`, `{"message":{"slot":9}}`} {
		path := filepath.Join(t.TempDir(), "1.jsonl")
		must(t, os.WriteFile(path, []byte("{}\n"+line+"\n{}\n"), 0o644))
		if err := (PartialsFile{Path: path}).Each(func(Partial) {}); err == nil || !strings.Contains(err.Error(), "1.jsonl, line 2") {
			t.Errorf("%s: got %v", line, err)
		}
	}
}

func FuzzPartials(f *testing.F) {
	for _, p := range partials {
		line, err := json.Marshal(p)
		must(f, err)
		f.Add(append(append(line, '\n'), line[:30]...))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		path := filepath.Join(t.TempDir(), "1.jsonl")
		must(t, os.WriteFile(path, text, 0o644))
		_ = PartialsFile{Path: path}.Each(func(p Partial) {
			if p.Kind == "" {
				return
			}
			var again Partial
			line, err := json.Marshal(p)
			must(t, errors.Join(err, json.Unmarshal(line, &again)))
			if again.Message != p.Message || string(again.Signature) != string(p.Signature) {
				t.Errorf("%v came back as %v", p, again)
			}
		})
	})
}
