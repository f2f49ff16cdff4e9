package sparse

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"slices"
	"sync"
	"syscall"
)

const (
	pieceBytes, blockBytes = 64, 4096
	// A record has the range that it wrote and how many pieces follow, and a piece has its offset. Each number takes four bytes.
	recordHeaderBytes, storedPieceBytes = 12, 4 + pieceBytes
)

var zeros [blockBytes]byte

// content is a segment's bytes. The stored file has the segment's length, and is a hole but for a record of each write, in order.
type content struct {
	mutex   sync.RWMutex
	file    *os.File
	size    int64
	records []record
	stored  int64 // Where the next record goes.
}

type record []byte

func number(from []byte) int64 { return int64(binary.LittleEndian.Uint32(from)) }

func (r record) from() int64   { return number(r) }
func (r record) to() int64     { return number(r[4:]) }
func (r record) pieces() int64 { return number(r[8:]) }

func openContent(path string) (*content, error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	c := &content{file: file}
	if err = c.load(); err != nil {
		file.Close()
		return nil, err
	}
	return c, nil
}

func (c *content) load() error {
	info, err := c.file.Stat()
	if err != nil {
		return err
	}
	c.size = info.Size()
	for reader := bufio.NewReader(c.file); ; {
		header, err := reader.Peek(recordHeaderBytes)
		if errors.Is(err, io.EOF) || err == nil && record(header).to() == 0 {
			return nil
		} else if err != nil {
			return err
		}
		next := make(record, recordHeaderBytes+record(header).pieces()*storedPieceBytes)
		if _, err := io.ReadFull(reader, next); err != nil {
			return err
		}
		c.records, c.stored = append(c.records, next), c.stored+int64(len(next))
	}
}

func (c *content) read(into []byte, offset int64) []byte {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	into = into[:max(0, min(int64(len(into)), c.size-offset))]
	clear(into)
	end, clean := offset+int64(len(into)), offset // From clean on, no piece has been copied.
	for _, r := range c.records {
		from, to := max(r.from(), offset), min(r.to(), end)
		if from >= to {
			continue
		}
		if from < clean {
			clear(into[from-offset : to-offset])
		}
		clean = max(clean, to)
		for piece := range slices.Chunk(r[recordHeaderBytes:], storedPieceBytes) {
			if at := number(piece); at < to && at+pieceBytes > from {
				copy(into[max(at, from)-offset:to-offset], piece[4+max(0, from-at):])
			}
		}
	}
	return into
}

// encode takes a range, and the data with which it begins. The rest is zeros.
func encode(from, to int64, data []byte) record {
	r := make(record, recordHeaderBytes)
	binary.LittleEndian.PutUint32(r, uint32(from))
	binary.LittleEndian.PutUint32(r[4:], uint32(to))
	for block := range slices.Chunk(data, blockBytes) {
		if bytes.Equal(block, zeros[:len(block)]) {
			from += int64(len(block))
			continue
		}
		for piece := range slices.Chunk(block, pieceBytes) {
			if !bytes.Equal(piece, zeros[:len(piece)]) {
				r = append(append(binary.LittleEndian.AppendUint32(r, uint32(from)), piece...), zeros[len(piece):pieceBytes]...)
			}
			from += int64(len(piece))
		}
	}
	binary.LittleEndian.PutUint32(r[8:], uint32((len(r)-recordHeaderBytes)/storedPieceBytes))
	return r
}

func (c *content) write(data []byte, offset int64) error {
	r := encode(offset, offset+int64(len(data)), data)
	if err := c.extend(r.to()); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.add(r)
}

// add refuses a record for which the stored file is too short. That takes a segment with few zeros.
func (c *content) add(r record) error {
	if c.stored+int64(len(r)) > c.size {
		return syscall.ENOSPC
	}
	if _, err := c.file.WriteAt(r, c.stored); err != nil {
		return err
	}
	c.records, c.stored = append(c.records, r), c.stored+int64(len(r))
	return nil
}

func (c *content) extend(size int64) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if size <= c.size {
		return nil
	}
	c.size = size
	return c.file.Truncate(size)
}

func (c *content) truncate(size int64) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	before := c.size
	if c.size = size; size == 0 {
		c.records, c.stored = nil, 0
	} else if size < before {
		if err := c.add(encode(size, before, nil)); err != nil {
			c.size = before
			return err
		}
	}
	return c.file.Truncate(size)
}
