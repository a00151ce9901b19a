// Package hugepages has Linux map the memory that a process uses in pages of 2 MiB.
//
// An operator works in short bursts, and each finds the processor's caches cold. With small pages, a tenth of its CPU
// then goes to looking up addresses. Some systems use huge pages unasked, and most only where they are asked to.
package hugepages
