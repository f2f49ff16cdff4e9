package web

import (
	"errors"
	"math"

	"tideline/internal/core/wire"
)

func (v *visit) configure() error {
	settings, err := wire.ParseSettings(v.all("set"))
	v.note(err)
	var e exchange
	e.Request = wire.NewSettingsRequest(v.request.PathValue("topic"), settings)
	if err := v.carry(&e); err != nil {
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
	request.SetBefore(orZero(before))
	var e exchange
	e.Request = request
	if err := v.carry(&e); err != nil {
		return err
	}
	return v.reply(trimReply{saved, e.Outcome.Result.Offset})
}
