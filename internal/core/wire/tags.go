package wire

import "slices"

// commonTags are those that v0.3.1 reads or has retired, the operator's own among them. It announces nothing, so the list
// never grows, and none of them may get another layout.
var commonTags = []byte{
	1, 2, 3, 4, 5, 6, 7, 8, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 40, 41, 42, 43, 0x80, 0x81, 0x82, 0x83, 0x8a,
}

// NewTags returns the tags that a peer must have announced, of all this package's frames and of some others.
func NewTags(others ...byte) (tags []byte) {
	for i, f := range blanks {
		if tag := byte(i); (f != nil || slices.Contains(others, tag)) && !slices.Contains(commonTags, tag) {
			tags = append(tags, tag)
		}
	}
	return tags
}
