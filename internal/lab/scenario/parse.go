package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// Load reads a scenario file.
func Load(path string) (*Scenario, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	s, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// Parse reads and checks a scenario, and fills in the defaults.
func Parse(text []byte) (*Scenario, error) {
	var document yaml.Node
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
		return Default(), nil
	} else if err != nil {
		return nil, err
	}
	if err := decoder.Decode(new(yaml.Node)); !errors.Is(err, io.EOF) {
		return nil, errors.New("a file holds one scenario: remove what follows the first YAML document")
	}
	dropLeadingZeros(&document)
	s := Default()
	if err := s.read(document.Content[0]); err != nil {
		return nil, err
	}
	if err := s.check(); err != nil {
		return nil, err
	}
	return s, nil
}

var leadingZeros = regexp.MustCompile(`^([-+]?)0+([0-9]+)$`)

// dropLeadingZeros keeps the library from reading 010 as eight.
func dropLeadingZeros(node *yaml.Node) {
	if node.ShortTag() == "!!int" {
		node.Value = leadingZeros.ReplaceAllString(node.Value, "$1$2")
	}
	for _, inner := range node.Content {
		dropLeadingZeros(inner)
	}
}

// Marshal returns the scenario as YAML, with the seed and every default spelt out.
func (s *Scenario) Marshal() ([]byte, error) {
	written := *s
	if s.EthereumTimes {
		written.DeadlineMS = 0 // leaves the key out, since it may not be given
	}
	return yaml.Marshal(&written)
}

// MarshalYAML writes `all` and `tolerated` as the bare words that they are.
func (w Who) MarshalYAML() (any, error) {
	type mapping Who
	switch {
	case w.All:
		return "all", nil
	case w.Tolerated:
		return "tolerated", nil
	}
	return mapping(w), nil
}

func (s *Scenario) read(node *yaml.Node) error {
	var sizes map[int]float64 // replaces the default, where decoding into that would merge
	var network yaml.Node
	var events []yaml.Node
	keys := fields{
		"name": &s.Name, "seed": &s.Seed, "validators": &s.Validators, "operators": &s.Operators,
		"committee_sizes": &sizes, "operator_skew": &s.OperatorSkew,
		"committees": &s.OperatorSets, "committee_skew": &s.CommitteeSkew,
		"slots": &s.Slots, "slot_ms": &s.SlotMS, "slots_per_epoch": &s.SlotsPerEpoch,
		"deadline_ms": &s.DeadlineMS, "ethereum_times": &s.EthereumTimes,
		"block_ms": &s.BlockMS, "first_block_ms": &s.FirstBlockMS,
		"import_spread_ms": &s.ImportSpreadMS, "empty_share": &s.EmptyShare, "tpm_share": &s.TPMShare,
		"proposal_share": &s.ProposalShare, "block_kb": &s.BlockKB, "spare_ceremonies": &s.SpareDKGs, "network": &network, "events": &events,
		"build_ms": &s.BuildMS, "own_blocks": &s.OwnBlocks, "dialects": &s.Dialects, "joiners": &s.Joiners,
		"orphan_old_parents": &s.OrphanOldParents,
	}
	maps.Copy(keys, s.fields())
	maps.Copy(keys, s.gloasFields())
	given, err := keys.read(node)
	if err != nil {
		return err
	}
	if s.OrphanOldParents && !s.OwnBlocks {
		return errors.New("orphan_old_parents needs own_blocks: true")
	}
	if s.EthereumTimes {
		if slices.Contains(given, "deadline_ms") {
			return errors.New("ethereum_times sets the deadlines: remove deadline_ms")
		}
		s.UseEthereumTimes()
	}
	if sizes != nil {
		s.CommitteeSizes = sizes
	}
	if err := s.Network.read(&network); err != nil {
		return fmt.Errorf("network: %w", err)
	}
	s.Events = make([]Event, len(events))
	for i := range events {
		if err := s.Events[i].read(&events[i]); err != nil {
			return fmt.Errorf("event %d: %w", i+1, err)
		}
	}
	return nil
}

func (n *Network) read(node *yaml.Node) error {
	_, err := fields{
		"rtt_ms": &n.RTTMS, "jitter_ms": &n.JitterMS, "loss_percent": &n.LossPercent, "uplink_mbit": &n.UplinkMbit,
	}.read(node)
	return err
}

func (e *Event) read(node *yaml.Node) error {
	var who, peers yaml.Node
	all := fields{"at": &e.At, "for": &e.For, "every": &e.Every, "who": &who, "do": &e.Do}
	details := fields{
		"disk": &e.Disk, "stale_slots": &e.StaleSlots, "graceful": &e.Graceful, "direction": &e.Direction, "delay_ms": &e.DelayMS,
		"offset_ms": &e.OffsetMS, "how": &e.How, "lag_ms": &e.LagMS, "cores": &e.Cores, "with": &e.With, "move": &e.Move,
		"only": &e.Only, "peers": &peers, "down_ms": &e.DownMS, "up_ms": &e.UpMS, "freeze_ms": &e.FreezeMS,
	}
	maps.Copy(all, details)
	given, err := all.read(node)
	if err != nil {
		return err
	}
	for _, key := range given {
		if details[key] != nil && e.Do.Known() && !slices.Contains(actions[e.Do].keys, key) {
			return fmt.Errorf("the key %q does not go with `do: %s`: remove it", key, e.Do)
		}
	}
	if e.Do == Kill && e.Disk == "" {
		e.Disk = DiskIntact
	}
	if (e.Do == Isolate || e.Do.CutsRoute()) && e.Direction == "" {
		e.Direction = DirectionBoth
	}
	if !peers.IsZero() {
		e.Peers = new(Who)
		if err := e.Peers.read(&peers); err != nil {
			return fmt.Errorf("peers: %w", err)
		}
	} else if e.Do == Flap {
		e.Peers = &Who{All: true}
	}
	if who.IsZero() {
		return nil
	}
	e.Who = new(Who)
	if err := e.Who.read(&who); err != nil {
		return fmt.Errorf("who: %w", err)
	}
	return nil
}

// read leaves w empty if the node is an unknown word, for check to say what it may be.
func (w *Who) read(node *yaml.Node) error {
	var word string
	if node.Decode(&word) == nil {
		w.All, w.Tolerated = word == "all", word == "tolerated"
		return nil
	}
	_, err := fields{"ids": &w.IDs, "count": &w.Count, "share": &w.Share, "busiest": &w.Busiest, "region": &w.Region}.read(node)
	return err
}

// fields says where the value of each key of a YAML mapping goes. Unlike the library's
// strict mode it names the keys that there are, and does not round fractions away.
type fields map[string]any

// read decodes a mapping, and returns the keys that had a value.
func (f fields) read(node *yaml.Node) (given []string, err error) {
	var values map[string]yaml.Node
	if err := node.Decode(&values); err != nil {
		return nil, fmt.Errorf("write `key: value` pairs with the keys %s: %w", names(f), err)
	}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		value := values[key]
		if f[key] == nil {
			return nil, fmt.Errorf("line %d: unknown key %q: the keys here are %s", value.Line, key, names(f))
		}
		if value.ShortTag() == "!!null" {
			continue
		}
		if err := value.Decode(f[key]); err != nil {
			return nil, fmt.Errorf("%s: %w", key, err)
		}
		if losesFraction(&value, f[key]) {
			return nil, fmt.Errorf("line %d: %s takes whole numbers", value.Line, key)
		}
		given = append(given, key)
	}
	return given, nil
}

// losesFraction reports whether decoding into target drops a part of some number.
func losesFraction(node *yaml.Node, target any) bool {
	numbers := make([]float64, 1)
	var err error
	switch target.(type) {
	case *int, **int, *int64, *uint64:
		err = node.Decode(&numbers[0])
	case *[2]int64, **[2]int64, *[]uint32:
		err = node.Decode(&numbers)
	case *map[int]float64:
		var weights map[float64]float64
		err = node.Decode(&weights)
		numbers = slices.Collect(maps.Keys(weights))
	}
	return err != nil || slices.ContainsFunc(numbers, func(x float64) bool { return x != math.Trunc(x) })
}

// names lists a map's keys for an error message.
func names[K ~string, V any](m map[K]V) string {
	var keys []string
	for key := range m {
		keys = append(keys, string(key))
	}
	slices.Sort(keys)
	return strings.Join(keys, ", ")
}
