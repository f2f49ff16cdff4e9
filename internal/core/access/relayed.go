package access

import (
	"fmt"

	"tideline/internal/core/wire"
)

// Author is the user that a write names as its own. An operator's request or a coordinator's has none.
func Author(write wire.Write) (user string, named bool) {
	switch request := write.(type) {
	case *wire.AppendRequest:
		return request.Owner, true
	case *wire.ClientRequest:
		return request.Owner, true
	case *wire.TxnRequest:
		return request.Owner, true
	case *wire.CursorRequest:
		return request.Owner, true
	case *wire.TopicRequest:
		return request.Owner, true
	}
	return "", false
}

// JudgeRelayed is Judge for a write that a relay says has already passed Judge and Own. A relay is not trusted to have
// done either, so this also requires that the write's client ID is its author's.
func (r *Rights) JudgeRelayed(user string, write wire.Write) *wire.Result {
	var client string
	switch request := write.(type) {
	case *wire.AppendRequest:
		client = request.Client
	case *wire.ClientRequest:
		client = request.Client
	}
	if _, owner := wire.SplitOwner(client); client != "" && owner != user {
		return &wire.Result{Code: wire.Denied, Detail: fmt.Sprintf("user %q has no right to use client ID %.255q", user, client)}
	}
	return r.Judge(user, write)
}
