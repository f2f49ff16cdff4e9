// Package outlook says how long a disk's free room will last, from how it has lately fallen.
// See journal/bugs/operating/page-1-healthy-until-full.md.
package outlook

import (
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
)

// Disk is what is known of a disk at one moment.
type Disk struct {
	FreeBytes, LogBytes, FileBytes int64
	// IsBounded says that retention will end the log's growth before the room ends, so that only other files can fill the disk.
	IsBounded bool
}

type sample struct {
	at                  time.Duration
	freeBytes, logBytes int64
}

// Outlook follows one disk. The zero value has seen nothing.
type Outlook struct {
	samples []sample // Oldest first.
	room    wire.DiskRoom
}

// Room is as of the last call of Observe.
func (o *Outlook) Room() wire.DiskRoom { return o.room }

// Observe takes a measurement. It goes by the fastest fall from any sample until now, so it sees a sudden flood as well as
// a slow leak, and a flood that has ended counts for ever less.
func (o *Outlook) Observe(now time.Duration, disk Disk) {
	for len(o.samples) > 0 && now-o.samples[0].at > lookBack {
		o.samples = o.samples[1:]
	}
	if len(o.samples) == 0 || now-o.samples[len(o.samples)-1].at >= sampleEvery {
		o.samples = append(o.samples, sample{now, disk.FreeBytes, disk.LogBytes})
	}
	bytesPerSecond := int64(0)
	for _, then := range o.samples {
		fall := then.freeBytes - disk.FreeBytes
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
