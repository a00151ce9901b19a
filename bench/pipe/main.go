// Pipe has the parts of bench/pipe.sh, which shows how links come up through one narrow pipe.
//
//	pipe wire    joins two TUN devices by the pipe
//	pipe side    runs the links of the operators on one side, each of which sits with everybody on the other
package main

import (
	"errors"
	"fmt"
	"os"
)

func main() {
	err := errors.New("run bench/pipe.sh")
	if parts := map[string]func([]string) error{"wire": runWire, "side": runSide}; len(os.Args) > 1 && parts[os.Args[1]] != nil {
		err = parts[os.Args[1]](os.Args[2:])
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "pipe:", err)
		os.Exit(2)
	}
}
