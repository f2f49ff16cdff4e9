package traffic

import (
	"slices"
	"strconv"
	"strings"

	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
	"tideline/internal/sim/ledger"
)

// shipper keeps a stream for each shipment. It is for ever beginning new ones and coming back to old ones, whose rows have left memory, often
// with a condition that is out of date. It also trims, closes, deletes, reads and lists them. The ledger judges what reaches the log.
type shipper struct {
	writer *client
	reader *reader
	names  []string
	ends   map[string]wire.Offset // As far as answers show.
}

func (t *Traffic) startShipper() {
	s := &shipper{writer: t.newClient("shipper", 0), ends: map[string]wire.Offset{}}
	s.reader = t.newReader(t.newClient("shipment-reader", 1))
	s.writer.restart("")
	s.begin()
	repeat(s.writer, 2, s.write)
	repeat(s.reader.client, 6, func(then func()) { chance.Pick(s.reader.random, s.read, s.read, s.askEnd, s.list)(then) })
}

// begin gives every other stream a name that Kafka allows, which makes it a topic.
func (s *shipper) begin() string {
	s.names = append(s.names, ledger.ShipmentPrefix+chance.Pick(s.writer.random, "/", "-")+strconv.Itoa(len(s.names)))
	return s.names[len(s.names)-1]
}

func (s *shipper) write(then func()) {
	c := s.writer
	name := chance.Pick(c.random, s.names...)
	if c.random.OneIn(3) {
		name = s.begin()
	}
	believed := s.ends[name]
	if c.random.OneIn(4) {
		believed = wire.Offset(c.random.Below(int(believed) + 1))
	}
	var request wire.Write
	switch appending := new(wire.AppendRequest); {
	case believed > 0 && c.random.OneIn(4):
		ending := &wire.TopicRequest{Action: chance.Pick(c.random, wire.CloseStream, wire.DeleteStream, wire.DeleteStream, wire.TrimStream), Name: name, Before: believed}
		c.Ledger.Requested(ending)
		request = ending
	case c.random.OneIn(2):
		appending.Batches = []wire.StreamBatch{{Stream: name, Batch: wire.NewBatch(wire.Record{Key: []byte(ledger.ConditionKey), Value: []byte(strconv.Itoa(int(believed)))})}}
		appending.Conditions, request = []wire.Condition{{Stream: name, NextOffset: believed}}, appending
	default:
		appending.Batches = []wire.StreamBatch{{Stream: name, Batch: wire.NewBatch(wire.Record{Key: []byte("at"), Value: []byte(c.now().String())})}}
		request = appending
	}
	before := c.Ledger.Stream(name)
	c.submit(&caller.Call{Request: request, Timeout: c.timeout()}, handlers{done: func(outcome *caller.Outcome) {
		_, isAppend := request.(*wire.AppendRequest)
		switch result, now := outcome.Result, c.Ledger.Stream(name); {
		case outcome.Verdict == caller.Succeeded && isAppend:
			s.ends[name] = result.Offset + 1
		case result.Code == wire.StreamEnded && !now.Closed && now.Vacancies == 0:
			c.wrong("was told that %q has ended, and it is %+v", name, now)
		case result.Code == wire.StreamEnded || result.Code == wire.ConditionFailed:
			s.judgeEnd(c, name, result.Offset, before)
		}
		then()
	}})
}

func (s *shipper) judgeEnd(c *client, name string, end wire.Offset, before ledger.Stream) {
	if now := c.Ledger.Stream(name); end < before.End || end > now.End {
		c.wrong("was told that %q ends at %d, and it went from %d to %d meanwhile", name, end, before.End, now.End)
	}
	s.ends[name] = max(s.ends[name], end)
}

func (s *shipper) read(then func()) {
	r := s.reader
	name := chance.Pick(r.random, s.names...)
	request := &wire.ReadRequest{Streams: []string{name}, SkipRemoved: r.random.OneIn(2), Origin: chance.Pick(r.random, wire.FromOldest, wire.FromIndex, wire.FromOffset)}
	if request.Origin == wire.FromOffset {
		request.From = uint64(r.random.Below(int(s.ends[name]) + 1))
	} else if r.random.OneIn(4) {
		request.Streams, request.Until = nil, wire.Index(1+r.random.Below(min(int(r.end), 400)+1))
	} else if other := chance.Pick(r.random, s.names...); other != name {
		request.Streams = append(request.Streams, other)
	}
	r.read(&caller.Call{Request: request, Timeout: r.timeout()}, 0, func(*caller.Outcome) { then() })
}

func (s *shipper) askEnd(then func()) {
	c := s.reader.client
	name := chance.Pick(c.random, s.names...)
	before, request := c.Ledger.Stream(name), &wire.EndRequest{Streams: []string{name}, Linearizable: true}
	c.submit(&caller.Call{Request: request, Timeout: c.timeout()}, handlers{done: func(outcome *caller.Outcome) {
		if outcome.Verdict == caller.Succeeded {
			s.judgeEnd(c, name, outcome.Reply.(*wire.End).Offsets[0], before)
		}
		then()
	}})
}

// list requires a page to have, in order, every stream in its range that was there throughout, and none that was vacant throughout.
func (s *shipper) list(then func()) {
	c := s.reader.client
	like := chance.Pick(c.random, s.names...)
	request := &wire.CatalogRequest{ListStreams: true, Linearizable: true, Prefix: like[:chance.Between(c.random, len(ledger.ShipmentPrefix), len(like))]}
	if c.random.OneIn(2) {
		request.FromName = chance.Pick(c.random, s.names...)
	}
	isAsked := func(name string) bool { return strings.HasPrefix(name, request.Prefix) && name >= request.FromName }
	before := map[string]ledger.Stream{}
	for _, name := range s.names {
		before[name] = c.Ledger.Stream(name)
	}
	c.submit(&caller.Call{Request: request, Timeout: c.timeout()}, handlers{done: func(outcome *caller.Outcome) {
		defer then()
		if outcome.Verdict != caller.Succeeded {
			return
		}
		page := outcome.Reply.(*wire.Catalog)
		for i, view := range page.Topics {
			if s.judgeEnd(c, view.Name, view.Ends[0], before[view.Name]); !isAsked(view.Name) || i > 0 && page.Topics[i-1].Name >= view.Name {
				c.wrong("listed %+v, and %q is out of place", request, view.Name)
			}
		}
		for _, name := range s.names {
			was, now := before[name], c.Ledger.Stream(name)
			isListed := slices.ContainsFunc(page.Topics, func(view wire.TopicView) bool { return view.Name == name })
			isOwed := isAsked(name) && (page.NextName == "" || name < page.NextName) && was.End > 0 && !was.Vacant && was.Vacancies == now.Vacancies
			if isOwed && !isListed || isListed && was.Vacant && was.End == now.End {
				c.wrong("listed %+v, which has %q: %v. It went from %+v to %+v meanwhile", request, name, isListed, was, now)
			}
		}
	}})
}
