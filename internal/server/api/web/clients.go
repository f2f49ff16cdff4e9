package web

import (
	"cmp"

	"tideline/internal/core/wire"
)

type clientReply struct {
	Client       string         `json:"client"`
	LastSequence *wire.Sequence `json:"last_sequence,omitempty"`
	Retired      bool           `json:"retired,omitempty"`
}

func (v *visit) issueClient() error  { return v.manageClient(wire.OpenID) }
func (v *visit) lastSequence() error { return v.manageClient(wire.LastSequence) }
func (v *visit) retireClient() error { return v.manageClient(wire.RetireID) }

func (v *visit) manageClient(action wire.ClientAction) error {
	var e exchange
	id := v.request.PathValue("id")
	e.Request = &wire.ClientRequest{Action: action, Client: id}
	if err := v.carry(&e); err != nil {
		return err
	}
	if action == wire.RetireID {
		return v.reply(clientReply{Client: id, Retired: true})
	}
	return v.reply(clientReply{Client: cmp.Or(id, e.Outcome.Result.Client), LastSequence: &e.Outcome.Result.Sequence})
}
