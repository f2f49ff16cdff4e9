package outlook

import (
	"testing"
	"time"

	"tideline/internal/core/wire"
)

const megabyte, gigabyte, file = 1e6, 1e9, 64 * megabyte

// history is a disk that is measured once a second, and whose log takes its room in whole files.
type history struct {
	Outlook
	now                time.Duration
	size, log, foreign int64
	isBounded          bool
}

// run lets the log and other files grow by so much each second.
func (h *history) run(length time.Duration, logRate, foreignRate int64) wire.DiskRoom {
	for end := h.now + length; h.now < end; h.now += time.Second {
		h.log, h.foreign = h.log+logRate, h.foreign+foreignRate
		files := h.log / file * file
		h.Observe(h.now, Disk{FreeBytes: h.size - files - h.foreign, LogBytes: files, FileBytes: file, IsBounded: h.isBounded})
	}
	return h.Room()
}

func expect(t *testing.T, room wire.DiskRoom, isLow bool, least, most time.Duration) {
	t.Helper()
	if lasts := time.Duration(room.LastsSeconds) * time.Second; room.IsLow != isLow || lasts < least || lasts > most {
		t.Errorf("got %+v, want low to be %v, and the room to last %v to %v", room, isLow, least, most)
	}
}

func TestASteadyLoadIsWarnedOfAnHourAhead(t *testing.T) {
	h := history{size: 1890 * gigabyte} // Three hours.
	expect(t, h.run(time.Hour, 175*megabyte, 0), false, 100*time.Minute, 2*time.Hour)
	expect(t, h.run(61*time.Minute, 175*megabyte, 0), true, 50*time.Minute, time.Hour)
}

func TestAFloodAfterALongRestIsSeenAtOnceAndThenFades(t *testing.T) {
	h := history{size: 100 * gigabyte}
	expect(t, h.run(2*time.Hour, 0, 0), false, 0, 0)
	expect(t, h.run(20*time.Second, 100*megabyte, 0), true, 12*time.Minute, 20*time.Minute)
	expect(t, h.run(2*time.Minute, 0, 0), false, time.Hour, 3*time.Hour)
	expect(t, h.run(time.Hour, 0, 0), false, 0, 0)
}

func TestEachNewFileOfASlowLogIsNoFlood(t *testing.T) {
	h := history{size: 10 * gigabyte}
	for range 3600 {
		if room := h.run(time.Second, megabyte/10, 0); room.IsLow {
			t.Fatalf("after %v: %+v", h.now, room)
		}
	}
}

func TestOnlyOtherFilesFillADiskWhoseLogIsBounded(t *testing.T) {
	h := history{size: 100 * gigabyte, isBounded: true}
	expect(t, h.run(5*time.Minute, 175*megabyte, 0), false, 0, 0)
	expect(t, h.run(time.Minute, 0, 100*megabyte), true, 6*time.Minute, 8*time.Minute)
}

func TestTheLastFewFilesAreLowAtAnyPace(t *testing.T) {
	h := history{size: 3 * file}
	expect(t, h.run(time.Minute, 0, 0), true, 0, 0)
}

// settle has the log take room once, at a gigabyte a second. Each measurement of the free room is a second old.
// It returns the first room that is low, or else the last.
func settle(size int64, at func(taken int64) Disk) wire.DiskRoom {
	const length = 20
	var o Outlook
	for second := range int64(600) {
		disk := at(min(max(second-30, 0), length) * gigabyte)
		disk.FreeBytes, disk.FileBytes = size-min(max(second-31, 0), length)*gigabyte, file
		if o.Observe(time.Duration(second)*time.Second, disk); o.Room().IsLow {
			return o.Room()
		}
	}
	return o.Room()
}

func TestPrewarmingIsNoFlood(t *testing.T) {
	expect(t, settle(30*gigabyte, func(taken int64) Disk { return Disk{AheadBytes: taken} }), false, 0, 0)
}

func TestAFillIsAFloodOnlyIfItDoesNotFit(t *testing.T) {
	filling := func(log int64) func(int64) Disk {
		return func(taken int64) Disk {
			if taken == 0 {
				return Disk{}
			}
			return Disk{LogBytes: log, MissingBytes: log - taken}
		}
	}
	expect(t, settle(30*gigabyte, filling(20*gigabyte)), false, 0, 0)
	expect(t, settle(30*gigabyte, filling(40*gigabyte)), true, time.Second, 5*time.Minute)
}

func TestALogThatPrewarmsAsItGrowsIsStillWarnedOf(t *testing.T) {
	var o Outlook
	for second := range int64(600) {
		log := second * 10 * megabyte / file * file
		o.Observe(time.Duration(second)*time.Second, Disk{FreeBytes: 12*gigabyte - log, LogBytes: log, FileBytes: file, AheadBytes: 64 * file})
	}
	expect(t, o.Room(), true, 5*time.Minute, 11*time.Minute)
}
