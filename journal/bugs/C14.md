# C14: an operator that waited on a password pipe ignored every signal

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** With a pipe that nobody wrote to, three signals did not end `splitkey run`, and it held the folder's lock.

**Cause.** The operator catches its signals, and the read of the pipe did not look at them.

**Fix.** A password that comes from anything but a regular file is given up at SIGINT or SIGTERM, as one from the terminal is. That holds for every command.

**Cost.** None.

**Tests.** `TestAnOperatorThatWaitsForItsPasswordPipeCanBeStopped`.

**Attacked.** By reading, and nothing was found. A device or a socket in place of the pipe is given up in the same way.
