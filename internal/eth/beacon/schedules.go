package beacon

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// UnmarshalJSON also reads the schedules in a node's configuration. Clients give those in several forms, or not at all.
// One that we cannot read is left out, since we can work without it.
func (s *spec) UnmarshalJSON(data []byte) error {
	type plain spec
	var all map[string]json.RawMessage
	if err := json.Unmarshal(data, &all); err != nil {
		return err
	}
	s.dated = datedForks(all)
	s.blobLimits = blobLimits(all["BLOB_SCHEDULE"])
	return json.Unmarshal(data, (*plain)(s))
}

// datedForks pairs each NAME_FORK_EPOCH with its NAME_FORK_VERSION, also for names that we do not know.
func datedForks(config map[string]json.RawMessage) (forks []fork) {
	for _, key := range slices.Sorted(maps.Keys(config)) {
		name, isFork := strings.CutSuffix(key, "_FORK_EPOCH")
		var version *duty.Version
		var epoch json.Number
		if !isFork || json.Unmarshal(config[name+"_FORK_VERSION"], &version) != nil || json.Unmarshal(config[key], &epoch) != nil {
			continue
		}
		if from, dated := scheduled(epoch); dated && version != nil {
			forks = append(forks, fork{*version, duty.Epoch(from)})
		}
	}
	return forks
}

func blobLimits(schedule json.RawMessage) (limits []duty.Limit) {
	var entries []struct {
		Epoch json.Number `json:"EPOCH"`
		Blobs json.Number `json:"MAX_BLOBS_PER_BLOCK"`
	}
	if json.Unmarshal(schedule, &entries) != nil {
		return nil
	}
	for _, entry := range entries {
		from, dated := scheduled(entry.Epoch)
		if blobs, given := scheduled(entry.Blobs); dated && given {
			limits = append(limits, duty.Limit{Epoch: duty.Epoch(from), Value: blobs})
		}
	}
	return limits
}

// scheduled reads a schedule's number. FAR_FUTURE_EPOCH is none.
func scheduled(n json.Number) (_ uint64, given bool) {
	value, err := n.Int64()
	return uint64(value), err == nil && value >= 0 && value <= maxSlot
}
