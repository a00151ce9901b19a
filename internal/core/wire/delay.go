package wire

import "time"

// Delay is how long a frame seems to have taken: its receiver's clock less its stamp, in milliseconds modulo 65,536.
// So a Delay takes little room, however far the two clocks are apart. Zero means that no frame has come.
type Delay uint16

// DelayOf returns the Delay of a frame that was stamped at sent. That is never zero.
func DelayOf(sent, received time.Time) Delay {
	return max(1, Delay(received.UnixMilli()-sent.UnixMilli()))
}

// RoundTrip adds the Delays of a link's two directions, in which the difference of the two clocks cancels.
// The sum is not known if a Delay is missing, or if a clock was set back between the two frames.
func RoundTrip(outward, inward Delay) (trip time.Duration, known bool) {
	milliseconds := int16(outward + inward)
	if outward == 0 || inward == 0 || milliseconds < 0 {
		return 0, false
	}
	return time.Duration(milliseconds) * time.Millisecond, true
}
