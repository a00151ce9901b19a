// Command scale times the pool's commands, and a new operator's start, in a pool of any size.
//
// The commands and a few operators are real processes. The rest of a large pool is made up: its records are true and lie
// on the simulated chain, and one process answers for all of its operators, each on a port and under a key of its own.
// With -validators 0 nothing is made up, and the programs of the release before work too.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"
)

type options struct {
	bin, dir              string
	validators, operators int
	real, made, imported  int
	slot                  time.Duration
	slotsPerEpoch         int
	rows                  string
	repeats               int
}

func main() {
	var o options
	flag.StringVar(&o.bin, "bin", "bin", "the folder with splitkey and splitkey-pool")
	flag.StringVar(&o.dir, "dir", "runs/scale", "a new folder for the pool and its operators")
	flag.IntVar(&o.validators, "validators", 40_000, "how many validators to make up")
	flag.IntVar(&o.operators, "operators", 2_000, "how many operators to make up for them")
	flag.IntVar(&o.real, "real", 5, "how many real operators to run")
	flag.IntVar(&o.made, "made", 3_750, "how many validators those make in the row create")
	flag.IntVar(&o.imported, "imported", 10_000, "how many keystores the row import takes")
	flag.DurationVar(&o.slot, "slot", time.Second, "the length of a slot")
	flag.IntVar(&o.slotsPerEpoch, "slots-per-epoch", 8, "the length of an epoch")
	flag.StringVar(&o.rows, "rows", "status,page,log,settings,plan,add,create,replace,refresh,import,newcomer",
		"what to time, in this order; hold keeps all running until an interrupt")
	flag.IntVar(&o.repeats, "repeats", 3, "how often to time each quick command")
	flag.Parse()
	if err := run(o); err != nil {
		log.Fatal(err)
	}
}

func run(o options) error {
	names := strings.Split(o.rows, ",")
	if at := slices.IndexFunc(names, func(name string) bool { return rows[name] == nil }); at >= 0 {
		return fmt.Errorf("there is no row %q", names[at])
	}
	if _, err := os.Stat(o.dir); err == nil {
		return fmt.Errorf("%s exists already: name a new folder with -dir", o.dir)
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	w := &world{options: o, ctx: ctx}
	defer w.stopOperators()
	w.begin()
	for _, name := range names {
		rows[name](w)
	}
	return nil
}

// must ends the benchmark at an error, since no figure is worth anything after one.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func check(err error) { must(0, err) }
