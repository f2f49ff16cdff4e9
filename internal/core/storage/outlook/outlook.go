// Package outlook says how long a disk's free room will last, from how it has lately fallen.
// See journal/bugs/operating/page-1-healthy-until-full.md.
package outlook

import (
	"slices"
	"time"

	"tideline/internal/core/wire"
)

const (
	sampleEvery = 10 * time.Second
	// lookBack is how long a fall is remembered, and notice how long before the end an operator is warned.
	lookBack, notice = time.Hour, time.Hour
	// The log takes and frees its room a file at a time, so a fall of noiseFiles may be no trend.
	noiseFiles = 2
	// With under lastFiles the room is low at any pace, since one burst would take it.
	lastFiles = 4
	// The free room is measured apart from the rest, and may be as old as the earliest of so many observations, which are a second apart.
	staleFor = 3
)

// Disk is what is known of a disk at one moment.
type Disk struct {
	FreeBytes, LogBytes, FileBytes int64
	// IsBounded says that retention will end the log's growth before the room ends, so that only other files can fill the disk.
	IsBounded bool
	// AheadBytes are the spare and prewarmed files that the log has yet to fill, and MissingBytes the gaps behind it.
	AheadBytes, MissingBytes int64
}

// credit is what to add to the free room, so that neither prewarming nor a fill that fits changes the sum. Both are quick, and end.
func (d Disk) credit() int64 {
	if d.MissingBytes > d.FreeBytes {
		return d.AheadBytes
	}
	return d.AheadBytes - d.MissingBytes
}

type sample struct {
	at        time.Duration
	freeBytes int64 // With the credit.
	logBytes  int64
}

// Outlook follows one disk. The zero value has seen nothing.
type Outlook struct {
	samples  []sample // Oldest first.
	sampleAt time.Duration
	credits  []int64 // Of the latest observations, oldest first.
	missing  int64   // What the last credit allowed for.
	room     wire.DiskRoom
}

// Room is as of the last call of Observe.
func (o *Outlook) Room() wire.DiskRoom { return o.room }

// Observe takes a measurement. It goes by the fastest fall from any sample until now, so it sees a sudden flood as well as
// a slow leak, and a flood that has ended counts for ever less.
func (o *Outlook) Observe(now time.Duration, disk Disk) {
	o.remember(now, disk)
	bytesPerSecond := int64(0)
	for _, then := range o.samples {
		fall := then.freeBytes - (disk.FreeBytes + disk.credit())
		if disk.IsBounded {
			fall -= max(disk.LogBytes-then.logBytes, 0)
		}
		if seconds := int64((now - then.at) / time.Second); seconds > 0 && fall > noiseFiles*disk.FileBytes {
			bytesPerSecond = max(bytesPerSecond, fall/seconds)
		}
	}
	o.room = wire.DiskRoom{IsMeasured: true, FreeBytes: uint64(disk.FreeBytes), IsLow: disk.FreeBytes < lastFiles*disk.FileBytes}
	if bytesPerSecond > 0 {
		o.room.LastsSeconds = uint64(max(disk.FreeBytes/bytesPerSecond, 1))
		o.room.IsLow = o.room.IsLow || o.room.LastsSeconds < uint64(notice/time.Second)
	}
}

func (o *Outlook) remember(now time.Duration, disk Disk) {
	missing := disk.AheadBytes - disk.credit()
	if missing-o.missing > noiseFiles*disk.FileBytes { // The log has leapt to a snapshot, which is no pace.
		o.samples, o.sampleAt = nil, now+(staleFor-1)*time.Second
	}
	o.missing, o.credits = missing, append(o.credits[max(len(o.credits)+1-staleFor, 0):], disk.credit())
	for len(o.samples) > 0 && now-o.samples[0].at > lookBack {
		o.samples = o.samples[1:]
	}
	if now >= o.sampleAt {
		o.sampleAt = now + sampleEvery
		o.samples = append(o.samples, sample{now, disk.FreeBytes + slices.Min(o.credits), disk.LogBytes})
	}
}
