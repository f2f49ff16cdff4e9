package raft

import "time"

// bulkBytes is the least new log, within the time after which service is late, that can show a leader to be busy.
const bulkBytes = 1 << 20

// excuses keeps elections from being held over lateness that the next leader would share. An overloaded leader and one
// on a poor link are equally late. What tells them apart is that the first still delivers about as much as it ever has.
type excuses struct {
	excusedUntil time.Duration
	taken        int // Bytes of new frames since the last excuse.

	// peak is the most bytes that have lately come in one period, from any leader. It halves in about 45 periods.
	peak        int
	periodBytes int
	periodEnd   time.Duration
}

func (n *Node) excused() bool { return n.now < n.excusedUntil }

func (n *Node) excuse() { n.excusedUntil, n.taken = n.now+n.config.lateAfter(), 0 }

func (n *Node) noteTaken(bytes int) {
	n.periodBytes += bytes
	if n.taken += bytes; n.taken >= max(bulkBytes, n.peak/4) {
		n.excuse()
	}
}

func (n *Node) advanceExcuses() {
	if n.Conditions.DiskSlow {
		n.excuse()
	}
	if n.now >= n.periodEnd {
		n.peak, n.periodBytes, n.periodEnd = max(n.periodBytes, n.peak-n.peak/64), 0, n.now+n.config.lateAfter()
	}
}
