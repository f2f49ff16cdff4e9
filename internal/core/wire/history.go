package wire

import (
	"slices"
	"sort"
)

// History says which leader wrote each stretch of a log. One leader writes at most one frame at a position, so the
// history decides whether any frame, found anywhere, belongs to the log. It grows with elections, not with entries.
type History []TermStart

// TermStart is where one leader's frames begin. They run to the next term's Start.
type TermStart struct {
	Cluster ClusterID // Earlier terms may belong to the cluster that this one was restored from.
	Term    Term
	Start   Position
}

// Extend records a frame that is added to the end of the log.
func (h History) Extend(frame Frame) History {
	if len(h) > 0 && h[len(h)-1].Term == frame.Term() {
		return h
	}
	return append(h, TermStart{Cluster: frame.Cluster(), Term: frame.Term(), Start: frame.Start()})
}

// Before is the history of the log cut off at a position.
func (h History) Before(end Position) History {
	count := sort.Search(len(h), func(i int) bool { return h[i].Start >= end })
	return h[:count:count]
}

// TermStartBefore is the start of the term that wrote the last frame before a position. It is zero for the empty log.
func (h History) TermStartBefore(end Position) TermStart {
	if before := h.Before(end); len(before) > 0 {
		return before[len(before)-1]
	}
	return TermStart{}
}

// Passes reports whether a log with this history, ending at end, passes through the mark.
func (h History) Passes(mark LogID, end Position) bool {
	return mark.End <= end && h.TermStartBefore(mark.End).Term == mark.Term
}

// Holds reports whether the frame is the log's own. The log must reach beyond the frame's start.
func (h History) Holds(frame Frame) bool {
	termStart := h.TermStartBefore(frame.Start() + 1)
	return termStart.Term == frame.Term() && termStart.Cluster == frame.Cluster()
}

// Founding tells apart logs that were founded under one cluster ID. It is the term of the cluster's first committed frame, which
// is drawn at random (see raft/recovery_founding.go). It is 0 where that is not known yet.
type Founding Term

// Contradicts reports whether two foundings are both known, and differ.
func (f Founding) Contradicts(other Founding) bool { return f != 0 && other != 0 && f != other }

// Founding is that of a cluster whose committed log has this history.
func (h History) Founding(cluster ClusterID) Founding {
	for _, termStart := range h {
		if termStart.Cluster == cluster {
			return Founding(termStart.Term)
		}
	}
	return 0
}

// earlyTerms is more than the first term of any log that a6f969f began, and of most that 373dcb2 did. Later releases draw it at
// random, and fall below this once in 16,384 times.
const earlyTerms = 1 << 16

// MayBeUpgraded reports whether a6f969f may have begun the log. All replicas agree on it, whichever
// checkpoints they had. Nothing may rest on its being true that would harm a newer log.
func (h History) MayBeUpgraded() bool { return len(h) > 0 && h[0].Term < earlyTerms }

// Forebears lists the dead clusters that a cluster with this history carries on from.
func (h History) Forebears(cluster ClusterID) (dead []ClusterID) {
	for _, termStart := range h {
		if termStart.Cluster == cluster {
			break
		}
		dead = append(dead, termStart.Cluster)
	}
	return slices.Compact(dead)
}

func (r *TermStart) Fields(c *Codec) {
	Uint(c, &r.Cluster)
	Uint(c, &r.Term)
	Uint(c, &r.Start)
}
