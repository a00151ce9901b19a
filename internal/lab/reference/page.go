// Package reference makes the pages of docs/reference from the code.
//
// Each page belongs to a test named TestReference..., in the package that has its facts. The test fails if the page on
// disk is stale. `make docs` runs the same tests with WriteVariable set, and they then write their pages.
package reference

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/tier"
)

// WriteVariable, if set in the environment, has each page written instead of compared.
const WriteVariable = "SPLITKEY_WRITE_DOCS"

// Page is a Markdown page under construction.
type Page struct {
	t    testing.TB
	text strings.Builder
}

// NewPage begins a page.
func NewPage(t testing.TB, title string) *Page {
	tier.Also(t, "docs")
	p := &Page{t: t}
	p.Heading(1, title)
	p.Text("<!-- `make docs` writes this page from the code. Do not edit it. -->")
	return p
}

// Heading adds a heading.
func (p *Page) Heading(level int, title string) { p.Text(strings.Repeat("#", level) + " " + title) }

// Text adds a paragraph of Markdown, unless it is empty.
func (p *Page) Text(lines ...string) {
	if text := strings.Join(lines, "\n"); text != "" {
		p.text.WriteString(text + "\n\n")
	}
}

// Verbatim adds a block that is shown as it stands.
func (p *Page) Verbatim(text string) { p.Text("```", text, "```") }

var cellEscaper = strings.NewReplacer("|", `\|`, "\n", " ", "<", `\<`)

// Table adds a table, unless it has no rows.
func (p *Page) Table(rows [][]string, head ...string) {
	if len(rows) == 0 {
		return
	}
	line := func(cells []string) string {
		var text strings.Builder
		for _, cell := range cells {
			text.WriteString("| " + cellEscaper.Replace(cell) + " ")
		}
		return text.String() + "|"
	}
	lines := []string{line(head), strings.Repeat("|---", len(head)) + "|"}
	for _, row := range rows {
		lines = append(lines, line(row))
	}
	p.Text(lines...)
}

// Code marks a name as code.
func Code[S ~string](name S) string { return "`" + string(name) + "`" }

// Check holds the file docs/reference/name to the page.
func (p *Page) Check(name string) {
	p.t.Helper()
	Check(p.t, name, strings.TrimSuffix(p.text.String(), "\n"))
}

// Check holds the file docs/reference/name to a text.
func Check(t testing.TB, name, text string) {
	t.Helper()
	path := filepath.Join(root(t), "docs", "reference", name)
	stored, _ := os.ReadFile(path) // a missing page is a stale one
	switch {
	case string(stored) == text:
	case os.Getenv(WriteVariable) == "":
		t.Errorf("docs/reference/%s is stale: run `make docs`. %s", name, firstDifference(string(stored), text))
	default:
		if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
}

func firstDifference(stored, made string) string {
	for number := 1; ; number++ {
		a, restOfStored, _ := strings.Cut(stored, "\n")
		b, restOfMade, _ := strings.Cut(made, "\n")
		if a != b || restOfStored == restOfMade {
			return fmt.Sprintf("Line %d is\n%s\nand the code gives\n%s", number, a, b)
		}
		stored, made = restOfStored, restOfMade
	}
}

// root returns the top of the repository.
func root(t testing.TB) string {
	dir, err := os.Getwd()
	for ; err == nil && dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if _, missing := os.Stat(filepath.Join(dir, "go.mod")); missing == nil {
			return dir
		}
	}
	t.Fatalf("the test runs outside the repository (%v)", err)
	return ""
}
