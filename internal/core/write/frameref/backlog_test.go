package frameref

import (
	"fmt"
	"testing"

	"tideline/internal/core/wire"
)

func TestABacklogWhoseBundlesWereMissedIsSentWhole(t *testing.T) {
	p := newPair(1 << 20)
	var frames []wire.Frame
	for i := range 20 {
		frames = append(frames, p.seal(bundleOf(fmt.Sprint(i))))
	}
	repairs := 0
	for _, frame := range frames {
		p.send(frame)
		p.wait(repairTimeout / 2)
		repairs += len(p.requests)
		p.repair()
	}
	p.expect(t, frames...)
	if repairs > 3 {
		t.Errorf("%d of %d frames were repaired one by one", repairs, len(frames))
	}
	if next := p.seal(bundleOf("level")); p.send(next) > len(next)/2 {
		t.Error("frames still go whole once the follower is level")
	}
}

// Frames keep coming for three timeouts after a repair was asked for.
func TestARepairIsAwaitedOnlyBehindFramesThatWereSentBeforeIt(t *testing.T) {
	for _, sentBefore := range []bool{true, false} {
		p := newPair(1 << 20)
		p.wait(repairDelay)
		echo := p.now
		frames := []wire.Frame{p.seal(bundleOf("missed"))}
		p.send(frames[0])
		p.wait(repairDelay)
		for i := range 6 {
			p.wait(repairTimeout / 2)
			if !sentBefore {
				echo = p.now
			}
			bundle := bundleOf(fmt.Sprint(i))
			p.store(bundle)
			frames = append(frames, p.seal(bundle))
			envelope := p.compress(frames[i+1])
			envelope.Echo = uint64(echo)
			p.receive(envelope)
		}
		p.repair()
		if kept := len(p.taken) == len(frames); kept != sentBefore {
			t.Errorf("behind frames that were sent before the request (%t), it took %d of %d", sentBefore, len(p.taken), len(frames))
		}
	}
}

// The follower is level, so no backlog goes whole. It would wait for a repair of every frame, for as long as the load lasts.
func TestSmallFramesThatKeepNeedingRepairsGoWhole(t *testing.T) {
	p := newPair(1 << 20)
	repairs := 0
	for i := range 200 {
		p.send(p.seal(bundleOf(fmt.Sprint(i))))
		p.wait(repairTimeout / 2)
		repairs += len(p.requests)
		p.repair()
	}
	if len(p.taken) != 200 || repairs > 50 {
		t.Errorf("it took %d of 200 frames, and %d were repaired", len(p.taken), repairs)
	}
}

func TestANodeWhoseRepairsAreLostWaitsForOnlyThree(t *testing.T) {
	p := newPair(1)
	timeouts := 0
	for i := range 200 {
		frame := p.seal(bundleOf(fmt.Sprint(i)))
		if p.send(frame); len(p.taken) > i {
			continue
		}
		p.wait(repairTimeout / 2)
		for _, request := range p.requests {
			p.sender.Repair(followerID, incarnation, request)
		}
		p.requests = nil
		p.wait(2 * repairTimeout)
		p.send(frame)
		timeouts++
	}
	if len(p.taken) != 200 || timeouts > 3 {
		t.Errorf("it took %d of 200 frames, after %d timeouts", len(p.taken), timeouts)
	}
}
