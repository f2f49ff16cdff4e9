// Package blob keeps the simulator's bytes small, so that five disks of 90 GB each fit in one machine's memory.
//
// It loses nothing and knows no format. A [Blob] leaves out long runs of zeros, and a [Pool] lets every disk that is
// given the same bytes refer to one copy of them.
package blob

import (
	"bytes"
	"encoding/binary"
	"math"
)

// Blob is bytes that never change, followed by any number of zeros. It is a series of runs:
//
//	count of zeros (2 bytes) | count of other bytes (2) | those bytes
type Blob string

const (
	runHeaderBytes = 4
	longestRun     = math.MaxUint16
	// stride is how far apart packing looks for zeros. A shorter run of them is not worth leaving out.
	stride = 32
)

var zeros [longestRun]byte

func pack(out, data []byte) []byte {
	for {
		skipped := leadingZeros(data)
		if data = data[skipped:]; len(data) == 0 {
			return out
		}
		for ; skipped > longestRun; skipped -= longestRun {
			out = binary.LittleEndian.AppendUint32(out, longestRun)
		}
		length := beforeZeros(data[:min(len(data), longestRun)])
		out = append(binary.LittleEndian.AppendUint32(out, uint32(skipped|length<<16)), data[:length]...)
		data = data[length:]
	}
}

func isBlank(data *[stride]byte) bool {
	word := binary.LittleEndian.Uint64
	return word(data[:])|word(data[8:])|word(data[16:])|word(data[24:]) == 0
}

func leadingZeros(data []byte) (count int) {
	const leap = 8 * stride
	for count+leap <= len(data) && bytes.Equal(data[count:count+leap], zeros[:leap]) {
		count += leap
	}
	for count+stride <= len(data) && isBlank((*[stride]byte)(data[count:])) {
		count += stride
	}
	for count < len(data) && data[count] == 0 {
		count++
	}
	return count
}

// beforeZeros is where the first long run of zeros begins. The data must not begin with a zero.
func beforeZeros(data []byte) (length int) {
	for ; length+stride <= len(data); length += stride {
		if isBlank((*[stride]byte)(data[length:])) {
			return len(bytes.TrimRight(data[:length], "\x00"))
		}
	}
	return len(data)
}

// runs visits what is stored of a stretch, and says where in the stretch each part lies. The rest is zeros.
func (b Blob) runs(from, length int, visit func(at int, part string)) {
	for at := -from; len(b) > 0 && at < length; {
		at += int(b[0]) | int(b[1])<<8
		part := string(b[runHeaderBytes:][:int(b[2])|int(b[3])<<8])
		if first, end := max(at, 0), min(at+len(part), length); first < end {
			visit(first, part[first-at:end-at])
		}
		at, b = at+len(part), b[runHeaderBytes+len(part):]
	}
}

// Fill puts the bytes from an offset on into out, which must hold zeros.
func (b Blob) Fill(out []byte, from int) {
	b.runs(from, len(out), func(at int, part string) { copy(out[at:], part) })
}

// Begins reports whether the blob's first bytes are these.
func (b Blob) Begins(data []byte) bool {
	same, checked := true, 0
	b.runs(0, len(data), func(at int, part string) {
		same = same && allZeros(data[checked:at]) && string(data[at:at+len(part)]) == part
		checked = at + len(part)
	})
	return same && allZeros(data[checked:])
}

func allZeros(data []byte) bool {
	for len(data) > len(zeros) && bytes.Equal(data[:len(zeros)], zeros[:]) {
		data = data[len(zeros):]
	}
	return len(data) <= len(zeros) && bytes.Equal(data, zeros[:len(data)])
}

// Pool makes blobs. The zero Pool is ready for use.
type Pool struct {
	shared map[key]Blob
	buffer []byte
}

// key only says where to look. A match is still compared byte for byte.
type key struct {
	head   [8]byte
	length int
}

func keyOf(data []byte) (k key) {
	copy(k.head[:], data)
	k.length = len(data)
	return k
}

// Pack returns the data as a blob, which is empty if they are all zeros.
func (p *Pool) Pack(data []byte) Blob {
	if allZeros(data) {
		return ""
	}
	if len(data) > stride { // Less is not worth looking for.
		if found, known := p.shared[keyOf(data)]; known && found.Begins(data) {
			return found
		}
	}
	p.buffer = pack(p.buffer[:0], data)
	return Blob(p.buffer)
}

// Share is Pack, and keeps the blob for ever, so that packing the same data again takes no more memory.
func (p *Pool) Share(data []byte) Blob {
	if p.shared == nil {
		p.shared = map[key]Blob{}
	}
	packed := p.Pack(data)
	p.shared[keyOf(data)] = packed
	return packed
}
