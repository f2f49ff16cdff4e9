// Package mark keeps a replica's memory mark in a file on tmpfs, which outlives the process and dies with the kernel.
// The file is mapped, so recording a mark takes no system call.
//
// A mark is a token: one process at a time holds its file's lock, and overwrites it before sending anything. Safety needs only
// that it is never duplicated, so a file counts only under the kernel and at the inode where it was written. Whether it fits a
// data directory is for package replica to say.
package mark

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"tideline/internal/core/raft"
	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
)

// The file has the number of the slot that counts (1 or 2, or 0 for neither), and then three slots. Slot 0 has the origin. Marks go
// to the other two in turn, so a process that is killed while it writes leaves the mark of its last whole round. A slot is a CRC,
// a length and that many bytes of fields.
const (
	selectorBytes   = 8
	slotBytes       = 5456
	slotHeaderBytes = 8
	fileBytes       = selectorBytes + 3*slotBytes

	// format changes with the fields of replica.MemoryMark. A mark in another format counts as missing.
	format = "TIDEMRK1"
)

// origin says where a file was made, and for what.
type origin struct {
	format  string
	bootID  string
	inode   uint64
	dataDir string
	mounts  string // Tells apart the views of the file system in which dataDir may mean different things.
}

func (o *origin) Fields(c *wire.Codec) {
	c.Text(&o.format)
	c.Text(&o.bootID)
	wire.Uint(c, &o.inode)
	c.Text(&o.dataDir)
	c.Text(&o.mounts)
}

func slotOf(file []byte, number uint32) []byte {
	return file[selectorBytes+number*slotBytes:][:slotBytes]
}

func writeSlot(slot, fields []byte) {
	binary.LittleEndian.PutUint32(slot, wire.Checksum(fields))
	binary.LittleEndian.PutUint32(slot[4:], uint32(len(fields)))
	copy(slot[slotHeaderBytes:], fields)
}

func readSlot(slot []byte, value wire.Value) (whole bool) {
	length := binary.LittleEndian.Uint32(slot[4:])
	if length > slotBytes-slotHeaderBytes {
		return false
	}
	fields := bytes.Clone(slot[slotHeaderBytes:][:length])
	return wire.Checksum(fields) == binary.LittleEndian.Uint32(slot) && wire.Unmarshal(fields, value) == nil
}

// File is a replica's mark file, locked and mapped.
type File struct {
	// Found is the mark that the file held when it was opened. It is zero if there was any doubt.
	Found replica.MemoryMark

	file   *os.File
	mapped []byte
	// These are kept so that Record allocates nothing.
	codec  wire.Codec
	buffer []byte
}

// mapFile takes over a locked file. Its pages are allocated first, since a full tmpfs would otherwise end the process with SIGBUS.
func mapFile(file *os.File, here origin) (*File, error) {
	var status unix.Stat_t
	if err := errors.Join(unix.Fstat(int(file.Fd()), &status), allocate(file, fileBytes)); err != nil {
		return nil, err
	}
	mapped, err := unix.Mmap(int(file.Fd()), 0, fileBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	f := &File{file: file, mapped: mapped}
	here.inode = status.Ino
	if found, isSound := f.read(here); isSound {
		f.Found = found
	} else {
		f.selector().Store(0)
	}
	writeSlot(slotOf(mapped, 0), wire.Marshal(nil, &here))
	return f, nil
}

// read never falls back on the other slot, whose mark may lack a promise that was sent.
func (f *File) read(here origin) (found replica.MemoryMark, isSound bool) {
	var made origin
	isOriginal := readSlot(slotOf(f.mapped, 0), &made) && made.format == here.format && made.bootID == here.bootID && made.inode == here.inode
	current := f.selector().Load()
	isSound = isOriginal && (current == 1 || current == 2) && readSlot(slotOf(f.mapped, current), &found)
	return found, isSound
}

func (f *File) selector() *atomic.Uint32 { return (*atomic.Uint32)(unsafe.Pointer(&f.mapped[0])) }

// Record replaces the mark. Only one goroutine at a time may call it.
func (f *File) Record(mark *replica.MemoryMark) {
	f.codec.StartEncoding(f.buffer[:0])
	mark.Fields(&f.codec)
	if f.buffer = f.codec.Encoded(); len(f.buffer) > slotBytes-slotHeaderBytes {
		heirless := *mark // It has hundreds of backers, and an heir must have them all.
		heirless.Legacy = raft.Legacy{}
		f.Record(&heirless)
		return
	}
	next := f.selector().Load()%2 + 1
	writeSlot(slotOf(f.mapped, next), f.buffer)
	f.selector().Store(next)
}

// Name is the file's path.
func (f *File) Name() string { return f.file.Name() }

// Close leaves the mark for the next run. Record must not be called again.
func (f *File) Close() error { return errors.Join(unix.Munmap(f.mapped), f.file.Close()) }
