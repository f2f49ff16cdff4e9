package frameref

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

const (
	repairDelay   = 5 * time.Millisecond
	repairTimeout = 300 * time.Millisecond

	leaderID, followerID wire.NodeID      = 1, 2
	incarnation          wire.Incarnation = 7
)

// pair is a leader's sender and a follower's receiver. All that passes between them is encoded.
type pair struct {
	now      time.Duration
	sender   *Sender
	receiver *Receiver
	last     wire.LogID
	requests []*wire.RepairRequest
	taken    []wire.Frame // By the follower's Raft.
}

func newPair(cacheBytes int) *pair {
	p := &pair{sender: NewSender(1 << 20)}
	config := Config{
		CacheBytes: cacheBytes, QueueBytes: 64 << 10, RepairBytes: 16 << 10,
		RepairDelay: repairDelay, CommittedRepairDelay: repairDelay, RepairTimeout: repairTimeout,
	}
	p.receiver = NewReceiver(config, NewSender(1<<20), p, new(notice.Board))
	p.send(p.seal(bundleOf("the follower's first frame goes whole")))
	p.taken = nil
	return p
}

func (p *pair) SendTo(_ wire.NodeID, _ wire.Incarnation, body wire.Body) {
	p.requests = append(p.requests, body.(*wire.RepairRequest))
}

func appendOf(records ...wire.Record) *wire.AppendRequest {
	return &wire.AppendRequest{Append: wire.Append{Batches: []wire.StreamBatch{{Stream: "s", Batch: wire.NewBatch(records...)}}}}
}

// bundleOf has one append of about 1 KB.
func bundleOf(word string) wire.Bundle {
	record := wire.Record{Value: bytes.Repeat([]byte(word), 1000/len(word))}
	return wire.Bundle{}.AddOne(appendOf(record))
}

// seal does what a leader does with some bundles that a relay has sent it.
func (p *pair) seal(bundles ...wire.Bundle) wire.Frame {
	var commands []wire.Command
	for _, bundle := range bundles {
		opened := (&wire.Forward{Copied: true, Bundle: slices.Clone(bundle)}).Open(wire.FirstRelay)
		saved := &opened.Parts[0].Write(0).(*wire.AppendRequest).Append
		saved.Batches[0].Batch.Place(wire.Offset(p.last.End), 1)
		commands = append(commands, saved)
	}
	frame := wire.SealFrame(wire.FrameHeader{Term: 1, After: p.last}, commands)
	p.last = frame.LogID()
	p.sender.Remember(Frame(frame, commands))
	return frame
}

func (p *pair) store(bundle wire.Bundle) { p.receiver.Store(bundle.ID(), bundle) }

func carry(body wire.Body) *wire.Envelope {
	message, err := wire.Decode(wire.Encode(nil, &wire.Envelope{From: leaderID, FromIncarnation: incarnation, Term: 1, Body: body}))
	if err != nil {
		panic(err)
	}
	return message.(*wire.Envelope)
}

func (p *pair) compress(frame wire.Frame) *wire.Envelope {
	envelope := &wire.Envelope{To: followerID, ToIncarnation: incarnation, Body: &wire.Replicate{After: frame.After(), Frames: []wire.Frame{frame}}}
	p.sender.Compress(envelope)
	return carry(envelope.Body)
}

// send returns how many bytes the frame took.
func (p *pair) send(frame wire.Frame) int {
	envelope := p.compress(frame)
	size := len(wire.Encode(nil, envelope))
	p.receive(envelope)
	return size
}

func (p *pair) receive(envelope *wire.Envelope) {
	message := envelope.Body.(*wire.Replicate)
	if !p.receiver.Hold(p.now, envelope, message) {
		p.taken = append(p.taken, message.Frames...)
	}
	p.wait(0)
}

func (p *pair) wait(span time.Duration) {
	p.now += span
	for envelope := p.receiver.Next(); envelope != nil; envelope = p.receiver.Next() {
		p.taken = append(p.taken, envelope.Body.(*wire.Replicate).Frames...)
	}
	p.receiver.RequestRepairs(p.now)
}

// repair answers the requests so far, and returns how many bytes that took.
func (p *pair) repair() (size int) {
	for _, request := range p.requests {
		if repair := p.sender.Repair(followerID, incarnation, request); repair != nil {
			size += repair.Frame.Size()
			envelope := carry(repair)
			p.receiver.Repaired(0, envelope, envelope.Body.(*wire.Repair))
		}
	}
	p.requests = nil
	p.wait(0)
	return size
}

func (p *pair) expect(t *testing.T, frames ...wire.Frame) {
	t.Helper()
	if !slices.EqualFunc(p.taken, frames, slices.Equal) {
		t.Fatalf("the follower took %d frames, which are not the %d expected", len(p.taken), len(frames))
	}
}

func TestAFrameIsSentWithoutItsPayload(t *testing.T) {
	p, a, b := newPair(1<<20), bundleOf("a"), bundleOf("b")
	p.store(a)
	p.store(b)
	frame := p.seal(a, b, a)
	if size := p.send(frame); size > len(frame)/8 {
		t.Errorf("a frame of %d bytes took %d", len(frame), size)
	}
	p.expect(t, frame)
}

func TestFramesWaitInOrderForALateCopy(t *testing.T) {
	p, late, prompt := newPair(1<<20), bundleOf("late"), bundleOf("prompt")
	p.store(prompt)
	first, second := p.seal(late), p.seal(prompt)
	p.send(first)
	p.send(second)
	p.send(second) // This one goes whole.
	p.wait(repairDelay - 1)
	p.expect(t)
	p.store(late)
	p.wait(time.Second)
	p.expect(t, first, second, second)
	if len(p.requests) > 0 {
		t.Error("it asked for a repair")
	}
}

func TestARepairBringsOnlyWhatIsMissing(t *testing.T) {
	p, held := newPair(1<<20), bundleOf("held")
	p.store(held)
	first, second := p.seal(held, bundleOf("lost"), held, held), p.seal(bundleOf("also lost"))
	p.send(first)
	p.send(second)
	p.wait(repairDelay)
	if size := p.repair(); size > 3000 {
		t.Errorf("two missing bundles of 1 KB took %d bytes", size)
	}
	p.expect(t, first, second)
}

func TestADuplicateThatCannotBeRepairedHoldsNothingUp(t *testing.T) {
	p, held := newPair(1<<20), bundleOf("held")
	p.store(held)
	first, second := p.seal(bundleOf("lost")), p.seal(held)
	envelope := p.compress(first)
	duplicate := carry(envelope.Body)
	p.receive(envelope)
	p.receive(duplicate)
	p.send(second)
	p.wait(repairDelay)
	p.repair()
	p.expect(t, first, second)
}

func TestAFrameWhoseRepairIsLostIsDroppedAndSentWhole(t *testing.T) {
	p := newPair(1 << 20)
	frame := p.seal(bundleOf("lost"))
	p.send(frame)
	p.wait(repairDelay)
	p.wait(repairTimeout)
	p.expect(t)
	p.send(frame)
	p.expect(t, frame)
}

func TestABadReferenceDoesNotLengthenTheWaitForARepair(t *testing.T) {
	p := newPair(1 << 20)
	frame := p.seal(bundleOf("lost"))
	envelope := p.compress(frame)
	envelope.Body.(*wire.Replicate).Compact[0].References[0].Length = 1 << 31
	p.receive(envelope)
	p.wait(repairDelay)
	p.wait(repairTimeout)
	p.send(frame)
	p.expect(t, frame)
}

func TestACopyWithTheSameChecksumsIsNotBelieved(t *testing.T) {
	p, honest := newPair(1<<20), bundleOf("honest")
	forged := slices.Clone(honest)
	for i, pattern := range []byte{0xf1, 0x76, 0xec, 0x05, 0x01} { // CRC-32C's polynomial.
		forged[len(forged)/2+i] ^= pattern
	}
	if wire.Checksum(forged) != wire.Checksum(honest) {
		t.Fatal("the forgery does not collide")
	}
	p.store(forged)
	frame := p.seal(honest)
	p.send(frame)
	p.wait(repairDelay)
	p.repair()
	p.expect(t, frame)
}

// The leader corrects this batch, so it must not refer to the copies, which are uncorrected.
func TestABatchThatTheLeaderCorrectsIsNotTakenFromACopy(t *testing.T) {
	const checksumAt, attributesAt, maxTimeAt = 17, 21, 35 // In Kafka's record batch.
	request := appendOf(wire.Record{Time: 1000, Value: []byte("value")})
	request.ToTopic = true
	request.Check() // As a relay would that lied, it then changes the batch.
	batch := request.Batches[0].Batch
	binary.BigEndian.PutUint64(batch[maxTimeAt:], 5)
	binary.BigEndian.PutUint32(batch[checksumAt:], wire.Checksum(batch[attributesAt:]))
	uncorrected := wire.Bundle{}.AddOne(request)

	p := newPair(1 << 20)
	p.store(uncorrected)
	frame := p.seal(uncorrected)
	p.send(frame)
	p.wait(repairDelay)
	if p.repair() == 0 {
		t.Error("the follower needed no repair")
	}
	p.expect(t, frame)
}

func TestEachNodeGetsOneRepairOfEachFrameThatItWasSent(t *testing.T) {
	p, lost := newPair(1<<20), bundleOf("lost")
	sent, unsent := p.seal(lost), p.seal(lost)
	p.send(sent)
	asks := func(node wire.NodeID, run wire.Incarnation, frame wire.Frame) bool {
		return p.sender.Repair(node, run, &wire.RepairRequest{Frame: frame.LogID(), Missing: []wire.BundleID{lost.ID()}}) != nil
	}
	got := []bool{
		asks(wire.FirstRelay, incarnation, sent), asks(followerID, incarnation+1, sent), asks(followerID, incarnation, unsent),
		asks(followerID, incarnation, sent), asks(followerID, incarnation, sent),
	}
	if want := []bool{false, false, false, true, false}; !slices.Equal(got, want) {
		t.Errorf("the requests were granted as %v, not %v", got, want)
	}
}

func TestANodeThatIsCatchingUpDoesNotWaitForOldBundles(t *testing.T) {
	p := newPair(1)
	frames := []wire.Frame{p.seal(bundleOf("a")), p.seal(bundleOf("b")), p.seal(bundleOf("c")), p.seal(bundleOf("d"))}
	waits := 0
	for _, frame := range frames {
		envelope := p.compress(frame)
		envelope.Body.(*wire.Replicate).Commit = p.last.End
		taken := len(p.taken)
		p.receive(envelope)
		if len(p.requests) == 0 && len(p.taken) == taken {
			waits++
			p.wait(repairDelay)
		}
		p.repair()
	}
	if len(p.taken) != len(frames) || waits > 2 {
		t.Errorf("it took %d of %d frames, and waited for the bundles of %d", len(p.taken), len(frames), waits)
	}
}

func TestANodeThatGetsNoRepairsIsSoonSentWholeFrames(t *testing.T) {
	p := newPair(1)
	timeouts := 0
	for i := range 200 {
		frame := p.seal(bundleOf(strconv.Itoa(i)))
		p.send(frame)
		if len(p.taken) == i {
			timeouts++
			p.wait(repairDelay)
			p.wait(repairTimeout)
			p.send(frame)
		}
	}
	if len(p.taken) != 200 || timeouts > 6 {
		t.Errorf("it took %d of 200 frames, after %d timeouts", len(p.taken), timeouts)
	}
}

func TestATinyCacheCostsOnlyRepairs(t *testing.T) {
	p, a, b := newPair(1), bundleOf("a"), bundleOf("b")
	p.store(a)
	p.store(b)
	frame := p.seal(a, b)
	p.send(frame)
	p.wait(repairDelay)
	p.repair()
	p.expect(t, frame)
}

func TestABundleThatIsEvictedDuringARepairIsStillThere(t *testing.T) {
	p, held := newPair(1), bundleOf("held")
	p.store(held)
	frame := p.seal(held, bundleOf("lost"))
	p.send(frame)
	p.wait(repairDelay)
	p.store(bundleOf("newer"))
	p.repair()
	p.expect(t, frame)
}

func TestAFalseLengthDoesNotPutOffTheTimeout(t *testing.T) {
	p := newPair(1 << 20)
	frame := p.seal(bundleOf("lost"))
	envelope := p.compress(frame)
	message := envelope.Body.(*wire.Replicate)
	message.Compact[0].References[0].Length = 1 << 31
	p.receiver.Hold(p.now, envelope, message)
	p.wait(repairDelay)
	p.wait(repairTimeout)
	p.send(frame)
	p.expect(t, frame)
}

func TestAllThatAReceiverHoldsOrAsksForIsBounded(t *testing.T) {
	p := newPair(16 << 10)
	for i := range 1000 {
		p.store(wire.Bundle{byte(i), byte(i >> 8)})
		p.send(p.seal(bundleOf("lost")))
	}
	p.wait(repairDelay)
	r := p.receiver
	if len(r.bundles.values) > 64 || len(r.queue) > 64 || len(p.requests) > 17 {
		t.Errorf("it holds %d bundles and %d messages, and asked for %d repairs", len(r.bundles.values), len(r.queue), len(p.requests))
	}
}

func TestAMessageThatWouldExpandWithoutBoundIsDropped(t *testing.T) {
	p, bundle := newPair(1<<20), bundleOf("a")
	p.store(bundle)
	envelope := p.compress(p.seal(bundle))
	message := envelope.Body.(*wire.Replicate)
	message.Compact = slices.Repeat(message.Compact, 2*wire.MaxMessageBytes/len(bundle))
	p.receive(envelope)
	p.expect(t)
}

// FuzzCompactFrame changes a compact frame in any way. It must then expand to the leader's frame, or to none.
func FuzzCompactFrame(f *testing.F) {
	a, b := bundleOf("a"), bundleOf("b")
	p := newPair(1 << 20)
	frame := p.seal(a, b, a)
	f.Add(wire.Marshal(nil, &p.compress(frame).Body.(*wire.Replicate).Compact[0]))
	f.Fuzz(func(t *testing.T, data []byte) {
		var compact wire.CompactFrame
		if wire.Unmarshal(data, &compact) != nil {
			return
		}
		p := newPair(1 << 20)
		p.store(a)
		p.store(b)
		p.receive(carry(&wire.Replicate{Compact: []wire.CompactFrame{compact}}))
		p.wait(repairDelay)
		p.wait(repairTimeout)
		if len(p.taken) > 0 {
			p.expect(t, frame)
		}
		if len(p.receiver.queue) > 0 {
			t.Error("the message is still waiting")
		}
	})
}

// FuzzBundle opens whatever a relay sends. The copies must rebuild any frame that is sealed from what passes the checks.
func FuzzBundle(f *testing.F) {
	f.Add([]byte(bundleOf("a").AddOne(&wire.ClientRequest{}).AddOne(appendOf(wire.Record{Key: []byte("key")}, wire.Record{}))))
	f.Fuzz(func(t *testing.T, data []byte) {
		forward := &wire.Forward{Copied: true, Bundle: slices.Clone(data)}
		opened := forward.Open(wire.FirstRelay)
		copied := slices.Clone(forward.Bundle)
		var commands []wire.Command
		for _, writes := range opened.Parts {
			for i := range writes.Len() {
				if request, isAppend := writes.Write(i).(*wire.AppendRequest); isAppend {
					commands = append(commands, &request.Append)
					for _, part := range request.Batches {
						part.Batch.Place(99, 99)
					}
				}
			}
		}
		if len(commands) == 0 {
			return
		}
		frame := wire.SealFrame(wire.FrameHeader{Term: 1}, commands)
		rebuilt, err := Frame(frame, commands).Expand([]wire.Bundle{copied})
		if err != nil || !bytes.Equal(rebuilt, frame) || copied.ID() != opened.ID {
			t.Errorf("the frame was not rebuilt from the bundle that it names: %v", err)
		}
	})
}

// A relay that changes its source has the bundles already. To send it whole frames would double its traffic while it is behind.
func TestARelayThatWasOnlyVisitingIsSentCompactFrames(t *testing.T) {
	p := newPair(1 << 20)
	p.sender = NewSender(1 << 20)
	p.sender.Compress(&wire.Envelope{To: followerID, ToIncarnation: incarnation, Body: new(wire.Beacon)})
	bundle := bundleOf("copied")
	p.store(bundle)
	frame := p.seal(bundle)
	if size := p.send(frame); size > len(bundle)/2 {
		t.Errorf("the frame took %d bytes", size)
	}
	p.expect(t, frame)
}

func TestTheCacheIsFullOnlyWhileFramesLagBehindTheirBundles(t *testing.T) {
	const cacheBytes = 100 << 10
	p := newPair(cacheBytes)
	var bundles []wire.Bundle
	for i := range 70 {
		bundles = append(bundles, bundleOf(fmt.Sprint("bundle", i)))
		p.store(bundles[i])
	}
	var frames []wire.Frame
	for _, bundle := range bundles {
		frames = append(frames, p.seal(bundle))
		p.send(frames[len(frames)-1])
	}
	p.expect(t, frames...)
	if held := p.receiver.bundles.bytes; held > cacheBytes/3 {
		t.Errorf("it still holds %d bytes", held)
	}
}

func TestJoinedOrdersAreRebuiltFromTheirBundlesOrRepaired(t *testing.T) {
	a, b, local := bundleOf("a"), bundleOf("b"), bundleOf("local")
	var commands []wire.Command
	for i, bundle := range []wire.Bundle{a, local, b, a} {
		opened := (&wire.Forward{Copied: i != 1, Bundle: slices.Clone(bundle)}).Open(wire.FirstRelay)
		commands = append(commands, new(opened.Parts[0].Order(0, 1, []wire.Offset{wire.Offset(1000 + i)})))
	}
	commands = slices.Insert(commands, 3, wire.Command(&wire.OpenClient{}))
	frame := wire.SealFrame(wire.FrameHeader{Term: 7}, commands)
	compact := Frame(frame, commands)
	if rebuilt, err := compact.Expand([]wire.Bundle{a, b}); err != nil || !bytes.Equal(rebuilt, frame) || compact.Size() > len(frame)/2 {
		t.Errorf("%d bytes of %d were sent, and the frame was not rebuilt: %v", compact.Size(), len(frame), err)
	}
	if rebuilt, err := inline(compact, []wire.BundleID{a.ID()}).Expand([]wire.Bundle{b}); err != nil || !bytes.Equal(rebuilt, frame) {
		t.Errorf("the frame was not rebuilt from its repair: %v", err)
	}
}
