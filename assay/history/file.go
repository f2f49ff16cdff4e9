package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// A file is a run of unsigned varints, which keeps five minutes of the full load to a few gigabytes.
const (
	appendsSuffix = ".appends"
	readsSuffix   = ".reads"
	flushBytes    = 64 << 10
)

// File takes one writer's appends or one reader's reads, from one goroutine at a time.
type File struct {
	file    *os.File
	pending []byte
	err     error
}

// CreateAppends starts a writer's file.
func CreateAppends(dir string, writer uint32) *File { return create(dir, writer, appendsSuffix) }

// CreateReads starts a reader's file.
func CreateReads(dir string, reader uint32) *File { return create(dir, reader, readsSuffix) }

func create(dir string, number uint32, suffix string) *File {
	file, err := os.Create(filepath.Join(dir, fmt.Sprint(number, suffix)))
	return &File{file: file, err: err}
}

// Append records a call.
func (f *File) Append(a Append) {
	f.put(uint64(a.Writer), uint64(a.Serial), uint64(a.Machine), uint64(a.Door), uint64(a.Kind), uint64(a.Outcome),
		uint64(a.Parts), uint64(a.Began), uint64(a.Ended-a.Began), a.Index, a.Offset, a.Condition)
}

// Read records a read.
func (f *File) Read(r Read) {
	f.put(uint64(r.Machine), uint64(r.Door), uint64(r.Replica), uint64(r.Stream), bit(r.Linearizable), bit(r.Finished),
		uint64(r.Began), r.From, r.Position, uint64(len(r.Entries)))
	previous := r.From
	for _, e := range r.Entries {
		f.put(uint64(e.Writer), uint64(e.Serial), e.Index-previous, e.Offset, uint64(e.Stream),
			uint64(e.Part)<<1|bit(e.Intact))
		previous = e.Index
	}
}

// Close reports the first error that the file met.
func (f *File) Close() error {
	f.flush()
	return errors.Join(f.err, f.file.Close())
}

func (f *File) put(numbers ...uint64) {
	for _, number := range numbers {
		f.pending = binary.AppendUvarint(f.pending, number)
	}
	if len(f.pending) >= flushBytes {
		f.flush()
	}
}

func (f *File) flush() {
	if f.err == nil {
		_, f.err = f.file.Write(f.pending)
	}
	f.pending = f.pending[:0]
}

func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

// EachAppend visits every call in a history, each writer's in the order that they ended.
func EachAppend(dir string, visit func(Append)) error {
	return eachRecord(dir, appendsSuffix, func(d *decoder) {
		a := Append{Name: d.name(), Machine: uint32(d.next()), Door: Door(d.next()), Kind: Kind(d.next()),
			Outcome: Outcome(d.next()), Parts: uint8(d.next()), Began: Instant(d.next())}
		a.Ended, a.Index, a.Offset, a.Condition = a.Began+Instant(d.next()), d.next(), d.next(), d.next()
		visit(a)
	})
}

// EachRead visits every read in a history. The entries' memory is used again after each visit.
func EachRead(dir string, visit func(Read)) error {
	var entries []Entry
	return eachRecord(dir, readsSuffix, func(d *decoder) {
		r := Read{Machine: uint32(d.next()), Door: Door(d.next()), Replica: uint32(d.next()), Stream: uint16(d.next()),
			Linearizable: d.next() == 1, Finished: d.next() == 1, Began: Instant(d.next()),
			From: d.next(), Position: d.next()}
		entries = entries[:0]
		previous := r.From
		for range d.next() {
			e := Entry{Name: d.name(), Index: previous + d.next(), Offset: d.next(), Stream: uint16(d.next())}
			flags := d.next()
			e.Part, e.Intact, previous = uint8(flags>>1), flags&1 == 1, e.Index
			entries = append(entries, e)
		}
		r.Entries = entries
		visit(r)
	})
}

func eachRecord(dir, suffix string, decode func(*decoder)) error {
	paths, err := filepath.Glob(filepath.Join(dir, "*"+suffix))
	if err != nil {
		return err
	}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		for d := (decoder{rest: data}); len(d.rest) > 0; {
			if decode(&d); d.short {
				return fmt.Errorf("%s ends within a record", path)
			}
		}
	}
	return nil
}

type decoder struct {
	rest  []byte
	short bool
}

func (d *decoder) name() Name { return Name{Writer: uint32(d.next()), Serial: uint32(d.next())} }

func (d *decoder) next() uint64 {
	number, size := binary.Uvarint(d.rest)
	if size <= 0 {
		d.short = true
		return 0
	}
	d.rest = d.rest[size:]
	return number
}
