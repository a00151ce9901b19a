package reference

import (
	"cmp"
	"encoding"
	"encoding/json"
	"reflect"
	"slices"
	"strings"
)

// Fields adds a table of the JSON fields of each type, and of each type that those hold. A field's meaning is its comment.
func (p *Page) Fields(types ...reflect.Type) {
	f := fieldTables{Page: p, queue: types, sources: map[string]Source{}}
	for i := 0; i < len(f.queue); i++ {
		t := f.queue[i]
		comment, _ := f.source(t).typeComments(t.Name())
		p.Heading(2, title(t))
		p.Text(comment)
		if t.Kind() == reflect.Struct {
			p.Table(f.rows(t), "Field", "Type", "Meaning")
		} else {
			p.Table(f.source(t).Constants(t.Name()), "Value", "Meaning")
		}
	}
}

// Keys adds a struct's comment, and a table of its YAML keys with their comments. The value gives their defaults.
func (p *Page) Keys(s Source, defaults any) {
	value := reflect.ValueOf(defaults)
	comment, comments := s.typeComments(value.Type().Name())
	var rows [][]string
	for field, given := range value.Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("yaml"), ",")
		if name == "" || name == "-" {
			continue
		}
		if comments[field.Name] == "" {
			p.t.Errorf("the key %s needs a comment", name)
		}
		shown := ""
		if encoded, err := json.Marshal(given.Interface()); err == nil && !given.IsZero() && given.Kind() != reflect.Struct {
			shown = Code(strings.NewReplacer(`"`, "", ":", ": ", ",", ", ").Replace(string(encoded)))
		}
		rows = append(rows, []string{Code(name), shown, meaning(comments, field.Name)})
	}
	p.Text(comment)
	p.Table(rows, "Key", "Default", "Meaning")
}

// LinkTo leads to the table that Fields gives a type.
func LinkTo[T any]() string { return LinkToType(reflect.TypeFor[T]()) }

// LinkToType is LinkTo for a type that is known only at run time.
func LinkToType(t reflect.Type) string { return link(title(t)) }

type fieldTables struct {
	*Page
	queue   []reflect.Type // those that have a table, or will get one
	sources map[string]Source
}

// source is empty for a type that has no name, or is not ours.
func (f *fieldTables) source(t reflect.Type) Source {
	dir, ours := strings.CutPrefix(t.PkgPath(), module)
	if _, read := f.sources[dir]; ours && !read {
		f.sources[dir] = ReadSource(f.t, dir)
	}
	return f.sources[dir]
}

func (f *fieldTables) rows(t reflect.Type) (rows [][]string) {
	_, comments := f.source(t).typeComments(t.Name())
	for field := range t.Fields() {
		name, options, _ := strings.Cut(field.Tag.Get("json"), ",")
		switch inner := pointee(field.Type); {
		case field.Anonymous && name == "" && slices.Contains(f.queue, inner):
			rows = append(rows, []string{"…", "", "every field of " + link(inner.String())})
		case field.Anonymous && name == "" && inner.Kind() == reflect.Struct:
			rows = append(rows, f.rows(inner)...)
		case field.IsExported() && name != "-":
			kind := f.describe(inner)
			if strings.Contains(options, "omit") {
				kind += ", optional"
			}
			rows = append(rows, []string{Code(cmp.Or(name, field.Name)), kind, meaning(comments, field.Name)})
		}
	}
	return rows
}

// meaning returns a field's comment, less its name in Go.
func meaning(comments map[string]string, field string) string {
	return strings.TrimPrefix(comments[field], field+" ")
}

// linkTo leads to a type's table, and sees that it gets one.
func (f *fieldTables) linkTo(t reflect.Type) string {
	if !slices.Contains(f.queue, t) {
		f.queue = append(f.queue, t)
	}
	return link(title(t))
}

// title is a type's name, less any type arguments.
func title(t reflect.Type) string {
	name, _, _ := strings.Cut(t.String(), "[")
	return name
}

func pointee(t reflect.Type) reflect.Type {
	if t.Kind() == reflect.Pointer {
		return t.Elem()
	}
	return t
}

// describe names a type as JSON shows it.
func (f *fieldTables) describe(t reflect.Type) string {
	t = pointee(t)
	switch zero := reflect.New(t).Interface().(type) {
	case json.Marshaler:
		encoded, _ := zero.MarshalJSON()
		return jsonKind(encoded)
	case encoding.TextMarshaler:
		return "string"
	}
	switch kind := t.Kind(); {
	case kind == reflect.Slice && t.Elem().Kind() == reflect.Uint8:
		return "string"
	case kind == reflect.Slice || kind == reflect.Array:
		return "list of " + f.describe(t.Elem())
	case kind == reflect.Map:
		return "map of " + f.describe(t.Key()) + " to " + f.describe(t.Elem())
	case kind == reflect.Struct && t.Name() == "":
		var names []string
		for _, row := range f.rows(t) {
			names = append(names, row[0])
		}
		return "object with " + strings.Join(names, ", ")
	case kind == reflect.Struct, kind == reflect.String && len(f.source(t).Constants(t.Name())) > 0:
		return f.linkTo(t)
	}
	encoded, _ := json.Marshal(reflect.Zero(t).Interface())
	return jsonKind(encoded)
}

func jsonKind(encoded []byte) string {
	var value any
	_ = json.Unmarshal(encoded, &value) // what does not parse stays nil
	switch value.(type) {
	case string:
		return "string"
	case float64:
		return "number"
	case bool:
		return "boolean"
	case []any:
		return "list"
	case map[string]any:
		return "object"
	}
	return "any"
}
