// Phases shows where the time of a devnet run's attestations goes. Start it beside the run, on Linux:
//
//	go run ./bench/phases runs/storm & bin/devnet run scenarios/storm.yaml --out runs/storm --keys dealer --no-partials
//
// It asks each operator for its timelines once a slot, which costs them about a millisecond each.
//
// On several machines, each host's samples travel with its record. Merge them once the run is audited:
//
//	alpha$ phases host SCENARIO HUB:8997 DATA RECORD &
//	hub$   phases merge run run/records/*
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

func main() {
	if err := run(context.Background(), os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(ctx context.Context, args []string) error {
	switch {
	case len(args) == 5 && args[0] == "host":
		return watchHost(ctx, args[1], args[2], args[3], args[4])
	case len(args) > 2 && args[0] == "merge":
		machines, err := loadSamples(args[2:])
		if err != nil {
			return err
		}
		return write(args[1], machines)
	case len(args) != 1:
		return errors.New("usage: phases FOLDER, for the --out of a run that has yet to begin its slots; " +
			"phases host SCENARIO CHAIN DATA RECORD; or phases merge FOLDER RECORD..., after the audit")
	}
	cluster, err := await(record.ClusterFile, args[0])
	if err != nil {
		return err
	}
	machine, err := watch(ctx, args[0], &cluster)
	if err != nil {
		return err
	}
	return write(args[0], []*seen{machine})
}

// write prints the table of a run, once it is audited.
func write(dir string, machines []*seen) (err error) {
	t := table{machines: machines, faults: map[uint32][]scenario.Fault{}}
	if t.report, err = await(record.ReportFile, dir); err != nil {
		return err
	}
	cluster, err := record.ClusterFile.Load(dir)
	if err != nil {
		return err
	}
	t.cluster = &cluster
	if t.slots, err = record.Slots.Load(dir); err != nil {
		return err
	}
	faults, err := record.Faults.Load(dir)
	if err != nil {
		return err
	}
	for _, f := range faults {
		t.faults[f.Operator] = append(t.faults[f.Operator], f)
	}
	return t.write(os.Stdout)
}

func await[T any](file record.Document[T], dir string) (T, error) {
	for deadline := time.Now().Add(10 * time.Minute); ; time.Sleep(200 * time.Millisecond) {
		if value, err := file.Load(dir); err == nil || time.Now().After(deadline) {
			return value, err
		}
	}
}
