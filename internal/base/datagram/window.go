package datagram

const windowSize = 64

// window remembers which of the latest windowSize numbers have come.
type window struct {
	end  uint64 // one more than the highest number that has come
	bits uint64 // bit i stands for the number end-1-i
}

// has reports whether the number is known to have come.
func (w window) has(number uint64) bool {
	return number < w.end && w.bits>>(w.end-1-number)&1 == 1
}

// isNew reports whether the number is known not to have come. A number that is too old is not new.
func (w window) isNew(number uint64) bool {
	return number >= w.end || w.end-number <= windowSize && !w.has(number)
}

func (w *window) add(number uint64) {
	if number >= w.end {
		w.bits <<= number + 1 - w.end
		w.end = number + 1
	}
	w.bits |= 1 << (w.end - 1 - number)
}
