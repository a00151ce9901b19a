package main

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// samplesFile is in a host's record folder.
const samplesFile = "phases.gob"

// watchHost samples one host of a run on several machines.
func watchHost(ctx context.Context, scenarioPath, chainAddress, data, recordDir string) error {
	s, err := scenario.Load(scenarioPath)
	if err != nil {
		return err
	}
	client := chain.NewClient(chainAddress)
	zero, known, _ := client.StartTime(ctx)
	for ; !known; zero, known, _ = client.StartTime(ctx) { // the chain may not listen yet
		time.Sleep(time.Second)
	}
	clock := record.Cluster{FirstSlot: chain.NewWorld(&scenario.Plan{Scenario: *s}).FirstSlot(), Slots: s.Slots, SlotMS: s.SlotMS}
	clock.GenesisMS = zero.UnixMilli() - clock.StartMS(clock.FirstSlot)
	machine, err := watch(ctx, data, &clock)
	if err != nil {
		return err
	}
	// The host packs its record at the last slot's end, and must meet no file that still grows.
	fresh := filepath.Clean(recordDir) + "." + samplesFile
	file, err := os.Create(fresh)
	if err != nil {
		return err
	}
	if err := errors.Join(gob.NewEncoder(file).Encode(machine), file.Close()); err != nil {
		return err
	}
	return os.Rename(fresh, filepath.Join(recordDir, samplesFile))
}

// loadSamples reads the samples in some hosts' record folders. It names a folder that has none, and goes on.
func loadSamples(folders []string) (machines []*seen, _ error) {
	for _, folder := range folders {
		file, err := os.Open(filepath.Join(folder, samplesFile))
		if err != nil {
			fmt.Println("left out:", err)
			continue
		}
		machine := new(seen)
		if err := errors.Join(gob.NewDecoder(file).Decode(machine), file.Close()); err != nil {
			return nil, fmt.Errorf("%s: %w", file.Name(), err)
		}
		machines = append(machines, machine)
	}
	return machines, nil
}
