#!/usr/bin/env python3
"""Floods one of three running members with the largest requests that a pool's reader may send. Needs Go, and the project's root as the working folder."""
from lib import *

SOURCE = """package main

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

func main() {
	pool, err := manifest.LoadPoolDefinition("pool/definition.json")
	if err != nil {
		panic(err)
	}
	var to manifest.OperatorRecord
	for _, o := range pool.Operators {
		if o.Name == os.Args[1] {
			to = o
		}
	}
	id := pool.ID()
	call := func() (*keyapi.Conn, error) {
		raw, err := p2p.Call(context.Background(), sockets.TCP, to.Address, to.Identity[:], to.Network.GenesisValidatorsRoot, manifest.ReaderKey(id))
		if err != nil {
			return nil, err
		}
		c := &keyapi.Conn{Conn: raw}
		if _, err = keyapi.Greet.AskOne(c, keyapi.Greeting{Version: keyapi.Version, Pool: id}, time.Minute); err != nil {
			c.Close()
		}
		return c, err
	}
	var key tbls.PublicKey
	hex.Decode(key[:], []byte(os.Args[2][2:]))
	c, err := call()
	if err != nil {
		panic(err)
	}
	held, _ := keyapi.Survey.AskOne(c, key, time.Minute)
	c.Close()
	r, count := keyapi.Request{Step: os.Args[3]}, keyapi.MaxQuestions
	var question codec.Raw
	switch r.Step {
	case "survey":
		question = codec.Marshal(key)
	case "show":
		question = codec.Marshal(keyapi.SharingName{PublicKey: key, Digest: held.Answer.Newest})
	case "glance":
		question = codec.Marshal(make([]byte, 496))
	case "many":
		r.Step, question, count = "survey", codec.Marshal(uint32(0)), 1<<16
	case "most":
		r.Step, question, count = "survey", codec.Marshal(uint32(0)), 4<<20
	}
	for range count {
		r.Questions = append(r.Questions, question)
	}
	request := keyapi.RequestFormat.Append(make([]byte, 4), &r)
	binary.BigEndian.PutUint32(request, uint32(len(request)-4))
	callers, _ := strconv.Atoi(os.Args[4])
	seconds, _ := strconv.Atoi(os.Args[5])
	var sent, answered atomic.Int64
	for range callers {
		go func() {
			for ; ; time.Sleep(20 * time.Millisecond) {
				c, err := call()
				if err != nil {
					continue
				}
				for {
					var size uint32
					c.Write(request)
					if sent.Add(1); binary.Read(c, binary.BigEndian, &size) != nil {
						break
					}
					io.CopyN(io.Discard, c, int64(size))
					answered.Add(1)
				}
				c.Close()
			}
		}()
	}
	time.Sleep(time.Duration(seconds) * time.Second)
	fmt.Print(sent.Load(), " requests of ", len(request), " bytes, ", answered.Load(), " answers")
}
"""


def build(w):
    open(w.path("flood.go"), "w").write(SOURCE)
    json.dump({"Replace": {os.path.abspath("cmd/flood/main.go"): w.path("flood.go")}}, open(w.path("overlay.json"), "w"))
    sh("go", "build", "-overlay", w.path("overlay.json"), "-o", w.path("flood"), "./cmd/flood")


def check(w):
    build(w)
    node, bad = Node(w), 0
    w.env["GOMAXPROCS"] = "1"
    w.found(NEW, FIRST, flags=["--beacon", node.url])
    w.await_votes(keys := w.create(NEW, FIRST, 12))
    w.kill(["dave"]), w.wait_epochs(1)
    pid = w.worker("alice")
    cpu = lambda: sum(map(int, open(f"/proc/{pid}/stat").read().split()[13:15])) / 100
    for step in "most", "many", "survey", "show", "glance":
        for callers in 7, 48:
            open(f"/proc/{pid}/clear_refs", "w").write("5")
            first, used = w.now() + 1, cpu()
            said = w.run(w.root, "flood", "alice", keys[0], step, str(callers), "16").stdout
            missed = sum(len(node.missed(w.index(k), first, w.now() - 1)) for k in keys)
            peak = int(re.search(r"VmHWM:\s+(\d+)", open(f"/proc/{pid}/status").read())[1]) >> 10
            say(f"{step}, {callers} callers: {said}; {peak} MiB, {cpu() - used:.0f} s of CPU, {missed} attestations missed")
            bad |= peak > 512 or missed > 0
    return int(bad)


if __name__ == "__main__":
    main(check)
