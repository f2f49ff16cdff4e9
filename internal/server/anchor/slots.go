package anchor

import (
	"os"
	"slices"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// Synced writes overlap, so each takes a slot to itself. The slot with the latest synced record is never written, so a power cut
// leaves that whole. A short file has two slots of one block, so its writes take turns. A long one uses only the wide slots that follow
// the quick block. Those have their record twice, so that one damaged block cannot bring back an earlier one.
const (
	narrowSlots = 2
	// wideSlots has one for each of the store's writes, one for a seal, one for Keep, and the one that is kept.
	wideSlots     = store.AnchorWritesInFlight + 3
	wideSlotBytes = 2 * wire.BlockBytes
)

type slot struct {
	// file is opened for this slot alone. The kernel reports a failed write once to each open file, so of two syncs that shared
	// one, the wrong one could succeed.
	file   *os.File
	offset int64
	blocks []byte
}

func (f *File) slotAt(offset int) *slot {
	if offset < shortFileBytes {
		return &f.slots[offset/wire.BlockBytes]
	}
	return &f.slots[narrowSlots+(offset-shortFileBytes)/wideSlotBytes]
}

func (f *File) openSlots() (err error) {
	f.free = make(chan *slot, len(f.slots))
	for i := range f.slots {
		s := &f.slots[i]
		if s.file, err = os.OpenFile(f.Name(), os.O_WRONLY, 0); err != nil {
			return err
		}
		if s.offset, s.blocks = int64(i*wire.BlockBytes), make([]byte, wire.BlockBytes); i >= narrowSlots {
			s.offset, s.blocks = int64(shortFileBytes+(i-narrowSlots)*wideSlotBytes), make([]byte, wideSlotBytes)
		}
		if s != f.kept && f.isInUse(s) {
			f.free <- s
		}
	}
	return nil
}

func (f *File) isInUse(s *slot) bool { return f.isLong.Load() == (s.offset >= shortFileBytes) }

// lengthen waits for a new frame, since until then 122d1224 may start here again, and it refuses a long file. If the device has
// no room the file stays short, which only costs time. Any other trouble shows in the write that follows.
func (f *File) lengthen() {
	f.lengthening.Lock()
	defer f.lengthening.Unlock()
	// The size changes in one step, since a file of any other size would count as missing.
	if f.isLong.Load() || f.file.Truncate(longFileBytes) != nil {
		return
	}
	if _, err := f.file.WriteAt(make([]byte, longFileBytes-shortFileBytes), shortFileBytes); err != nil {
		_ = f.file.Truncate(shortFileBytes) // Either size is read alike.
		return
	}
	f.isLong.Store(true)
	for i := narrowSlots; i < len(f.slots); i++ {
		f.free <- &f.slots[i]
	}
}

// syncTo makes a record durable whose serial number is at least this.
func (f *File) syncTo(serial uint64) error {
	r, isSynced := f.toSync(serial)
	if isSynced {
		return nil
	}
	s := <-f.free
	for !f.isInUse(s) {
		s = <-f.free
	}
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
	clear(s.blocks)
	for block := range slices.Chunk(s.blocks, wire.BlockBytes) {
		copy(block, encoded)
	}
	_, err := s.file.WriteAt(s.blocks, s.offset)
	return err
}
