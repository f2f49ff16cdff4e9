package caller

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tideline/internal/check/golden"
	"tideline/internal/core/wire"
)

// TestScripts plays the stories in testdata. A line that starts with ">" is a command, and the indented lines after
// it are what the caller did, with the time in milliseconds. In commands, N is a list of replicas such as 1,2.
// For writes, the client's own order of the replicas is always 1, 2, 3, 4, 5.
//
//	client [id= seeds=N buffer= ...]              starts again, with replica 1 leading
//	up|down|silent|cut N                          changes what replicas do, or breaks their connections
//	view N [term= leader= latency= cluster= ...]  changes what they say
//	news N                                        has them say it unasked
//	pinged N SPAN                                 says how long its latest ping took
//	append|read|handover|status CALL [timeout=]   submits a call; an append with if=STREAM has a condition
//	answer CALL CODE [field=...]                  answers its latest try; "id" is the request that opens a client ID
//	trickle CALL SPAN                             keeps the request or the answer of its latest try on the way, for so long
//	entries|members|consume|cancel CALL ..., wait SPAN, links, room
func TestScripts(t *testing.T) {
	golden.Run(t, func(_ *testing.T, script string) string { return play(script) })
}

type script struct {
	*world
	output  strings.Builder
	calls   map[string]*Call
	tries   map[string]attempt
	options map[string]string
}

type attempt struct {
	link Link
	id   wire.RequestID
}

func play(text string) string {
	var s script
	for line := range strings.Lines(text) {
		if strings.HasPrefix(line, "  ") {
			continue
		}
		s.output.WriteString(line)
		if command, ok := strings.CutPrefix(line, "> "); ok {
			var words []string
			s.options = map[string]string{}
			for _, word := range strings.Fields(command) {
				if key, value, ok := strings.Cut(word, "="); ok {
					s.options[key] = value
				} else {
					words = append(words, word)
				}
			}
			words = append(words, "", "")
			s.run(words[0], words[1], words[2])
			s.settle()
		}
	}
	return s.output.String()
}

func (s *script) say(format string, args ...any) {
	fmt.Fprintf(&s.output, "  %5d %s\n", s.now.Milliseconds(), fmt.Sprintf(format, args...))
}

func (s *script) number(key string, otherwise int) int {
	if value, err := strconv.Atoi(s.options[key]); err == nil {
		return value
	}
	return otherwise
}

func (s *script) span(key string) time.Duration {
	span, _ := time.ParseDuration(s.options[key])
	return span
}

// rankInOrder gives the client the order for writes in which the stories are easiest to read: 1, 2, 3, 4, 5.
func (s *script) rankInOrder() {
	c := s.caller
	byRank := func(a, b wire.NodeID) int { return cmp.Compare(c.writeRank(addrOf(a)), c.writeRank(addrOf(b))) }
	for !slices.IsSortedFunc([]wire.NodeID{1, 2, 3, 4, 5}, byRank) {
		c.salt++
	}
	for _, p := range c.peers {
		p.writeRank = c.writeRank(p.addr)
	}
}

func nodesIn(list string) (nodes []wire.NodeID) {
	for word := range strings.SplitSeq(list, ",") {
		node, _ := strconv.Atoi(word)
		nodes = append(nodes, wire.NodeID(node))
	}
	return nodes
}

func (s *script) run(verb, subject, object string) {
	switch verb {
	case "client":
		s.begin()
	case "up", "down", "silent", "cut", "view", "news":
		for _, node := range nodesIn(subject) {
			s.change(verb, node)
		}
	case "append", "read", "handover", "status":
		s.submit(verb, subject)
	case "answer":
		s.answer(subject, object)
	case "entries":
		s.caller.Received(s.now, s.tries[subject].link, &wire.Entries{
			ID: s.tries[subject].id, From: wire.Index(s.number("from", 0)), Next: wire.Index(s.number("next", 0)),
			Until: wire.Index(s.number("until", -1)), Data: make([]byte, s.number("bytes", 0)),
		})
	case "trickle":
		s.trickle(subject, object)
	case "pinged":
		s.caller.connectedTo(nodesIn(subject)[0]).roundTrip, _ = time.ParseDuration(object)
	case "members":
		status := &wire.Status{ID: s.tries[subject].id, Members: make([]wire.Member, s.number("count", 0))}
		s.caller.Received(s.now, s.tries[subject].link, status)
	case "consume":
		s.caller.Consumed(s.calls[subject], s.number("bytes", 0))
	case "cancel":
		s.caller.Cancel(s.now, s.calls[subject])
	case "wait":
		span, _ := time.ParseDuration(subject)
		s.wait(span)
	case "links":
		s.say("connected to %v, after %d dials and %d pings", s.connected(), s.dials, s.pings)
	case "room":
		s.say("room: %t", s.caller.HasRoom(appendOf("x", s.number("bytes", 0))))
	default:
		panic("no such command: " + verb)
	}
}

// trickle holds up the pings on the link too, and ends early if the caller hangs up.
func (s *script) trickle(name, length string) {
	link := s.tries[name].link
	span, _ := time.ParseDuration(length)
	node := s.links[link]
	s.jammed = link
	for end := s.now + span; s.now < end && s.links[link] != 0; s.settle() {
		s.wait(wire.TrickleTime)
		if _, isRead := s.calls[name].Request.(*wire.ReadRequest); isRead {
			s.caller.Trickling(s.now, link)
		} else {
			s.caller.Received(s.now, link, new(wire.Arriving))
		}
	}
	s.jammed = 0
	if s.links[link] == 0 {
		s.say("hung up on %d", node)
	}
}

func (s *script) begin() {
	config := Config{ClientID: s.options["id"], BufferBytes: s.number("buffer", 0), WindowBytes: s.number("window", 1000)}
	config.FlightBytes = s.number("flight", 0)
	config.OnlySeed, config.Unnumbered = s.number("only-seed", 0) == 1, s.number("unnumbered", 0) == 1
	for _, node := range nodesIn(cmp.Or(s.options["seeds"], "1")) {
		config.Seeds = append(config.Seeds, addrOf(node))
	}
	s.world, s.calls, s.tries = newWorld(config, 1), map[string]*Call{}, map[string]attempt{}
	s.rankInOrder()
	s.sent, s.done = s.showSend, s.showDone
	s.delivered = func(d Delivery) { s.say("%s gets [%d, %d)", d.Call.Tag, d.Entries.From, d.Entries.Next) }
}

func (s *script) change(verb string, node wire.NodeID) {
	replica := s.replicas[node]
	switch view := &replica.view; verb {
	case "view":
		view.Term = wire.Term(s.number("term", int(view.Term)))
		view.Leader = wire.NodeID(s.number("leader", int(view.Leader)))
		view.Behind = s.number("behind", 0) == 1
		view.WriteLatency = cmp.Or(s.span("latency"), view.WriteLatency)
		view.Reading = s.number("reading", 1) == 1
		view.Saving = s.number("saving", 0) == 1
		view.Lossy = s.number("lossy", 0) == 1
		if value, given := s.options["use-proxy"]; given {
			view.UseProxy = value == "1"
		}
		replica.cluster = wire.ClusterID(s.number("cluster", int(replica.cluster)))
	case "news":
		for _, link := range slices.Sorted(maps.Keys(s.links)) {
			if pong := *view; s.links[link] == node {
				s.caller.Received(s.now, link, &pong)
			}
		}
	case "cut":
		s.cut(node)
	default:
		if replica.state = verb; verb == "down" {
			s.cut(node)
		}
	}
}

func (s *script) submit(verb, name string) {
	call := &Call{Tag: name, Node: wire.NodeID(s.number("node", 0)), Request: &wire.HandoverRequest{}}
	call.Timeout, _ = time.ParseDuration(s.options["timeout"])
	switch verb {
	case "append":
		request := appendOf(name, s.number("bytes", 0))
		request.Sequence = wire.Sequence(s.number("seq", 0))
		call.Request = request
		if stream, given := s.options["if"]; given {
			request.Conditions = []wire.Condition{{Stream: stream}}
			s.caller.Chain(call)
		}
	case "status":
		call.Request = &wire.StatusRequest{}
	case "read":
		call.Request = &wire.ReadRequest{
			Streams: []string{name}, From: uint64(s.number("from", 0)), Until: wire.Index(s.number("until", 0)),
			Linearizable: s.number("linearizable", 0) == 1,
		}
	}
	s.calls[name] = call
	s.caller.Submit(s.now, call)
}

func (s *script) answer(name, code string) {
	result := &wire.Result{
		ID: s.tries[name].id, Client: s.options["client"], Sequence: wire.Sequence(s.number("last", 0)),
		Leader: wire.NodeID(s.number("leader", 0)), Repeat: s.number("repeat", 0) == 1,
	}
	result.LeaderTime = s.span("at-leader")
	result.Held = s.number("held", 0) == 1
	result.CommitTime = s.span("committing")
	result.QueueTime = max(result.LeaderTime-result.CommitTime-s.span("replicating"), 0)
	if node, connected := s.links[s.tries[name].link]; connected {
		result.UseProxy = s.replicas[node].view.UseProxy
	}
	result.LeaderAddr = addrOf(result.Leader)
	for result.Code.String() != strings.ReplaceAll(code, "-", " ") {
		if result.Code++; result.Code == wire.OK {
			panic("no such code: " + code)
		}
	}
	s.caller.Received(s.now, s.tries[name].link, result)
}

func (s *script) showSend(send Send) {
	var name, text string
	var id wire.RequestID
	switch message := send.Message.(type) {
	case *wire.AppendRequest:
		name = message.Batches[0].Stream
		text = fmt.Sprintf("%s as %s/%d", name, message.Client, message.Sequence)
		if message.Keep != wire.MinKeep {
			text += fmt.Sprint(", keep ", message.Keep)
		}
	case *wire.ClientRequest:
		name, text = "id", []string{"open an ID", "retire ", "last sequence of "}[message.Action]+message.Client
	case *wire.HandoverRequest:
		name, text = "handover", "handover"
	case *wire.ReadRequest:
		name, id = message.Streams[0], message.ID
		text = fmt.Sprintf("%s from %d until %d, credit %d", name, message.From, int64(message.Until), message.Credit)
		if message.Linearizable {
			text += ", linearizable"
		}
	case *wire.StatusRequest:
		name, text, id = "status", "status", message.ID
	case *wire.Credit:
		text = fmt.Sprint("credit ", message.Bytes)
	case *wire.Cancel:
		text = "cancel"
	}
	if write, ok := send.Message.(wire.Write); ok {
		id = write.Routing().ID
	}
	s.tries["earlier-"+name], s.tries[name] = s.tries[name], attempt{send.Link, id}
	s.say("to %d: %s", s.links[send.Link], text)
}

func (s *script) showDone(call *Call) {
	outcome := call.Outcome
	text := []string{"pending", "SUCCEEDED", "REFUSED", "UNKNOWN"}[outcome.Verdict] +
		[]string{"", ", timed out", ", cancelled", ", shut down", ", stranded", ", stopped"}[outcome.Cause]
	if outcome.Verdict != Succeeded {
		text += fmt.Sprintf(" (%v)", outcome.Result.Code)
	}
	s.say("%s is %s", call.Tag, text)
}
