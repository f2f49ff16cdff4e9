package session

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/trail"
	"tideline/internal/core/wire"
	"tideline/internal/net/queue"
	"tideline/internal/server/security"
	"tideline/internal/server/traffic"
)

// SourceOf describes a client for the audit trail.
func SourceOf(protocol traffic.Protocol, address string) wire.Source {
	const longestAddress = 64
	return wire.Source{Door: string(protocol), Address: address[:min(len(address), longestAddress)]}
}

// rejections are the failed logins and denials that have yet to be reported.
type rejections struct {
	mutex sync.Mutex
	tally trail.Tally
	added queue.Bell
}

// Reject notes a denial for the audit trail.
func (h *Hub) Reject(source wire.Source, user, action, object, reason string) {
	h.rejections.mutex.Lock()
	defer h.rejections.mutex.Unlock()
	h.rejections.tally.Add(wire.Rejection{
		Source: source, Time: time.Now().UnixMilli(), Count: 1, User: user, Action: action, Object: object, Detail: reason,
	})
	h.rejections.added.Ring()
}

// RejectLogin notes why a client was not let in, if that was a verdict on its credentials.
func (h *Hub) RejectLogin(protocol traffic.Protocol, address string, err error) {
	if user, reason, isVerdict := security.Verdict(err); isVerdict {
		h.Reject(SourceOf(protocol, address), user, trail.LogIn, "", reason)
	}
}

// Deny notes that a door has refused the session's user by itself.
func (s *Session) Deny(action, object, reason string) {
	s.hub.Reject(s.source, s.user.Name, action, object, reason)
}

// ReportRejections puts them in the node's log and in the trail, until the context ends. What the trail is known not to have
// taken is offered again. What it may have taken is not, so that no count is too high.
func (h *Hub) ReportRejections(ctx context.Context, node wire.NodeID, log *slog.Logger) {
	const gathering = 200 * time.Millisecond
	link := sync.OnceValue(func() *Session {
		link := h.OpenInternal("audit trail")
		context.AfterFunc(ctx, func() { link.End(nil) })
		link.Submit(&wire.Hello{Version: wire.ProtocolVersion})
		return link
	})
	var unsaved trail.Tally
	for {
		select {
		case <-h.rejections.added:
			time.Sleep(gathering)
		case <-ctx.Done():
			return
		}
		h.rejections.mutex.Lock()
		fresh := h.rejections.tally.Take()
		h.rejections.mutex.Unlock()
		for i := range fresh {
			fresh[i].Node = node
			unsaved.Add(fresh[i])
		}
		for _, event := range trail.OfRejections(fresh) {
			log.Warn(string(event.JSON()), "notice", string(notice.Audited))
		}
		if report := unsaved.Take(); len(report) > 0 {
			if code := link().Decide(&wire.AuditRequest{Rejections: report}).Code; !code.Saved() && code != wire.Unknown {
				for _, one := range report {
					unsaved.Add(one)
				}
				h.rejections.added.Ring()
			}
		}
		time.Sleep(trail.ReportEvery)
	}
}

// Decide waits for a write's result, on a session that has no other request open.
func (s *Session) Decide(request wire.Write) wire.Result {
	request.Routing().ID = 1
	s.Submit(request)
	for replies := s.Receive(nil); len(replies) > 0; replies = s.Receive(replies) {
		for _, reply := range replies {
			if result, isResult := reply.(*wire.Result); isResult {
				return *result
			}
		}
	}
	return wire.Result{Code: wire.Unknown}
}
