package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"testing"

	"pgregory.net/rapid"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/wire"
)

// pipeline is a leader reduced to its planner: it seals frames, and applies them some time later or never.
type pipeline struct {
	t        *rapid.T
	state    *State
	planner  *Planner
	term     wire.Term
	last     wire.LogID
	entries  wire.Index
	inFlight []sealed
	frames   []wire.Frame // Applied.

	saved map[attempt]wire.Result // What the first try of each applied append was told.
}

type attempt struct {
	client   string
	sequence wire.Sequence
}

type sealed struct {
	frame    wire.Frame
	commands []wire.Command
	results  map[attempt]wire.Result
}

// elect loses the frames in flight, as a new leader may.
func (p *pipeline) elect() {
	p.term++
	p.inFlight, p.last, p.entries = nil, p.state.LogID, p.state.Entries()
	limits := PlanLimits{IndexFanout: 2, LoosePointers: 3, IssuedClients: 2, ClientIdleMillis: 50}
	p.planner = NewPlanner(p.state, p.term, limits, new(notice.Board))
}

var (
	anyClient = rapid.SampledFrom([]string{"a", "a", "b", "~1", "~2", "~3"})
	anyStream = rapid.SampledFrom([]string{"x", "y", "z"})
)

func (p *pipeline) drawAppend() *wire.AppendRequest {
	request := &wire.AppendRequest{Append: wire.Append{Client: anyClient.Draw(p.t, "client")}}
	step := rapid.SampledFrom([]int{1, 1, 1, 1, 0, -1, 2}).Draw(p.t, "step")
	request.Sequence = wire.Sequence(max(1, int(p.planner.clients.Find(request.Client).Last)+step))
	for _, stream := range rapid.SliceOfN(anyStream, 1, 3).Draw(p.t, "streams") {
		records := make([]wire.Record, rapid.IntRange(1, 3).Draw(p.t, "records"))
		request.Batches = append(request.Batches, wire.StreamBatch{Stream: stream, Batch: wire.NewBatch(records...)})
	}
	return request
}

func (p *pipeline) seal() {
	now := int64(len(p.frames))
	next, entries := sealed{results: map[attempt]wire.Result{}}, 0
	next.commands = append(p.planner.shelf.Expiries(1000), p.planner.blocks.Due(1000)...)
	for range rapid.IntRange(0, 4).Draw(p.t, "writes") {
		var decision Decision
		if action := wire.ClientAction(rapid.IntRange(0, 20).Draw(p.t, "action")); action >= 18 {
			decision = p.planner.Decide(&wire.ClientRequest{Action: action - 18, Client: anyClient.Draw(p.t, "client")}, 0, true)
		} else {
			request := p.drawAppend()
			if decision = p.planner.Append(request, true); decision.Command != nil {
				next.results[attempt{request.Client, request.Sequence}] = decision.Result
			}
		}
		if decision.Command != nil {
			next.commands, entries = append(next.commands, decision.Command), entries+decision.Entries
		}
	}
	next.frame = wire.SealFrame(wire.FrameHeader{Term: p.term, After: p.last, FirstIndex: p.entries, Entries: entries, Time: now},
		next.commands)
	p.inFlight, p.last, p.entries = append(p.inFlight, next), next.frame.LogID(), next.frame.EndIndex()
}

func (p *pipeline) commit() {
	if len(p.inFlight) == 0 {
		return
	}
	done := p.inFlight[0]
	p.inFlight, p.frames = p.inFlight[1:], append(p.frames, done.frame)
	p.state.Apply(done.frame, func(string) {})
	for _, command := range done.commands {
		p.planner.Settle(command)
	}
	before := len(p.saved)
	if maps.Copy(p.saved, done.results); len(p.saved) != before+len(done.results) {
		p.t.Fatal("an append was saved twice")
	}
}

// checkRecall requires a retry to be told what the original was, for as long as its result must be remembered.
func (p *pipeline) checkRecall(s *State) {
	for a, want := range p.saved {
		got, c := s.Clients.Recall(a.client, a.sequence), s.Clients.Rows.Get(a.client)
		remembered := c != nil && !c.Retired && c.Last-a.sequence < wire.MinKeep
		if remembered != (got.Code == wire.OK) || remembered && (got.Index != want.Index || got.Offset != want.Offset) {
			p.t.Fatalf("%v is recalled as %+v, and was saved as %+v", a, got, want)
		}
	}
}

// Apply asserts that offsets are dense, that sequence numbers come once each and that index blocks are right, so this
// shows that a planner never proposes what a replica could not apply, from the start or from any snapshot.
func TestPlansApplyAndSurviveASnapshot(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := &pipeline{t: t, state: New(wire.Membership{}), saved: map[attempt]wire.Result{}}
		p.state.LimitCaches(rapid.IntRange(0, 3).Draw(t, "cached rows"))
		p.elect()
		snapshot, covered := p.state.Freeze(), 0
		encoded := snapshot.Encode()
		for range 100 {
			switch step := rapid.IntRange(0, 20).Draw(t, "step"); {
			case step == 20:
				p.elect()
			case step == 19:
				snapshot, covered = p.state.Freeze(), len(p.frames)
				encoded = snapshot.Encode()
			case step%2 == 0:
				p.seal()
			default:
				p.commit()
			}
		}
		for len(p.inFlight) > 0 {
			p.commit()
		}
		if p.planner.offsets.Newcomers.Len() != 0 || p.planner.clients.HasUnsettled() {
			t.Fatal("with nothing in flight the planner still holds names")
		}
		joined, err := Decode(encoded)
		if err != nil || !bytes.Equal(snapshot.Encode(), encoded) {
			t.Fatalf("the snapshot changed, or does not decode: %v", err)
		}
		for _, frame := range p.frames[covered:] {
			joined.Apply(frame, func(string) {})
		}
		p.checkRecall(p.state)
		p.checkRecall(joined)
		for _, stream := range []string{"", "x", "y", "z"} {
			if got, want := joined.Stream(stream), p.state.Stream(stream); !bytes.Equal(wire.Marshal(nil, &got), wire.Marshal(nil, &want)) {
				t.Fatalf("stream %q is %+v after a snapshot, and else %+v", stream, got, want)
			}
		}
		if joined.Streams.SurplusPointers != p.state.Streams.SurplusPointers || joined.accounts.Total != p.state.accounts.Total {
			t.Fatal("the derived counts differ after a snapshot")
		}
		if running := joined.accounts.Total; len(p.planner.budget.Queue) > 0 || running != recounted(joined) {
			t.Fatalf("the accounts say %v, the rows %v, and %v is reserved", running, recounted(joined), p.planner.budget.Total)
		}
	})
}

// recounted is what a state's rows add up to.
func recounted(s *State) (total quota.Usage) {
	for slot := range s.Streams.Young.Slots() {
		total.Add(quota.StreamCharge(s.Streams.Young.At(slot).Name))
	}
	for slot := range s.Clients.Rows.Slots() {
		if c := s.Clients.Rows.At(slot); c.Name != "" {
			total.Add(c.Value.Charge(c.Name))
		}
	}
	return total
}

func smallState() []byte {
	s := New(wire.Membership{Members: []wire.Member{{ID: 1}}})
	s.Apply(wire.SealFrame(wire.FrameHeader{Term: 1, Entries: 1}, []wire.Command{
		&wire.OpenClient{},
		&wire.Append{Client: "a", Sequence: 1, Batches: []wire.StreamBatch{{Stream: "x", Batch: wire.NewBatch(wire.Record{})}}},
	}), func(string) {})
	return s.Freeze().Encode()
}

func TestDecodeNoticesAnyFlippedBit(t *testing.T) {
	for bit := range 8 * len(smallState()) {
		data := smallState()
		data[bit/8] ^= 1 << (bit % 8)
		if _, err := Decode(data); !errors.Is(err, wire.ErrMalformed) {
			t.Fatalf("bit %d: %v", bit, err)
		}
	}
}

// The checksum is made right, so that the fuzzer gets past it.
func FuzzDecode(f *testing.F) {
	f.Add(smallState()[4:])
	f.Fuzz(func(t *testing.T, body []byte) {
		s, err := Decode(append(binary.LittleEndian.AppendUint32(nil, wire.Checksum(body)), body...))
		if err != nil {
			return
		}
		encoded := s.Freeze().Encode()
		if again, err := Decode(encoded); err != nil || !bytes.Equal(again.Freeze().Encode(), encoded) {
			t.Errorf("the state does not survive a second trip: %v", err)
		}
	})
}
