package main

import (
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/lab/reference"
	"github.com/splitkey/splitkey/internal/lab/samples"
	_ "github.com/splitkey/splitkey/internal/pool/coordinator" // for the formats that only the pool's program has
)

func TestReferenceOfFormats(t *testing.T) {
	p, sources := reference.NewPage(t, "Formats"), readPackages(t, productOrder)
	formats := p.Formats()
	p.Text("[Formats](../formats.md) has the encoding, and links to how a format is changed.",
		"This page has the [records](#records), the [steps](#steps), the [byte layouts](#byte-layouts) and the [structs](#structs).")

	p.Heading(2, "Records")
	var records, steps [][]string
	uses := reference.Declarations(sources...)
	for _, s := range codec.Schemas() {
		if uses[s.Kind] == "" {
			t.Errorf("the format %q needs a comment that says where it is used", s.Kind)
		}
		records = append(records, []string{reference.Code(s.Kind), fmt.Sprint(s.Version), formats.Describe(s.Type), uses[s.Kind]})
	}
	p.Table(records, "Kind", "Version", "Value", "Use")

	p.Heading(2, "Steps")
	api := reference.ReadSource(t, "internal/keys/keyapi")
	p.Text(fmt.Sprintf("Questions and answers have no header: the greeting carries one version, now %d, for all of them.", keyapi.Version))
	p.PackageComment(api)
	notes := reference.Declarations(api)
	for _, s := range keyapi.Steps() {
		steps = append(steps, []string{reference.Code(s.Name), formats.Describe(s.Question), formats.Describe(s.Answer), notes[s.Name]})
	}
	slices.SortFunc(steps, slices.Compare)
	p.Table(steps, "Step", "Question", "Answer", "Notes")

	p.Heading(2, "Byte layouts")
	p.Text("These are not CBOR, and cannot gain a field: any change raises the version. Numbers of fixed size are big-endian, and sizes in brackets are bytes.")
	p.Layouts(sources...)

	p.Heading(2, "Structs")
	p.Text(fmt.Sprintf("Fields from %d are optional. The structs of `poollog` are those of the old log: they are read for a migration, and never change.", codec.FirstOptional))
	formats.Structs()
	p.Check("formats.md")
}

func TestEveryFormatHasASampleAndIsListedWithItsVersion(t *testing.T) {
	stored := map[string]bool{}
	if err := fs.WalkDir(repository, "internal", func(file string, _ fs.DirEntry, err error) error {
		stored[path.Base(file)] = true
		return err
	}); err != nil {
		t.Fatal(err)
	}
	var printed strings.Builder
	version := cli.VersionCommand()
	version.SetOut(&printed)
	if err := version.RunE(version, nil); err != nil {
		t.Fatal(err)
	}
	for _, s := range codec.Schemas() {
		if !stored[samples.Name(s)+".cbor"] {
			t.Errorf("no testdata folder has %s.cbor: add a test with samples.Check", samples.Name(s))
		}
		if !strings.Contains(printed.String(), fmt.Sprintf("  %s %d\n", s.Kind, s.Version)) {
			t.Errorf("`splitkey version` does not list %s", s.Kind)
		}
	}
}
