package disk

import (
	"time"

	"tideline/internal/core/storage/store"
)

const (
	// pacedTime is how long a paced write is spread over. It is short because a replica cannot install a snapshot while it
	// is writing a checkpoint.
	pacedTime      = time.Second
	leastPacedRate = 32 << 20
)

// Paced is the same directory, for a checkpoint. Its writes trickle out in small steps, so that the log's next write never
// finds much before it in the device's queue.
func (d *Disk) Paced() store.Disk { return paced{d} }

type paced struct{ *Disk }

func (p paced) Write(name string, offset int64, parts ...[]byte) error {
	rate := int64(store.Parts(parts).Bytes()) * int64(time.Second) / int64(pacedTime)
	steps := stride{leastBytes: leastWriteBytes, bytesPerSec: max(rate, leastPacedRate), held: true}
	for step := range store.Parts(parts).Steps(steps.next) {
		if err := p.Disk.Write(name, offset, step...); err != nil {
			return err
		}
		offset += int64(step.Bytes())
	}
	return nil
}
