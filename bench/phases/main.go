// Phases shows where the time of a devnet run's attestations goes. Start it beside the run, on Linux:
//
//	go run ./bench/phases runs/storm & bin/devnet run scenarios/storm.yaml --out runs/storm --keys dealer --no-partials
//
// It asks each operator for its timelines once a slot, which costs them about a millisecond each.
package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/splitkey/splitkey/internal/lab/record"
)

func main() {
	if len(os.Args) != 2 {
		fmt.Fprintln(os.Stderr, "usage: phases FOLDER, for the --out of a run that has yet to begin its slots")
		os.Exit(2)
	}
	if err := run(os.Args[1]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(dir string) error {
	cluster, err := await(record.ClusterFile, dir)
	if err != nil {
		return err
	}
	if time.Now().UnixMilli() > cluster.StartMS(cluster.FirstSlot+1) {
		return fmt.Errorf("the run in %s has begun its slots already", dir)
	}
	seen := watch(context.Background(), dir, &cluster)
	report, err := await(record.ReportFile, dir)
	if err != nil {
		return err
	}
	t := table{cluster: &cluster, seen: seen, report: report}
	if t.slots, err = record.Slots.Load(dir); err != nil {
		return err
	}
	if t.faults, err = record.Faults.Load(dir); err != nil {
		return err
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
