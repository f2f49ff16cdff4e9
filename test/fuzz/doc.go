// Package fuzz gives a real replica whatever a client could send it, through the native and Kafka protocols. A decoder
// that accepts a request is only half of the matter: no request may then trip one of the replica's assertions.
//
// The fuzz tests of single decoders lie beside them. The script named run, in this folder, runs them all.
package fuzz
