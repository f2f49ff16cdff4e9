// Package disk simulates a replica's directory and the cluster's archive, in memory and as harshly as the contracts in
// package store allow.
//
// A [Disk] keeps two views of everything: what a read sees now, and what is durable. Writes, creations and removals
// wait between the two until they are synced. [Disk.Crash] ends the process and leaves them waiting, as a page cache
// would. [Disk.PowerLoss] keeps, drops or tears each of them on its own.
//
// Every call returns at once, so a unit test can use a Disk directly. To add time or trouble, set [Hooks]: the
// simulator suspends the calling job in Before, and a test can fail the n-th operation there. All chance comes from
// the seed given to [New]. Nothing here is safe for concurrent use.
package disk
