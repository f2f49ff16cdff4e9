package ledger

import (
	"tideline/internal/core/wire"
	"tideline/internal/sim/failure"
)

// holdings is what the committed log has given to the users who have quotas.
type holdings struct {
	byUser map[string]*holding
}

type holding struct {
	streams     int64
	mostStreams int64
	clientIDs   int64
	mostIDs     int64 // That it has had at once.
}

// holdingOf is nil for a user who has no quota.
func (l *Ledger) holdingOf(user string) *holding {
	if _, limited := l.rules.Quotas[user]; !limited {
		return nil
	}
	if l.holdings.byUser == nil {
		l.holdings.byUser = map[string]*holding{}
	}
	if l.holdings.byUser[user] == nil {
		l.holdings.byUser[user] = new(holding)
	}
	return l.holdings.byUser[user]
}

// countStream notes that a user has begun a stream, or with -1 that it has ended.
func (l *Ledger) countStream(user string, change int64, frame *sealed) {
	if held := l.holdingOf(user); held != nil {
		held.streams += change
		held.mostStreams = max(held.mostStreams, held.streams)
		if held.streams > l.rules.Quotas[user].Streams {
			l.fail(failure.WithinQuota, "the frame %v gives user %s stream number %d", frame.LogID(), user, held.streams)
		}
	}
}

// countClientID notes that an ID has got a row, or with -1 that it has lost it.
func (l *Ledger) countClientID(id string, change int64, frame *sealed) {
	_, user := wire.SplitOwner(id)
	held := l.holdingOf(user)
	if held == nil {
		return
	}
	held.clientIDs += change
	held.mostIDs = max(held.mostIDs, held.clientIDs)
	if quota := l.rules.Quotas[user].ClientIDs; quota > 0 && held.clientIDs > quota {
		l.fail(failure.WithinQuota, "the frame %v gives user %s client ID number %d", frame.LogID(), user, held.clientIDs)
	}
}

// MayBeOverQuota reports whether a user can rightly be refused a write with so many batches. Streams and IDs may have expired
// since the leader decided, so they are judged by the most that the user has had.
func (l *Ledger) MayBeOverQuota(user string, batches int) bool {
	held, quota := l.holdingOf(user), l.rules.Quotas[user]
	switch {
	case held == nil:
		return false
	case l.Forked():
		return true
	case batches > 0:
		return held.mostStreams+int64(batches) > quota.Streams
	}
	return held.mostIDs >= quota.ClientIDs
}
