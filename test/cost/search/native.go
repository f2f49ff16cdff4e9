package main

import (
	"maps"
	"slices"

	"tideline/internal/core/wire"
)

type nativeDoor struct{}

var nativeRequests = map[string]func() wire.Message{
	"Append":    func() wire.Message { return new(wire.AppendRequest) },
	"Client":    func() wire.Message { return new(wire.ClientRequest) },
	"Read":      func() wire.Message { return new(wire.ReadRequest) },
	"End":       func() wire.Message { return new(wire.EndRequest) },
	"Catalog":   func() wire.Message { return new(wire.CatalogRequest) },
	"Topic":     func() wire.Message { return new(wire.TopicRequest) },
	"Status":    func() wire.Message { return new(wire.StatusRequest) },
	"Resume":    func() wire.Message { return new(wire.ResumeRequest) },
	"Introduce": func() wire.Message { return new(wire.IntroduceRequest) },
	"Ping":      func() wire.Message { return new(wire.Ping) },
}

func (nativeDoor) kinds() []string { return slices.Sorted(maps.Keys(nativeRequests)) }

func (nativeDoor) prepare(r *rig, c shape) func() traffic {
	b := &builder{shape: c}
	var requests [][]byte
	sent := b.requests(func(number int) {
		request := nativeRequests[c.Kind]()
		b.fill(request)
		if read, ok := request.(*wire.ReadRequest); ok {
			read.ID = wire.RequestID(number)
			read.Until = wire.Forever
		}
		if topic, ok := request.(*wire.TopicRequest); ok {
			topic.ID = wire.RequestID(number)
		}
		requests = append(requests, wire.Encode(nil, request))
	})
	return func() traffic {
		s := r.open()
		s.Submit(&wire.Hello{Version: wire.ProtocolVersion})
		var encoded []byte
		ticketed := map[wire.RequestID]wire.Write{}
		respond := func() bool {
			replies, _ := s.Borrow(nil, 1<<20)
			for _, reply := range replies {
				encoded = wire.Encode(encoded[:0], reply)
				sent.bytes += len(encoded)
				if result, ok := reply.(*wire.Result); ok && result.Code == wire.NeedsTicket {
					again := wire.CopyForTicket(ticketed[result.ID])
					*wire.TicketOf(again) = *result.Ticket
					sent.bytes += len(wire.Encode(encoded[:0], again))
					s.Submit(again)
				}
			}
			return len(replies) > 0
		}
		for _, data := range requests {
			sent.bytes += len(data)
			if _, err := wire.CheckRequest(data); err != nil {
				break
			}
			request, err := wire.Decode(data)
			if err != nil {
				break
			}
			if again := wire.CopyForTicket(request); again != nil {
				ticketed[again.Routing().ID] = again
			}
			s.Submit(request)
			r.settle(respond)
		}
		s.Close()
		r.settle(respond)
		return sent
	}
}
