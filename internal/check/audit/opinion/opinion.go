// Package opinion asks porcupine, a general linearizability checker, for a second opinion on a small history.
//
// Package audit gets its speed from an argument: that a single pass over the log finds every breach of real time.
// Porcupine needs no such argument, because it searches for an order. It judges only what is a matter of order:
// which appends appear, where, under what conditions, and what ends were seen. It is deterministic in its answer,
// but starts goroutines, which is why it is not part of package audit.
package opinion

import (
	"math"

	"github.com/anishathalye/porcupine"

	"tideline/internal/check/audit"
	"tideline/internal/core/wire"
)

// step tries an operation on the log's first length entries, and returns the length after it.
type step func(length int) (legal bool, after int)

// Linearizable reports whether the history's operations, each taking effect at one instant of its call, could have
// built the log.
func Linearizable(history *audit.History, log []audit.Entry) bool {
	linearizable, _ := Within(math.MaxInt, history, log)
	return linearizable
}

// Within is Linearizable with a limit on the search's steps, which overlapping calls can make exponentially many.
// Unlike a timeout, the limit ends the same searches on every machine.
func Within(steps int, history *audit.History, log []audit.Entry) (linearizable, decided bool) {
	stamps := make([]audit.Stamp, len(log))
	present := make(map[audit.Stamp]bool)
	for i := range log {
		stamps[i], _ = audit.ReadStamp(history.Seed, &log[i].Record)
		stamps[i].Due = 0
		present[stamps[i]] = true
	}
	const never = math.MaxInt64 - 2
	whole := step(func(length int) (bool, int) { return length == len(log), length })
	operations := []porcupine.Operation{{Call: never + 1, Return: never + 2, Input: whole}}
	for number, writer := range history.Writers {
		for id, sent := range writer.All() {
			first := audit.Stamp{Machine: history.Machine, Writer: uint32(number), Append: id}
			operation := porcupine.Operation{Call: int64(sent.Began), Return: never}
			if sent.Acknowledged() {
				operation.Return = int64(sent.Ended)
			} else if sent.Outcome() == audit.Refused || !present[first] {
				continue
			}
			operation.Input = appendStep(log, stamps, first, sent, writer.Terms[id].Conditions)
			operations = append(operations, operation)
		}
	}
	for _, sighting := range history.Sightings {
		operation := porcupine.Operation{Call: math.MinInt64, Return: int64(sighting.Span.Until)}
		if sighting.Linearizable { // Any other read may be as stale as if it had begun long ago.
			operation.Call = int64(sighting.Span.From)
		}
		operation.Input = step(func(length int) (bool, int) { return wire.Index(length) == sighting.End, length })
		operations = append(operations, operation)
	}
	linearizable = porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return 0 },
		Step: func(state, input, _ any) (bool, any) {
			if steps--; steps < 0 {
				return false, state
			}
			return input.(step)(state.(int))
		},
		Hash: func(state any) uint64 { return uint64(state.(int)) },
	}, operations)
	return linearizable, steps >= 0
}

func appendStep(log []audit.Entry, stamps []audit.Stamp, first audit.Stamp, sent *audit.Append,
	conditions []wire.Condition) step {
	return func(length int) (bool, int) {
		after := length + int(sent.Entries)
		if after > len(log) {
			return false, length
		}
		for want := first; want.Part < sent.Entries; want.Part++ {
			if stamps[length+int(want.Part)] != want {
				return false, length
			}
		}
		for _, condition := range conditions {
			if streamLength(log[:length], condition.Stream) != condition.NextOffset {
				return false, length
			}
		}
		return sent.Outcome() != audit.Saved ||
			sent.Index == wire.Index(length) && sent.Offset == streamLength(log[:length], log[length].Stream), after
	}
}

func streamLength(log []audit.Entry, stream string) (length wire.Offset) {
	for i := range log {
		if log[i].Stream == stream {
			length++
		}
	}
	return length
}
