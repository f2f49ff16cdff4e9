// Package test checks the promises on real processes, with real sockets, files and signals.
//
// A test starts a cluster and a load, does harm, and then calls the load's audit, which checks all that its clients
// sent and got back. The promised five seconds is the only deadline. Every other wait is there only to end a hang.
package test
