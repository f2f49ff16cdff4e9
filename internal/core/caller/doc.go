// Package caller makes every decision of a Tideline client, and does nothing else. Calls and socket events go in,
// and [Effects] come out. Package client drives it with goroutines and sockets, and the simulator with a seed.
//
// A driver reports what it has at hand with Submit, Cancel, Consumed, Received and Closed, then calls Flush and
// carries out the result. It calls Flush again at Effects.WakeAt. Time is any clock that never goes back.
//
// # Outcomes
//
// A call is sent as one or more tries. A try is in doubt if the answer was wire.Unknown, or if no answer came
// before its connection or its time ran out. A write that ends without success is [Refused] if none of its tries is
// in doubt, and [Unknown] otherwise. An append in doubt keeps its sequence number for good: see appends.go.
//
// # Finding a replica
//
// Each connection opens with a Hello and a Ping, and the Pong is that replica's view: its term, who leads, whether it
// serves readers. Writes go to any node that is in touch with the latest leader, and move when that node is slow
// (steer.go). Reads go to the best-ranked replica in an
// order that each client shuffles for itself (source.go), and relays have places in that order too (relays.go).
// A reader leaves a node that is slow (lag.go), and spreads a read that one connection cannot carry over several (striping.go).
//
// While either is unsatisfied, the client searches: it refreshes its oldest view at each step, without waiting for
// the steps before, so that silent replicas cost little (peers.go). Connections that nothing uses are then closed.
package caller
