package sharedb

import (
	"maps"
	"reflect"
)

// Equal is reflect.DeepEqual, whether or not the validators are packed in rows.
func Equal(a, b *Contents) bool {
	restOfA, restOfB := *a, *b
	restOfA.Validators, restOfB.Validators = Validators{}, Validators{}
	return reflect.DeepEqual(restOfA, restOfB) && reflect.DeepEqual(maps.Collect(a.Validators.All), maps.Collect(b.Validators.All))
}
