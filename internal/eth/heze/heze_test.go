package heze

import (
	"bytes"
	"encoding/json"
	"maps"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/vectors"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// throughJSON returns a container's JSON, once it has shown that the SSZ comes back from that unchanged.
func throughJSON[T any](t *testing.T, encoded []byte) []byte {
	t.Helper()
	first, second := Wrap(new(T)), Wrap(new(T))
	if err := first.UnmarshalSSZ(encoded); err != nil {
		t.Fatal(err)
	}
	text := must(json.Marshal(first))
	if err := second.UnmarshalJSON(text); err != nil || !bytes.Equal(must(second.MarshalSSZ()), encoded) {
		t.Fatalf("%.300s does not come back: %v", text, err)
	}
	return text
}

func TestEverySampleComesBackFromJSON(t *testing.T) {
	for _, sample := range vectors.SpecSamples(t, "heze") {
		switch sample.Type {
		case "BeaconBlock":
			throughJSON[BeaconBlock](t, sample.SSZ)
		case "ExecutionPayloadEnvelope":
			throughJSON[ExecutionPayloadEnvelope](t, sample.SSZ)
		}
	}
}

func TestABlockThatLacksAFieldIsRefused(t *testing.T) {
	var block map[string]any
	if err := json.Unmarshal(throughJSON[BeaconBlock](t, must(Wrap(new(BeaconBlock)).MarshalSSZ())), &block); err != nil {
		t.Fatal(err)
	}
	expectRefusal := func(what string) {
		if Wrap(new(BeaconBlock)).UnmarshalJSON(must(json.Marshal(block))) == nil {
			t.Errorf("took a block with %s", what)
		}
	}
	body := block["body"].(map[string]any)
	for _, fields := range []map[string]any{block, body, body["parent_execution_requests"].(map[string]any)} {
		for name, value := range maps.Clone(fields) {
			delete(fields, name)
			expectRefusal("no " + name)
			for _, null := range []any{nil, []any{nil}} {
				fields[name] = null
				expectRefusal("a null in " + name)
			}
			fields[name] = value
		}
	}
}
