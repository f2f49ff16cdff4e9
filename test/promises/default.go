package main

// Rounds that rest on an unattended resume turn strict_recovery off. Each has a twin under the default.

import (
	"slices"
	"time"
)

type twin int

const (
	listed     twin = iota + 1 // It has a row of its own.
	unattended                 // Nothing is owed until every voter is back.
	attended                   // No machine that counts is restored, so the operator may resume.
)

const twinSuffix = "-default"

func withTwins(rounds []*round) []*round {
	for _, r := range rounds {
		if r.twin > listed {
			copied := *r
			copied.name, copied.about = r.name+twinSuffix, r.name+" under the default"
			copied.twin, copied.attended = 0, r.twin == attended
			rounds = append(rounds, &copied)
		}
		if r.twin != 0 {
			r.settings += "\nstrict_recovery = false"
		}
	}
	return rounds
}

func (r *round) isLax() bool { return r.twin != 0 }

// attend is the operator. P5 is owed from the moment of the command.
func attend(c *cluster, replicas []*node) {
	const longestSilence = 2 * time.Second // Before a replica says that it waits.
	for ; ; time.Sleep(50 * time.Millisecond) {
		waits := func(n *node) bool {
			s := n.status.Load()
			return s != nil && s.Waiting.Resumable && c.now()-s.at < 300*time.Millisecond
		}
		if slices.ContainsFunc(replicas, waits) {
			record(c.History, &c.Spans, &Span{Kind: "void", From: c.now() - longestSilence, To: c.now()})
			out, code := c.command(15*time.Second, "", "resume", "--addr", c.addr(), "--no-machine-was-restored", "--no-device-was-restored")
			c.note("resume exited with %d: %s", code, out)
		}
	}
}
