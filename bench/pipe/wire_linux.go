package main

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	longestQueue = 250 * time.Millisecond
	oneWay       = 45 * time.Millisecond
)

type wire struct {
	mbit, lossPercent float64
	cutFrom, cutTo    time.Duration
	began             time.Time
}

// runWire prints the megabytes that each direction has carried.
func runWire(args []string) error {
	w := wire{began: time.Now()}
	flags := flag.NewFlagSet("wire", flag.ExitOnError)
	flags.Float64Var(&w.mbit, "mbit", 1, "each way")
	flags.Float64Var(&w.lossPercent, "loss", 1, "percent")
	flags.DurationVar(&w.cutFrom, "cut-from", 0, "drop every packet from this time")
	flags.DurationVar(&w.cutTo, "cut-to", 0, "until this one")
	lasts := flags.Duration("for", time.Minute, "how long to run")
	_ = flags.Parse(args) // exits on an error
	near, err := openDevice("near0")
	if err != nil {
		return err
	}
	far, err := openDevice("far0")
	if err != nil {
		return err
	}
	var out, in atomic.Int64
	go w.carry(near, far, &out)
	go w.carry(far, near, &in)
	time.Sleep(*lasts)
	fmt.Printf("%.1f and %.1f\n", float64(out.Load())/1e6, float64(in.Load())/1e6)
	return nil
}

func openDevice(name string) (*os.File, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK, 0)
	if err == nil {
		err = unix.IoctlIfreq(fd, unix.TUNSETIFF, request)
	}
	if err != nil {
		return nil, fmt.Errorf("making a TUN device, which needs root: %w", err)
	}
	return os.NewFile(uintptr(fd), name), nil
}

type packet struct {
	bytes []byte
	due   time.Time
}

func (w wire) carry(from, to *os.File, carried *atomic.Int64) {
	flying := make(chan packet, 1<<16)
	go func() {
		for p := range flying {
			if pause := time.Until(p.due); pause > 0 {
				time.Sleep(max(pause, 2*time.Millisecond)) // so that packets share their wake-ups
			}
			_, _ = to.Write(p.bytes) // a device that is not up yet loses it
		}
	}()
	var free time.Time
	for buffer := make([]byte, 2048); ; {
		size, err := from.Read(buffer)
		now := time.Now()
		if since := now.Sub(w.began); err != nil || free.Sub(now) > longestQueue || since >= w.cutFrom && since < w.cutTo {
			continue
		}
		if free.Before(now) {
			free = now
		}
		free = free.Add(time.Duration(float64(8*size) / w.mbit * float64(time.Microsecond)))
		carried.Add(int64(size))
		if 100*rand.Float64() >= w.lossPercent {
			flying <- packet{bytes.Clone(buffer[:size]), free.Add(oneWay)}
		}
	}
}
