package session

import (
	"slices"

	"tideline/internal/core/access"
	"tideline/internal/core/trail"
	"tideline/internal/core/wire"
	"tideline/internal/server/security"
)

// permitted answers the requests that the user may not make, and returns the others with their IDs made the user's.
func (s *Session) permitted(messages []wire.Message) []wire.Message {
	if s.user == security.Anyone {
		s.allowed = s.allowed[:0]
		for _, message := range messages {
			s.allowed = append(s.allowed, access.Own("", message))
		}
		return s.allowed
	}
	if s.parting.isWatching && s.user.Changed() {
		s.part() // A session that was opened just after the change would otherwise have a moment to act.
	}
	rights := s.user.Rights()
	s.allowed = s.allowed[:0]
	for _, message := range messages {
		if request, isCatalog := message.(*wire.CatalogRequest); isCatalog && isListing(request) {
			request.SetVisible(rights.Visible())
		}
		if hello, isHello := message.(*wire.Hello); isHello {
			hello.SetAdmission(s.user.Admission)
			hello.SetSource(s.source)
		}
		if refusal := rights.Judge(s.user.Owner, message); refusal != nil {
			if refusal.ID != 0 && !s.hub.Keyring.MayDeny(s.user, rights) {
				refusal.Code, refusal.Detail = access.Unsure.Code, access.Unsure.Detail
			} else {
				action, object := trail.DenialOf(message)
				s.Deny(action, object, refusal.Detail)
			}
			s.countRefusal(message, refusal)
			s.refuse(refusal)
		} else {
			s.allowed = append(s.allowed, access.Own(s.user.Owner, message))
		}
	}
	return s.allowed
}

// refuse does not go through deliver, or a refused request could free the charge of a write that has the same ID.
func (s *Session) refuse(refusal *wire.Result) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.ended {
		s.enqueue(refusal)
	}
	if refusal.ID == 0 {
		s.end()
	}
}

func (s *Session) censored(replies []wire.Message) []wire.Message {
	if s.user == security.Anyone {
		return replies
	}
	for i, reply := range replies {
		switch reply := reply.(type) {
		case *wire.Catalog:
			rights := s.user.Rights()
			rights.Censor(reply)
			denied := slices.IndexFunc(reply.Topics, func(view wire.TopicView) bool { return view.Denied })
			if denied >= 0 && !s.hub.Keyring.MayDeny(s.user, rights) {
				replies[i] = &wire.Result{ID: reply.ID, Code: access.Unsure.Code, Detail: access.Unsure.Detail}
			} else if denied >= 0 {
				s.Deny(trail.Describe, reply.Topics[denied].Name, "")
			}
		case *wire.Status:
			reply.UsersDigest = s.hub.Keyring.UsersDigest()
		}
	}
	return replies
}

// User is what the log calls the session's user, or "" without security.
func (s *Session) User() string { return s.user.Owner }
