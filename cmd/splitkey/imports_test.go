package main

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/reference"
)

// productOrder lists the product's packages. Each may import only those after it.
var productOrder = []string{
	"cmd/splitkey", "cmd/splitkey-pool", "cmd/internal/poolcli", "cmd/internal/cli",

	"node/doctor", "node/operator", "node/driver", "node/monitor", "node/monitor/page", "node/keeper", "node/tracker",
	"node/absences", "node/latenode", "node/profiles", "node/startcheck", "node/keymanager", "node/reseating", "node/ceremonies", "node/dealing",
	"node/handover", "node/sharesync", "node/doppelganger", "node/keyenv", "node/logkeeper",

	"pool/api", "pool/dashboard", "pool/accounts", "pool/watch", "pool/income", "pool/autoreplace", "pool/coordinator",
	"pool/migration", "pool/requests", "pool/izarkeys", "pool/deposits", "pool/keyjob", "pool/planner", "pool/survey",
	"pool/calls", "pool/claims", "pool/sender", "pool/logcopy", "pool/folder", "pool/report", "pool/store", "pool/settings",
	"pool/input", "pool/customers", "pool/ownpolicy", "pool/placement",

	"keys/ceremony", "keys/keyapi", "keys/dkg", "keys/addressbook", "keys/sharedb", "keys/izarkey", "keys/mandatefile",
	"keys/clusterfile", "keys/poollog", "keys/poolstate", "keys/mandate", "keys/lane", "keys/manifest", "keys/migrate",

	"core/engine", "core/lending", "core/signing", "core/proposal", "core/blockbody", "core/agreement", "core/heads", "core/instance",
	"core/recovery", "core/wire", "core/slashing", "core/cluster", "core/qbft",

	"eth/wallet", "eth/execution", "eth/trie", "eth/request", "eth/anchor", "eth/beacon", "eth/deposit", "eth/duty", "eth/izar",
	"eth/heze", "eth/rlp",

	"base/invitation", "base/forwarder", "base/p2p", "base/tunnel", "base/datagram", "base/vault", "base/tbls", "base/ifma",
	"base/tpm", "base/mpc", "base/background", "base/txmss", "base/xmss", "base/vrf", "base/codec", "base/badframes",
	"base/typed", "base/sparsejson", "base/web", "base/logbuffer", "base/csvtext", "base/disk", "base/sockets",
	"base/monotonic", "base/hextext", "base/wallclock", "base/sysmon", "base/fanout", "base/wait", "base/buildinfo",
}

// labOrder does the same for the lab.
var labOrder = []string{
	"cmd/devnet",

	"lab/interop", "lab/mutants", "lab/virtual", "lab/reconcile", "lab/released", "lab/devnet", "lab/devnet/machine",
	"lab/devnet/parcel", "lab/pathcheck", "lab/packets", "lab/softtpm", "lab/tekuproxy", "lab/histories", "lab/sim", "lab/memdisk",
	"lab/adversary", "lab/cheat", "lab/repeater", "lab/faults", "lab/dealer", "lab/chain", "lab/ledger", "lab/uplink",
	"lab/memnet", "lab/report", "lab/audit", "lab/record", "lab/builders", "lab/scenario", "lab/ethspec", "lab/testrun", "lab/catalog",
	"lab/known", "lab/oldlog", "lab/earner", "lab/testpool", "lab/samples", "lab/reference", "lab/allocation",
	"lab/vectors", "lab/tier",
}

var repository = os.DirFS("../..")

func TestImportsPointDownTheList(t *testing.T) {
	listed, imports := slices.Concat(productOrder, labOrder), importsByPackage(t)
	for _, name := range listed {
		if _, found := imports[name]; !found {
			t.Errorf("%s is listed, and there is no such package", name)
		}
	}
	for name, imported := range imports {
		if !slices.Contains(listed, name) {
			t.Errorf("add %s to productOrder or labOrder, and run `make docs`", name)
		}
		for _, other := range imported {
			if inLab(name) == inLab(other) && slices.Index(listed, other) < slices.Index(listed, name) {
				t.Errorf("%s imports %s, which does not come after it in the list", name, other)
			}
		}
	}
}

// mayImport says what each folder may import besides itself. Neither node nor pool knows the other.
// cmd/splitkey links none of the lab, and none of the pool: so an operator's memory does not pay for SQLite.
var mayImport = map[string][]string{
	"cmd/devnet":           {"cmd/internal/cli", "lab", "node", "pool", "keys", "core", "eth", "base"},
	"cmd/splitkey":         {"cmd/internal/cli", "node", "keys", "core", "eth", "base"},
	"cmd/splitkey-pool":    {"cmd/internal/poolcli", "cmd/internal/cli"},
	"cmd/internal/poolcli": {"cmd/internal/cli", "pool", "keys", "core", "eth", "base"},
	"cmd/internal/cli":     {"keys", "core", "eth", "base"},
	"lab":                  {"node", "pool", "keys", "core", "eth", "base"},
	"node":                 {"keys", "core", "eth", "base"},
	"pool":                 {"keys", "core", "eth", "base"},
	"keys":                 {"core", "eth", "base"},
	"core":                 {"eth", "base"},
	"eth":                  {"base"},
	"base":                 {},
}

func TestImportsKeepToTheFolders(t *testing.T) {
	for name, imported := range importsByPackage(t) {
		allowed, known := mayImport[folderOf(name)]
		if !known {
			t.Errorf("%s lies outside the folders of mayImport", name)
		}
		for _, other := range imported {
			if folderOf(other) != folderOf(name) && !slices.Contains(allowed, folderOf(other)) {
				t.Errorf("%s imports %s, but may import only from its own folder and %v", name, other, allowed)
			}
		}
	}
}

func folderOf(name string) string {
	if folder, _, _ := strings.Cut(name, "/"); folder != "cmd" {
		return folder
	}
	return name
}

func inLab(name string) bool { return name == "cmd/devnet" || folderOf(name) == "lab" }

func TestReferenceOfPackages(t *testing.T) {
	p := reference.NewPage(t, "Packages")
	p.Text("A package imports only those that come after it. [Architecture](../architecture.md#the-code) says where to start reading.")
	p.Heading(2, "The product")
	p.Packages(readPackages(t, productOrder)...)
	p.Heading(2, "The lab")
	p.Text("The lab stands above the product, which imports none of it.")
	p.Packages(readPackages(t, labOrder)...)
	p.Check("packages.md")
}

func readPackages(t *testing.T, names []string) (sources []reference.Source) {
	for _, name := range names {
		if !strings.HasPrefix(name, "cmd/") {
			name = "internal/" + name
		}
		sources = append(sources, reference.ReadSource(t, name))
	}
	return sources
}

// importsByPackage returns what each of our packages imports of the others, on any system, tests left out.
func importsByPackage(t *testing.T) map[string][]string {
	imports := map[string][]string{}
	visit := func(file string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(file, ".go") || strings.HasSuffix(file, "_test.go") {
			return err
		}
		parsed, err := parser.ParseFile(token.NewFileSet(), "../../"+file, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		name := strings.TrimPrefix(path.Dir(file), "internal/")
		ours := imports[name]
		for _, spec := range parsed.Imports {
			if other, ok := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), "github.com/splitkey/splitkey/"); ok {
				ours = append(ours, strings.TrimPrefix(other, "internal/"))
			}
		}
		imports[name] = ours
		return nil
	}
	for _, dir := range []string{"cmd", "internal"} {
		if err := fs.WalkDir(repository, dir, visit); err != nil {
			t.Fatal(err)
		}
	}
	return imports
}
