package main

import (
	"fmt"
	"io/fs"
	"path"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/lab/samples"
	_ "github.com/splitkey/splitkey/internal/pool/coordinator" // for the formats that only the pool's program has
)

const formatsDocument, fieldsDocument = "docs/formats.md", "docs/reference/formats.md"

// schemaDocument compares the document's tables with Go's types. It follows the document's links, and so needs no name from Go.
type schemaDocument struct {
	*testing.T
	sections map[string]string // by heading
	compared map[string]reflect.Type
}

// rows returns the cells of a section's table, less its head.
func (d schemaDocument) rows(heading string) (rows [][]string) {
	lines := regexp.MustCompile(`(?m)^\| (.*) \|$`).FindAllStringSubmatch(d.sections[heading], -1)
	if len(lines) == 0 {
		d.Fatalf("%s has no table under %q", fieldsDocument, heading)
	}
	for _, line := range lines[1:] {
		rows = append(rows, strings.Split(strings.ReplaceAll(line[1], "`", ""), " | "))
	}
	return rows
}

var link = regexp.MustCompile(`\[([^\]]+)\]\([^)]+\)`)

// compareType checks a cell that gives a type, and the table that the cell links to.
func (d schemaDocument) compareType(where, cell string, t reflect.Type) {
	want := typeName(t, func(inner reflect.Type) string {
		if target := link.FindStringSubmatch(cell); target != nil {
			d.compareStruct(target[1], inner)
			return target[0]
		}
		return "[a link to its table]"
	})
	if cell != want {
		d.Errorf("%s: the document has the type %q, and the code %q", where, cell, want)
	}
}

func (d schemaDocument) compareStruct(heading string, t reflect.Type) {
	if d.compared[heading] == t {
		return
	}
	d.compared[heading] = t
	layout, rows := codec.LayoutOf(t), d.rows(heading)
	if closed := strings.Contains(d.sections[heading], "Closed."); len(rows) != len(layout.Fields) || closed == layout.Open() {
		d.Errorf("%s: the document has %d fields (closed: %v), and the code %d (closed: %v)", heading, len(rows), closed, len(layout.Fields), !layout.Open())
		return
	}
	for i, f := range layout.Fields {
		row, required := rows[i], map[bool]string{false: "yes", true: "no"}[f.Optional()]
		if want := []string{fmt.Sprint(f.Number), f.Name, required}; len(row) != 5 || !slices.Equal(row[:3], want) {
			d.Errorf("%s: the document has %q, and the code %q", heading, row, want)
			continue
		}
		d.compareType(heading+", "+f.Name, row[3], t.Field(f.Index).Type)
	}
}

// typeName writes a type as the document does. It leaves a struct with fields to table.
func typeName(t reflect.Type, table func(reflect.Type) string) string {
	switch kind := t.Kind(); {
	case t == reflect.TypeFor[codec.Raw]():
		return "any"
	case kind == reflect.Pointer:
		return typeName(t.Elem(), table) + " or null"
	case kind == reflect.Array:
		return fmt.Sprint(t.Len(), " bytes")
	case kind == reflect.Slice && t.Elem().Kind() == reflect.Uint8, kind == reflect.Struct && t.NumField() > 0 && len(codec.LayoutOf(t).Fields) == 0:
		return "bytes"
	case kind == reflect.Slice:
		return "list of " + typeName(t.Elem(), table)
	case kind == reflect.Map:
		return "map of " + typeName(t.Key(), table) + " to " + typeName(t.Elem(), table)
	case kind == reflect.Struct && t.NumField() == 0:
		return "empty map"
	case kind == reflect.Struct:
		return table(t)
	}
	return t.Kind().String()
}

type stepSchema struct {
	name             string
	question, answer reflect.Type
}

func schemaOf[Q, A any](s keyapi.Step[Q, A]) stepSchema {
	return stepSchema{s.Name, reflect.TypeFor[Q](), reflect.TypeFor[A]()}
}

var stepSchemas = []stepSchema{
	schemaOf(keyapi.Greet),
	schemaOf(keyapi.ReadLog),
	schemaOf(keyapi.FetchHeaders),
	schemaOf(keyapi.FetchBody),
	schemaOf(keyapi.FinalWord),
	schemaOf(keyapi.Standing),
	schemaOf(keyapi.Ending),
	schemaOf(keyapi.Fetch),
	schemaOf(keyapi.ListDropped),
	schemaOf(keyapi.FetchDropped),
	schemaOf(keyapi.Rehearse),
	schemaOf(keyapi.Open),
	schemaOf(keyapi.Deal),
	schemaOf(keyapi.Receive),
	schemaOf(keyapi.Store),
	schemaOf(keyapi.ProveSwitch),
	schemaOf(keyapi.SignDeposit),
	schemaOf(keyapi.ShowSwitch),
	schemaOf(keyapi.Commit),
	schemaOf(keyapi.Meet),
	schemaOf(keyapi.Survey),
	schemaOf(keyapi.Glance),
	schemaOf(keyapi.Show),
	schemaOf(keyapi.ListPeerStats),
	schemaOf(keyapi.ShowCondition),
	schemaOf(keyapi.ListNodes),
	schemaOf(keyapi.CheckLink),
	schemaOf(keyapi.ShowExits),
	schemaOf(keyapi.Exit),
	schemaOf(keyapi.TopUp),
	schemaOf(keyapi.ListSuspects),
	schemaOf(keyapi.Accuse),
	schemaOf(keyapi.ListCeremonies),
	schemaOf(keyapi.ShowIzarKey),
	schemaOf(keyapi.BeginCeremony),
	schemaOf(keyapi.HaltCeremony),
	schemaOf(keyapi.AdoptCertificate),
	schemaOf(keyapi.EraseCeremony),
	schemaOf(keyapi.JoinCeremony),
	schemaOf(keyapi.FetchTable),
	schemaOf(keyapi.CheckSeat),
	schemaOf(keyapi.FetchSeat),
}

func TestTheWrittenSchemaIsTheCodes(t *testing.T) {
	d := schemaDocument{t, map[string]string{}, map[string]reflect.Type{}}
	for _, file := range []string{formatsDocument, fieldsDocument} {
		text, err := fs.ReadFile(repository, file)
		if err != nil {
			t.Fatal(err)
		}
		for _, section := range regexp.MustCompile(`\n#+ `).Split(string(text), -1) {
			heading, body, _ := strings.Cut(section, "\n")
			d.sections[heading] = body
		}
	}
	records, steps := d.rows("The records"), d.rows("The steps")
	if len(records) != len(codec.Schemas()) || len(steps) != len(stepSchemas) {
		t.Fatalf("%s lists %d records and %d steps, and the code has %d and %d", formatsDocument, len(records), len(steps), len(codec.Schemas()), len(stepSchemas))
	}
	for i, s := range codec.Schemas() {
		if records[i][0] != s.Kind || records[i][1] != fmt.Sprint(s.Version) {
			t.Errorf("the document has %q, and the code %s %d", records[i][:2], s.Kind, s.Version)
		}
		d.compareType(s.Kind, records[i][2], s.Type)
	}
	for i, s := range stepSchemas {
		if steps[i][0] != s.name {
			t.Errorf("the document has the step %q, and the code %q", steps[i][0], s.name)
		}
		d.compareType(s.name, steps[i][1], s.question)
		d.compareType(s.name, steps[i][2], s.answer)
	}
	for heading, body := range d.sections {
		if strings.Contains(body, "| Number | Name |") && d.compared[heading] == nil {
			t.Errorf("no record holds a %q", heading)
		}
	}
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
