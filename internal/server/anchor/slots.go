package anchor

import (
	"os"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// Synced writes overlap, so each takes a slot to itself. The slot with the latest synced record is never written, so a power cut
// leaves that whole. A slot has its record twice, so that one damaged block cannot bring back an earlier one.
const (
	slotBlocks = 2
	// slotCount has one for each of the store's writes, one for a seal, one for Keep, and the one that is kept.
	slotCount = store.AnchorWritesInFlight + 3
)

type slot struct {
	// file is opened for this slot alone. The kernel reports a failed write once to each open file, so of two syncs that shared
	// one, the wrong one could succeed.
	file   *os.File
	offset int64
	blocks [slotBlocks * wire.BlockBytes]byte
}

func (f *File) openSlots() (err error) {
	f.free = make(chan *slot, slotCount)
	for i := range f.slots {
		s := &f.slots[i]
		if s.file, err = os.OpenFile(f.Name(), os.O_WRONLY, 0); err != nil {
			return err
		}
		if s.offset = int64(i * len(s.blocks)); s != f.kept {
			f.free <- s
		}
	}
	return nil
}

// syncTo makes a record durable whose serial number is at least this.
func (f *File) syncTo(serial uint64) error {
	r, isSynced := f.toSync(serial)
	if isSynced {
		return nil
	}
	s := <-f.free
	err := s.write(r)
	if err == nil {
		err = f.syncData(s.file)
	}
	f.mutex.Lock()
	if err == nil && r.serial > f.syncedSerial {
		f.syncedSerial, f.kept, s = r.serial, s, f.kept
	}
	f.mutex.Unlock()
	if s != nil {
		f.free <- s
	}
	return err
}

func (f *File) toSync(serial uint64) (latest record, isSynced bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.latest, f.syncedSerial >= serial
}

func (s *slot) write(r record) error {
	encoded := r.encode()
	clear(s.blocks[:])
	for block := range slotBlocks {
		copy(s.blocks[block*wire.BlockBytes:], encoded)
	}
	_, err := s.file.WriteAt(s.blocks[:], s.offset)
	return err
}
