package proxy

import (
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// While commits outlast a proxy, each request for a client ID is given up before its result comes, and a retry fares no better.
// But one new ID is as good as another. So the proxy keeps those that come too late, and each answers one later request.

const (
	maxLateIDs = 256
	// lateIDLife is far less than an unused ID lasts in the log.
	lateIDLife = time.Minute
)

// lateIDs has both its lists with the oldest first.
type lateIDs struct {
	awaited []wire.RequestID // Given up, so nobody has been told their results.
	kept    []lateID
}

type lateID struct {
	id string
	at time.Duration
}

func (l *lateIDs) await(request wire.RequestID) {
	if len(l.awaited) < maxLateIDs {
		l.awaited = append(l.awaited, request)
	} else {
		l.awaited = append(l.awaited[1:], request)
	}
}

// receive takes only the first copy of a result. A lane may repeat an envelope, and no two clients may get one ID.
func (l *lateIDs) receive(now time.Duration, result *wire.Result) {
	at := slices.Index(l.awaited, result.ID)
	if at < 0 {
		return
	}
	l.awaited = slices.Delete(l.awaited, at, at+1)
	if result.Code == wire.OK {
		l.keep(now, result.Client)
	}
}

func (l *lateIDs) keep(now time.Duration, id string) {
	if len(l.kept) == maxLateIDs {
		l.kept = l.kept[1:]
	}
	l.kept = append(l.kept, lateID{id, now})
}

// KeepIDFromRelay is given a result that is about to go to a relay, which has waited this long for it. A relay is not told how
// slow the disks are, and so gives up sooner than a replica. A new ID that would be wasted is kept, and the relay is not told it.
func (p *Proxy[Ticket]) KeepIDFromRelay(now, waited time.Duration, result *wire.Result) {
	isNewID := result.Code == wire.OK && result.Client != ""
	if isNewID && p.CommitsOutlastIt() && waited > p.config.Timeout+longestAllowance {
		p.late.keep(now, result.Client)
		*result = wire.Result{Code: wire.Unknown, Detail: "the new client ID came too late"}
	}
}

// TakeLateID returns an ID that the log has lately issued to this user, and that nobody has been told of. It never returns one twice.
func (p *Proxy[Ticket]) TakeLateID(now time.Duration, user string) (id string, found bool) {
	at := slices.IndexFunc(p.late.kept, func(late lateID) bool {
		_, owner := wire.SplitOwner(late.id)
		return owner == user && now-late.at < lateIDLife
	})
	if at < 0 {
		return "", false
	}
	id = p.late.kept[at].id
	p.late.kept = slices.Delete(p.late.kept, at, at+1)
	return id, true
}
