// Package kafka checks the Kafka door on real processes, with real clients.
//
// The Go clients run under `go test`. The rest need Java, Python, Node and kcat, so they are behind the build tag
// "clients", and `make clients` installs and runs them. Their programs in clients/ are also the examples that
// docs/kafka.md points to.
package kafka
