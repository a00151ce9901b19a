//go:build !linux

package doctor

func adrift() bool { return false }
