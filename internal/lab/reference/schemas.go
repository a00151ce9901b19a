package reference

import (
	"cmp"
	"encoding"
	"encoding/json"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"
)

// Object is a part of a JSON document.
type Object = map[string]any

// Schemas describes Go types as OpenAPI 3.0 does. A field's description is its comment.
type Schemas struct {
	Components Object // by the types' names
	tables     fieldTables
}

// Schemas returns an empty set.
func (p *Page) Schemas() *Schemas {
	return &Schemas{Object{}, fieldTables{Page: p, sources: map[string]Source{}}}
}

// Of returns the schema of what encoding/json makes of a type, and adds the components to which that refers.
func (s *Schemas) Of(t reflect.Type) Object {
	t = pointee(t)
	switch zero := reflect.New(t).Interface().(type) {
	case *time.Time:
		return Object{"type": "string", "format": "date-time"}
	case json.Marshaler:
		encoded, _ := zero.MarshalJSON()
		if t.Kind() != reflect.Slice {
			return schemaOfSample(encoded)
		}
	case encoding.TextMarshaler:
		return Object{"type": "string"}
	}
	switch kind := t.Kind(); {
	case kind == reflect.Slice && t.Elem().Kind() == reflect.Uint8:
		return Object{"type": "string", "format": "byte"}
	case kind == reflect.Slice || kind == reflect.Array:
		return Object{"type": "array", "items": s.Of(t.Elem())}
	case kind == reflect.Map:
		return Object{"type": "object", "additionalProperties": s.Of(t.Elem())}
	case kind == reflect.Struct && t.Name() == "":
		return s.ofStruct(t)
	case kind == reflect.Struct:
		if s.Components[t.String()] == nil {
			s.Components[t.String()] = s.ofStruct(t)
		}
		return Object{"$ref": "#/components/schemas/" + t.String()}
	case kind >= reflect.Int && kind <= reflect.Uint64:
		return Object{"type": "integer", "format": "int64"}
	}
	encoded, _ := json.Marshal(reflect.Zero(t).Interface())
	schema := Object{"type": jsonKind(encoded)}
	var words []string
	for _, row := range s.tables.source(t).Constants(t.Name()) {
		words = append(words, strings.Trim(row[0], "`"))
	}
	if len(words) > 0 { // an enum would have generated clients refuse the words of a later release
		schema["x-extensible-enum"] = words
	}
	return schema
}

// schemaOfSample is for a type that encodes itself.
func schemaOfSample(encoded []byte) Object {
	var fields map[string]json.RawMessage
	schema := Object{"type": jsonKind(encoded)}
	if json.Unmarshal(encoded, &fields) != nil || len(fields) == 0 {
		return schema
	}
	properties := Object{}
	for name, value := range fields {
		properties[name] = schemaOfSample(value)
	}
	schema["properties"], schema["required"] = properties, slices.Sorted(maps.Keys(fields))
	return schema
}

func (s *Schemas) ofStruct(t reflect.Type) Object {
	properties, required := Object{}, map[string]bool{}
	s.addFields(t, properties, required)
	schema := Object{"type": "object", "properties": properties}
	if maps.DeleteFunc(required, func(_ string, is bool) bool { return !is }); len(required) > 0 {
		schema["required"] = slices.Sorted(maps.Keys(required))
	}
	if comment, _ := s.tables.source(t).typeComments(t.Name()); comment != "" {
		schema["description"] = comment
	}
	return schema
}

// addFields takes the embedded structs first, since a field of the outer one hides theirs.
func (s *Schemas) addFields(t reflect.Type, properties Object, required map[string]bool) {
	isEmbedded := func(field reflect.StructField) bool {
		return field.Anonymous && field.Tag.Get("json") == "" && pointee(field.Type).Kind() == reflect.Struct
	}
	for field := range t.Fields() {
		if isEmbedded(field) {
			s.addFields(pointee(field.Type), properties, required)
		}
	}
	_, comments := s.tables.source(t).typeComments(t.Name())
	for field := range t.Fields() {
		name, options, _ := strings.Cut(field.Tag.Get("json"), ",")
		if name = cmp.Or(name, field.Name); isEmbedded(field) || !field.IsExported() || name == "-" {
			continue
		}
		schema := s.Of(field.Type)
		if strings.Contains(options, "string") {
			schema = Object{"type": "string"}
		} else if schema["$ref"] != nil { // which can have no neighbours
			schema = Object{"allOf": []Object{schema}}
		}
		required[name] = !strings.Contains(options, "omit")
		if kind := field.Type.Kind(); required[name] && (kind == reflect.Pointer || kind == reflect.Slice || kind == reflect.Map) {
			schema["nullable"] = true
		}
		if comment := comments[field.Name]; comment != "" {
			schema["description"] = strings.TrimPrefix(comment, field.Name+" ")
		}
		properties[name] = schema
	}
}
