// Package security shows, on real processes, that a stranger, a wrong certificate and a user without the right are
// turned away at each door and at the peer port. Each refusal stands beside a request that differs only in having the
// right, and succeeds.
package security
