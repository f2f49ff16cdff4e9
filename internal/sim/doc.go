// Package sim runs a whole cluster and its clients on one thread, in virtual time, and checks every promise as it
// goes. The replicas, their storage and recovery, the codec and the clients' logic are the production code.
//
// [Run] takes a plan and returns an outcome, and the same plan always gives the same outcome. The parts, from the
// bottom up:
//
//	chance, timeline   random streams; virtual time and coroutines
//	blob               bytes, kept small and shared
//	failure            how a check ends a run
//	place, trace       who is where; what happened, as a hash and for observers
//	disk, network      devices that fail in every way their contracts allow
//	machine            a replica's process, driven as package host drives a real one
//	ledger             the true log, read from the disks' bytes, and the checks of durability
//	conduct            the rules of the protocol, checked as each envelope leaves
//	traffic            clients, and the history that package audit judges
//	kafka              the Kafka door, and a model of its clients
//	plan               settings and a script of faults: drawn from a seed, or written by hand
//	sim                carries out a plan
//	scenario, sweep    the hand-written plans; many seeds on many cores
//	shrink, diagram    a failing plan made short; a run drawn as a page
//	explore            apart from the rest: every order of a few events, on the consensus code alone
//	lockstep           also apart: replicas with no faults, for tests that need a real log
//	mutants            planted bugs, which measure all of the above
//
// docs/simulator.md explains what is simulated, what is checked and what lies outside.
package sim
