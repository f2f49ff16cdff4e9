package web

import (
	"errors"
	"math"

	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
)

func (v *visit) configure() error {
	settings, err := wire.ParseSettings(v.all("set"))
	v.note(err)
	seen := optional(v, "revision", asRevision)
	if seen == nil {
		v.note(errors.New("revision is required: take it from GET /v1/end, so that a late copy of this request cannot undo a later change"))
	}
	var e exchange
	e.Request, e.Origin = wire.NewSettingsRequest(v.request.PathValue("topic"), settings), originAt(wire.LogID(orZero(seen)))
	if err := v.carry(&e); e.Outcome.Verdict == caller.Refused && e.Outcome.Result.Code == wire.Overtaken {
		return refuseRevision("the topic or one of these settings may have been changed since that revision: " +
			"get a new one, and send this again if it is still wanted")
	} else if err != nil {
		return err
	}
	return v.reply(map[string]string{"outcome": saved})
}

type trimReply struct {
	Outcome     string      `json:"outcome"`
	FirstOffset wire.Offset `json:"first_offset"`
}

func (v *visit) trim() error {
	request := &wire.TopicRequest{Action: wire.TrimStream, Name: v.request.PathValue("name")}
	if partition := optional(v, "partition", asNumber); partition != nil {
		request.Action, request.Partition = wire.TrimTopic, uint32(min(*partition, math.MaxUint32))
	}
	before := optional(v, "before", asNumber)
	if before == nil {
		v.note(errors.New("before is required: the offset of the first entry to keep"))
	}
	request.Before = wire.Offset(orZero(before))
	var e exchange
	e.Request = request
	if err := v.carry(&e); err != nil {
		return err
	}
	return v.reply(trimReply{saved, e.Outcome.Result.Offset})
}

func (v *visit) closeStream() error  { return v.endStream(wire.CloseStream) }
func (v *visit) deleteStream() error { return v.endStream(wire.DeleteStream) }

func (v *visit) endStream(action wire.TopicAction) error {
	request := &wire.TopicRequest{Action: action, Name: v.request.PathValue("name")}
	next := optional(v, "next_offset", asNumber)
	if next == nil {
		v.note(errors.New("next_offset is required: where the stream ends, so that a late copy of this request cannot touch later entries"))
	}
	request.Before = wire.Offset(orZero(next))
	var e exchange
	e.Request = request
	if err := v.carry(&e); err != nil {
		return err
	}
	return v.reply(map[string]string{"outcome": saved})
}
