//go:build !linux

package main

import "errors"

func runWire([]string) error { return errors.New("the wire needs Linux") }
