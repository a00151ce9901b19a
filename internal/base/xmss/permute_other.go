//go:build !amd64

package xmss

func fastestPermuter() permuter { return portablePermuter() }
