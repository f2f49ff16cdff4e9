package archive

import (
	"io"
	"sort"
)

// partsReader reads parts as if they had been copied together, which for a segment would double an upload's memory.
type partsReader struct {
	parts [][]byte
	ends  []int64
}

func readParts(parts [][]byte) *io.SectionReader {
	r, size := partsReader{parts: parts}, int64(0)
	for _, part := range parts {
		size += int64(len(part))
		r.ends = append(r.ends, size)
	}
	return io.NewSectionReader(r, 0, size)
}

func (r partsReader) ReadAt(into []byte, offset int64) (count int, err error) {
	for i := sort.Search(len(r.ends), func(i int) bool { return r.ends[i] > offset }); count < len(into); i++ {
		if i == len(r.parts) {
			return count, io.EOF
		}
		start := r.ends[i] - int64(len(r.parts[i]))
		count += copy(into[count:], r.parts[i][offset+int64(count)-start:])
	}
	return count, nil
}
