package main

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/lab/interop"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

var rows = map[string]func(*world){
	"status": repeated(status), "page": repeated(page), "plan": repeated(plan), "add": repeated(add),
	"create": create, "replace": replace, "refresh": refresh, "import": importKeys, "newcomer": newcomer, "hold": hold,
	"settings": applySettings, "log": repeated(printLog),
}

func repeated(row func(*world)) func(*world) {
	return func(w *world) {
		for range w.repeats {
			row(w)
		}
	}
}

func status(w *world) {
	w.show("pool status", w.pool("status").saying(`%d of %[1]d validators can sign`, w.size()))
}

// size returns how many validators the pool has.
func (w *world) size() int { return w.validators + w.dealt }

func page(w *world) {
	listen := w.node.freeAddress()
	cmd, began := w.command(w.poolArguments("serve", "--listen", listen)...), time.Now()
	check(cmd.Start())
	defer stop(cmd)
	w.until(func() bool {
		response, err := http.DefaultClient.Do(must(http.NewRequestWithContext(w.ctx, http.MethodGet, "http://"+listen+"/v1/pool", nil)))
		if err != nil {
			return false
		}
		defer func() { check(response.Body.Close()) }()
		var overview watch.Overview
		_ = json.NewDecoder(response.Body).Decode(&overview) // there is none before the first look
		able, _ := overview.CanSign()
		return able == w.size()
	})
	w.show("the page's first look", cost{wall: time.Since(began), busy: time.Since(began), own: usageOf(cmd)})
}

func plan(w *world) {
	for _, count := range []int{1000, w.size()} {
		counts := fmt.Sprintf("%d,%d", count-count/6, count/6)
		w.show(fmt.Sprint("pool plan of ", count), w.pool("plan", "--validators", counts, "--size", "4,7").saying("Planned %d ", count))
		w.mandated("discard")
	}
}

func add(w *world) {
	w.show("pool add", w.mandated("add", w.initOperator()).saying("Read 1 operator record"))
}

func create(w *world) {
	if w.crowd != nil && w.dealt == 0 {
		w.show("fetching all certificates", w.pool("create"))
	}
	w.pool(w.onlyReal("plan", "--validators", fmt.Sprint(w.made))...)
	c := w.mandated("create").saying("Made %d ", w.made)
	w.dealt += w.made
	w.show(fmt.Sprint("pool create of ", w.made), c)
	fmt.Printf("  %.2f ms of the pool's CPU for each key\n", c.own.cpu.Seconds()*1000/float64(w.made))
}

func replace(w *world) {
	c := w.mandated(w.onlyReal("replace", nameOf(1))...)
	w.show(fmt.Sprintf("pool replace of %d seats", 4*w.dealt/w.real), c)
}

// refresh can deal only what real operators hold.
func refresh(w *world) {
	if w.crowd == nil {
		w.show(fmt.Sprint("pool refresh --all of ", w.dealt), w.mandated("refresh", "--all").saying("%d validators", w.dealt))
	}
}

// importKeys takes keystores with a cheap derivation. Those with scrypt would take half a second each.
func importKeys(w *world) {
	check(os.Mkdir(w.path("keystores"), 0o700))
	fanout.Cores(w.imported, func(i int) {
		keystore := must(interop.KeystoreOf(must(tbls.GenerateKey(rand.Reader)), password))
		check(os.WriteFile(w.path("keystores", fmt.Sprintf("keystore-%d.json", i)), must(json.Marshal(keystore)), 0o600))
	})
	c := w.mandated(w.onlyReal("import", w.path("keystores"), "--no-history", "--keystore-password-file", w.path("password"))...)
	w.show(fmt.Sprint("pool import of ", w.imported), c.saying("%d validators", w.imported))
}

// newcomer admits an operator, starts it with no log, and then once more with its own.
func newcomer(w *world) {
	w.mandated("add", w.initOperator())
	for _, what := range []string{"a new operator", "its restart"} {
		served := w.node.served[w.folders].Load()
		cmd, began := w.startOperator(w.folders), time.Now()
		w.awaitLog(w.folders)
		w.show(what, cost{wall: time.Since(began), busy: time.Since(began), own: usageOf(cmd)})
		log := must(os.ReadFile(w.path(nameOf(w.folders) + ".log")))
		time.Sleep(2 * w.slot) // for it to save
		fmt.Printf("  it read %.1f MB for a log of %.1f MB, which the execution API sends as hex, and keeps %d MiB %s\n",
			float64(w.node.served[w.folders].Load()-served)/1e6, float64(w.logBytes())/1e6,
			field(workerOf(cmd), "status", "RssAnon")>>10, regexp.MustCompile(`proofs=\S+`).Find(log))
		stop(cmd)
		w.running = w.running[:len(w.running)-1]
	}
}

func (w *world) logBytes() (size int) {
	for _, record := range w.node.ledger.Records(w.lane().ID) {
		size += len(record.Seal) + len(record.Body)
	}
	return size
}

func hold(w *world) {
	fmt.Println("Until an interrupt:", w.command(w.poolArguments("status", "--password-file", w.path("password"))...))
	<-w.ctx.Done()
}

func printLog(w *world) { w.show("pool log", w.pool("log").saying("The log has")) }

// applySettings is the worst case: each validator gets a customer and a policy that no other has.
func applySettings(w *world) {
	list := func() string { return string(must(w.command(w.poolArguments("settings", "list")...).Output())) }
	lines := strings.Fields(list())
	for i, line := range lines[1:] {
		key, _, _ := strings.Cut(line, ",")
		lines[i+1] = fmt.Sprintf("%s,customer-%d,0x%040[2]x,'=%[2]d,no,45000000", key, i+1)
	}
	file, text := w.path("validators.csv"), strings.Join(lines, "\n")+"\n"
	check(os.WriteFile(file, []byte(text), 0o600))
	w.show("pool settings apply --dry-run", w.pool("settings", "apply", file, "--dry-run").saying("with %d changes", 5*w.size()))
	before := w.logBytes()
	w.show("pool settings apply", w.mandated("settings", "apply", file, "--yes").saying("hold from epoch"))
	fmt.Printf("  that adds %.1f MB to the log\n", float64(w.logBytes()-before)/1e6)
	w.show("the same again", w.pool("settings", "apply", file).saying("with 0 changes"))
	w.show("pool settings list", w.pool("settings", "list"))
	if list() != text {
		panic("the listing differs from the file that was applied")
	}
}
