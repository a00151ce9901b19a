package wire

// Reads reports whether a tag is that of a frame.
func Reads(tag byte) bool { return blanks[tag] != nil }
