package web

import (
	"maps"
	"slices"

	"tideline/internal/core/state/topics"
	"tideline/internal/core/wire"
)

type endReply struct {
	End         wire.Index             `json:"end"`
	NextOffsets map[string]wire.Offset `json:"next_offsets"`
	Revision    string                 `json:"revision"`
}

func (v *visit) endOf(streams []string) (*wire.End, error) {
	var e exchange
	e.Request = &wire.EndRequest{Streams: streams, Linearizable: true}
	if err := v.carry(&e); err != nil {
		return nil, err
	}
	return e.Outcome.Reply.(*wire.End), nil
}

// end asks again for as long as an answer shows partitions that it did not ask about, so its figures are from one instant.
func (v *visit) end() error {
	var asked wire.ReadRequest
	v.selectInto(&asked)
	if err := asked.CheckAddresses(); err != nil {
		return refuse(wire.Invalid, "%v", err)
	}
	offsets, partitions := map[string]wire.Offset{}, map[string]int{}
	for i, name := range asked.Streams {
		offsets[name] = 0
		if topic, _, _ := wire.StreamPartition(name); asked.Addressing[i] == wire.AsPartition {
			offsets[topic] = 0
		}
	}
	for {
		names := slices.Collect(maps.Keys(offsets))
		end, err := v.endOf(names)
		if err != nil {
			return err
		}
		for i, name := range names {
			offsets[name], partitions[name] = end.Offsets[i], int(end.Partitions[i])
		}
		streams, err := streamsOf(&asked, partitions)
		if err != nil {
			return err
		}
		reply := endReply{end.Index, map[string]wire.Offset{}, revision(end.LogID).String()}
		for _, stream := range streams {
			reply.NextOffsets[stream] = offsets[stream]
		}
		if maps.Copy(offsets, reply.NextOffsets); len(offsets) == len(names) {
			return v.reply(reply)
		}
	}
}

// streamsOf lists the streams that a request's names stand for, given how many partitions each topic has.
func streamsOf(asked *wire.ReadRequest, partitions map[string]int) (streams []string, err error) {
	for i, name := range asked.Streams {
		topic, partition, _ := wire.StreamPartition(name)
		switch addressing := asked.Addressing[i]; {
		case addressing == wire.AsBareName && partitions[name] > 1:
			return nil, refuse(wire.Invalid, "%s", topics.RefuseBareName(name, partitions[name]).Detail)
		case addressing == wire.AsBareName:
		case partitions[topic] == 0:
			return nil, refuse(wire.NoTopic, "there is no topic %q", topic)
		case partition >= partitions[topic]:
			return nil, refuse(wire.NoTopic, "%s", topics.RefusePartition(topic, partition).Detail)
		case addressing == wire.AsTopic:
			for other := 1; other < partitions[topic]; other++ {
				streams = append(streams, wire.PartitionStream(topic, other))
			}
		}
		if streams = append(streams, name); len(streams) > wire.MaxStreamsPerRead {
			return nil, refuse(wire.TooLarge, "ask about at most %d streams and partitions at once", wire.MaxStreamsPerRead)
		}
	}
	return streams, nil
}
