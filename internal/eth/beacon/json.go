package beacon

import (
	"encoding/json"
	"strconv"
)

type object = map[string]any

// number writes a number as the Beacon API does.
func number[T ~uint64](n T) string { return strconv.FormatUint(uint64(n), 10) }

func numbers[T ~uint64](list []T) []string {
	texts := make([]string, len(list))
	for i, n := range list {
		texts[i] = number(n)
	}
	return texts
}

// encode is for our own values, which always have a JSON form.
func encode(value any) []byte {
	body, _ := json.Marshal(value)
	return body
}
