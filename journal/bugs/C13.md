# C13: a liar kept closed tunnels alive for ever

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** A peer accepted each tunnel, and answered every segment with "no room". Twenty minutes after their close, those tunnels still sent through every relay.

**Cause.** A closed tunnel lasted until its bytes had arrived, or the other side fell silent. Any answer counted.

**Fix.** A closed tunnel ends after five times the silence that ends any tunnel, whatever the answers. Not counting refusals would still have let a liar keep one segment now and then.

**Cost.** What has not arrived by then is lost, as when a link breaks.

**Tests.** `TestAClosedTunnelEndsWhateverTheOtherSideAnswers`.

**Attacked.** By reading, and nothing was found. The other side has no say in the time, and every way to end a tunnel stops the timer.
