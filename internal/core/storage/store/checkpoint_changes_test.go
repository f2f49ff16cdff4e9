package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

type writeCounter struct {
	store.Disk
	bytes int
}

func (w *writeCounter) Write(name string, offset int64, parts ...[]byte) error {
	for _, part := range parts {
		w.bytes += len(part)
	}
	return w.Disk.Write(name, offset, parts...)
}

func TestACheckpointWritesWhatChangedAndSparesTheOneBefore(t *testing.T) {
	const checkpoints = 60
	device, source := disk.New(1), rand.NewChaCha8([32]byte{})
	counted, random, state := &writeCounter{Disk: device}, rand.New(source), make([]byte, 1<<20)
	source.Read(state)
	writer, current := store.CheckpointWriter{PieceBytes: 4096}, store.Checkpoint{}
	for n := 0; n < checkpoints || current.IsWhole(); n++ {
		changed := slices.Clone(state)
		for range 10 {
			at := random.IntN(len(changed) - 20)
			changed = slices.Replace(changed, at, at+random.IntN(20), make([]byte, random.IntN(20))...)
		}
		next, err := writer.Write(counted, current, true, wire.LogID{}, changed)
		if got, readErr := next.Read(device); err != nil || !bytes.Equal(got, changed) {
			t.Fatalf("checkpoint %d: %v, %v", n, err, readErr)
		}
		if got, err := current.Read(device); n > 0 && !bytes.Equal(got, state) {
			t.Fatalf("checkpoint %d spoiled the one before: %v", n, err)
		}
		current, state = next, changed
	}
	name := fmt.Sprint("checkpoint-", current.File)
	file, _ := device.Read(name, 0, 4*len(state))
	if counted.bytes > checkpoints*len(state)/6 || len(file) > 2*len(state)+4*wire.BlockBytes {
		t.Errorf("%d bytes were written, and the file has %d", counted.bytes, len(file))
	}
	for at := int64(0); at < int64(len(file)); at += 10_007 {
		device.FlipBit(name, at, 7)
		if got, err := current.Read(device); !errors.Is(err, store.ErrDamaged) && !bytes.Equal(got, state) {
			t.Fatalf("damage at %d gave %v", at, err)
		}
		device.FlipBit(name, at, 7)
	}
}
