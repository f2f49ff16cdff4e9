package store

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"tideline/internal/core/wire"
)

// Most of a large state is as it was at the last checkpoint. So the encoded state is cut into pieces where its content says, and a row that
// grows changes only its own piece. Those that the file lacks are added to it, with a list of the extents that make up the state:
//
//	+---------------+------------+---------+------------+---------+
//	| a whole state | new pieces | extents | new pieces | extents | ...
//	+---------------+------------+---------+------------+---------+
//
// Each addition begins a block, so nothing that a manifest may name is written again. Once the file would be twice the state's size,
// the state goes whole to the other file.

type extent struct{ at, length uint64 }

func (e *extent) Fields(c *wire.Codec) {
	wire.Uint(c, &e.at)
	wire.Uint(c, &e.length)
}

func (e *extent) end() uint64 { return e.at + e.length }

type extents []extent

func (e *extents) Fields(c *wire.Codec) { wire.List(c, (*[]extent)(e)) }

func (e extents) with(next extent) extents {
	if last := len(e) - 1; last >= 0 && e[last].end() == next.at {
		e[last].length += next.length
		return e
	}
	return append(e, next)
}

// IsWhole reports whether the state lies in one piece at the start of its file.
func (k Checkpoint) IsWhole() bool { return k.list == extent{} }

// usedBytes is how much of its file the checkpoint needs.
func (k Checkpoint) usedBytes() int {
	if k.IsWhole() {
		return int(k.Length)
	}
	return int(k.list.end())
}

// assemble returns the state, unchecked, from the used part of its file. It returns less if the list is damaged.
func (k Checkpoint) assemble(file []byte) (data []byte) {
	if k.IsWhole() {
		return file
	}
	var list extents
	size := uint64(len(file))
	if k.list.at > size || wire.Unmarshal(file[k.list.at:], &list) != nil {
		return nil
	}
	data = make([]byte, 0, min(k.Length, size))
	for _, e := range list {
		if e.at > size || e.length > min(size-e.at, k.Length-uint64(len(data))) {
			return nil
		}
		data = append(data, file[e.at:e.end()]...)
	}
	return data
}

// A piece is known by its SHA-256, since users choose much of a state's content, and must not be able to make two collide.
type piece struct {
	sum  [16]byte
	data []byte
}

// gear has a random number for each byte. See Xia and others, "FastCDC", 2016.
var gear = func() (numbers [256]uint64) {
	for i := range numbers {
		sum := sha256.Sum256([]byte{byte(i)})
		numbers[i] = binary.LittleEndian.Uint64(sum[:])
	}
	return numbers
}()

func cutPieces(data []byte, usualBytes int) []piece {
	least, pieces := usualBytes/2, make([]piece, 0, len(data)/usualBytes+1)
	threshold := ^uint64(0) / uint64(least)
	for len(data) > 0 {
		length, hash := min(least, len(data)), uint64(0)
		for _, next := range data[length:min(8*usualBytes, len(data))] {
			if length, hash = length+1, hash<<1+gear[next]; hash < threshold {
				break
			}
		}
		sum := sha256.Sum256(data[:length])
		pieces, data = append(pieces, piece{[16]byte(sum[:]), data[:length]}), data[length:]
	}
	return pieces
}

// CheckpointWriter saves one checkpoint after another, and only what has changed if it can. One job at a time may use it.
type CheckpointWriter struct {
	PieceBytes int // On average.

	last   Checkpoint
	places map[[16]byte]uint64 // Of the pieces in its file.
}

// Write is Checkpoint.WriteNext, but may add to the current file if it wrote that.
func (w *CheckpointWriter) Write(disk Disk, current Checkpoint, mayAdd bool, mark wire.LogID, data []byte) (next Checkpoint, err error) {
	const leastPieces = 16
	mayAdd = mayAdd && w.places != nil && w.last == current
	if w.last = (Checkpoint{}); len(data) < leastPieces*w.PieceBytes {
		w.places = nil
		return current.WriteNext(disk, mark, data)
	}
	pieces := cutPieces(data, w.PieceBytes)
	if mayAdd {
		next = Checkpoint{LogID: mark, File: current.File, Length: uint64(len(data)), Digest: wire.Checksum(data)}
		if err = w.add(disk, &next, wire.WholeBlocks(current.usedBytes()), pieces); !errors.Is(err, ErrNoSpace) {
			return w.finish(next, err)
		}
	}
	w.places = make(map[[16]byte]uint64, len(pieces))
	at := uint64(0)
	for _, p := range pieces {
		w.places[p.sum], at = at, at+uint64(len(p.data))
	}
	return w.finish(current.WriteNext(disk, mark, data))
}

func (w *CheckpointWriter) finish(written Checkpoint, err error) (Checkpoint, error) {
	if w.last = written; err != nil {
		w.places = nil
	}
	return written, err
}

// add also gives ErrNoSpace if the file would outgrow its bound.
func (w *CheckpointWriter) add(disk Disk, next *Checkpoint, start int, pieces []piece) error {
	var list extents
	var parts [][]byte
	end := uint64(start)
	for i, joins := 0, false; i < len(pieces); i++ {
		p := pieces[i]
		at, isThere := w.places[p.sum]
		if !isThere {
			if at, w.places[p.sum], end = end, end, end+uint64(len(p.data)); joins {
				last := &parts[len(parts)-1]
				*last = (*last)[:len(*last)+len(p.data)] // They are neighbours in the state.
			} else {
				parts = append(parts, p.data)
			}
		}
		list, joins = list.with(extent{at, uint64(len(p.data))}), !isThere
	}
	encoded := wire.Marshal(nil, &list)
	next.list = extent{end, uint64(len(encoded))}
	size, name := wire.WholeBlocks(next.usedBytes()), next.name()
	if size > 2*wire.WholeBlocks(int(next.Length)+wire.BlockBytes) {
		return ErrNoSpace
	}
	if err := disk.Allocate(name, int64(size)); err != nil {
		return err
	}
	if err := disk.Write(name, int64(start), append(parts, encoded, make([]byte, size-next.usedBytes()))...); err != nil {
		return err
	}
	return disk.Sync(name)
}
