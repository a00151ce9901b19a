package reference

import (
	"fmt"
	"go/ast"
	"reflect"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/base/codec"
)

// Formats describes types as package codec encodes them.
type Formats struct{ tables fieldTables }

// Formats returns an empty set.
func (p *Page) Formats() *Formats {
	return &Formats{fieldTables{Page: p, sources: map[string]Source{}}}
}

// Describe names a type. A struct becomes a link to the table that Structs will give it.
func (f *Formats) Describe(t reflect.Type) string {
	switch kind := t.Kind(); {
	case t == reflect.TypeFor[codec.Raw]():
		return "any"
	case kind == reflect.Pointer:
		return f.Describe(t.Elem()) + " or null"
	case kind == reflect.Array:
		return fmt.Sprint(t.Len(), " bytes")
	case kind == reflect.Struct && t.NumField() == 0:
		return "empty map"
	case kind == reflect.Slice && t.Elem().Kind() == reflect.Uint8, kind == reflect.Struct && len(codec.LayoutOf(t).Fields) == 0:
		return "bytes"
	case kind == reflect.Slice:
		return "list of " + f.Describe(t.Elem())
	case kind == reflect.Map:
		return "map of " + f.Describe(t.Key()) + " to " + f.Describe(t.Elem())
	case kind == reflect.Struct:
		return f.tables.linkTo(t)
	}
	return t.Kind().String()
}

// Structs adds a table for each struct that was described, and for each that those hold, in the order of their names.
// A field's meaning is its comment, which every field must have.
func (f *Formats) Structs() {
	p := &f.tables
	rows := map[reflect.Type][][]string{}
	for i := 0; i < len(p.queue); i++ {
		rows[p.queue[i]] = f.rows(p.queue[i])
	}
	slices.SortFunc(p.queue, func(a, b reflect.Type) int { return strings.Compare(a.String(), b.String()) })
	anchors := map[string]reflect.Type{}
	for _, t := range p.queue {
		if other := anchors[anchor(title(t))]; other != nil {
			p.t.Errorf("no link can tell %v from %v: rename one", t, other)
		}
		anchors[anchor(title(t))] = t
		comment, _ := p.source(t).typeComments(t.Name())
		if !codec.LayoutOf(t).Open() {
			comment = strings.TrimSpace("*Closed.* " + comment)
		}
		p.Heading(3, title(t))
		p.Text(comment)
		p.Table(rows[t], "Number", "Name", "Type", "Meaning")
	}
}

func (f *Formats) rows(t reflect.Type) (rows [][]string) {
	comments := f.fieldComments(t)
	for _, numbered := range codec.LayoutOf(t).Fields {
		field := t.Field(numbered.Index)
		if comments[field.Name] == "" {
			f.tables.t.Errorf("%v.%s is stored or sent, and so needs a comment", t, field.Name)
		}
		rows = append(rows, []string{fmt.Sprint(numbered.Number), Code(numbered.Name), f.Describe(field.Type), meaning(comments, field.Name)})
	}
	return rows
}

// fieldComments follows a declaration such as "type Policy duty.Policy" to the struct that has the fields.
func (f *Formats) fieldComments(t reflect.Type) map[string]string {
	source, name := f.tables.source(t), t.Name()
	for _, file := range source.files {
		for _, spec := range nodesIn[*ast.TypeSpec](file) {
			other, ok := spec.Type.(*ast.SelectorExpr)
			if !ok || spec.Name.Name != t.Name() {
				continue
			}
			for _, imported := range file.Imports {
				if dir, _ := literal(imported.Path); strings.HasSuffix(dir, fmt.Sprint("/", other.X)) {
					source, name = ReadSource(f.tables.t, strings.TrimPrefix(dir, module)), other.Sel.Name
				}
			}
		}
	}
	_, comments := source.typeComments(name)
	return comments
}

// Declarations returns the comment of each variable whose value is a call that begins with a name, by that name.
// A format is declared so, and a step.
func Declarations(sources ...Source) map[string]string {
	comments := map[string]string{}
	for _, s := range sources {
		for spec, comment := range s.values() {
			if call, ok := spec.Values[0].(*ast.CallExpr); ok && len(call.Args) > 1 {
				if name, ok := literal(call.Args[0]); ok {
					comments[name] = comment
				}
			}
		}
	}
	return comments
}

// Layouts adds each comment whose first line is "Layout: TITLE". Such a comment is Markdown, and gives the bytes that
// the code in its file writes without package codec.
func (p *Page) Layouts(sources ...Source) {
	for _, s := range sources {
		for _, file := range s.files {
			for _, group := range file.Comments {
				if layout, ok := strings.CutPrefix(group.Text(), "Layout: "); ok {
					title, text, _ := strings.Cut(layout, "\n")
					p.Heading(3, title)
					p.Text(strings.ReplaceAll(strings.TrimSpace(text), "\n  ", "\n"))
					p.Text("Code: " + s.link() + ".")
				}
			}
		}
	}
}
