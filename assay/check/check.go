// Package check holds a history to the promises in docs/guarantees.md. It shares no code with the log, or with the checker
// that the simulator and the benchmark use, so that one mistake cannot blind both.
//
// It first lays every entry that any reader saw into one log, and then holds each append and each read to that log.
package check

import (
	"fmt"
	"time"

	"tideline/assay/history"
)

// Rule is one way to break a promise.
type Rule string

// The rules. Unwitnessed blames the history: it is too thin to show whether the promises were kept.
const (
	Lost        Rule = "lost entry"
	TwoOrders   Rule = "two orders"
	Corrupt     Rule = "corrupt entry"
	Invented    Rule = "entry that nobody sent"
	Duplicate   Rule = "duplicate"
	Appeared    Rule = "refused append appears"
	Torn        Rule = "partly saved append"
	Unfenced    Rule = "condition ignored"
	Trespass    Rule = "skipped number or retired ID accepted"
	Placeless   Rule = "saved without its index"
	Offsets     Rule = "offsets not dense"
	Reordered   Rule = "append out of order"
	Gap         Rule = "read with a gap or repeat"
	Stale       Rule = "stale read"
	Early       Rule = "answer before catching up"
	Paused      Rule = "pause over 5 s"
	Unwitnessed Rule = "saved entry that no reader saw"
)

const examplesPerRule = 5

// Report is the verdict on a history, and how much it rests on.
type Report struct {
	Broken   map[Rule]int
	Examples []string

	Saved, Forgotten, Refused, Unknown int
	UnknownButPresent                  int
	MultiStream, Conditional, Repeated int // Among the saved.
	Forbidden                          int
	LogEntries, EntriesRead            int
	Linearizable, AfterRestart         int // Reads that were held to promises 3 and 6.
	CommittedOffsets                   int
	Doors                              map[string]Traffic
	ByReplica                          map[uint32]int // Entries that were read from each one's own copy.
	Faults                             map[string]int
	Pauses                             []Pause // The longest, of any steady writer while a majority was connected.
	Silence                            Pause   // The longest of all writers together.
	Calm                               Calm
}

// Traffic is what went through one door.
type Traffic struct {
	Saved, Forgotten, Refused, Unknown int
	EntriesRead, Linearizable          int
	Pause                              Pause // The longest.
}

type checker struct {
	Report
	faults []Fault
	log    []slot
	// holes lists the indexes that no reader saw, and streams the indexes of each stream, both in order.
	holes   []uint64
	streams map[uint16][]uint64
	fates   map[uint32][]fate // By writer and serial.
	acks    acknowledgements
	traffic [history.Kafka + 1]Traffic
}

// History checks the history in a directory. Skew bounds how far the recorders' clocks and the faults' differ.
func History(dir string, faults []Fault, skew time.Duration) (Report, error) {
	c := &checker{faults: faults, streams: map[uint16][]uint64{}, fates: map[uint32][]fate{},
		acks: acknowledgements{skew: skew}}
	c.Broken, c.Faults, c.ByReplica = map[Rule]int{}, map[string]int{}, map[uint32]int{}
	if err := history.EachRead(dir, c.witness); err != nil {
		return Report{}, err
	}
	c.surveyLog()
	pace := newPace(faults)
	err := history.EachAppend(dir, func(a history.Append) {
		if a.Kind == history.CommittedOffset {
			c.checkCommittedOffset(a)
			return
		}
		a = c.withIndex(a)
		c.checkOutcome(a)
		c.acks.note(a)
		pace.note(a)
	})
	if err != nil {
		return Report{}, err
	}
	c.acks.accumulate()
	c.checkFates()
	if err := history.EachAppend(dir, c.checkRealTime); err != nil {
		return Report{}, err
	}
	if err := history.EachRead(dir, c.checkRead); err != nil {
		return Report{}, err
	}
	c.checkPauses(pace)
	c.Doors = map[string]Traffic{}
	for door := range c.traffic {
		c.Doors[history.Door(door).String()] = c.traffic[door]
	}
	c.Silence, c.Calm = c.longestSilence(), pace.calm()
	for _, fault := range faults {
		if fault.Kind != "" {
			c.Faults[fault.Kind]++
		}
	}
	if c.Saved == 0 {
		c.broke(Unwitnessed, "nothing was saved")
	}
	return c.Report, nil
}

func (c *checker) broke(rule Rule, format string, arguments ...any) {
	if c.Broken[rule]++; c.Broken[rule] <= examplesPerRule {
		c.Examples = append(c.Examples, string(rule)+": "+fmt.Sprintf(format, arguments...))
	}
}

// grown returns the slice with room for an element at the index.
func grown[T any](slice []T, index uint64) []T {
	if missing := int(index) + 1 - len(slice); missing > 0 {
		return append(slice, make([]T, missing)...)
	}
	return slice
}
