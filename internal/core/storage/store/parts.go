package store

import (
	"bytes"
	"iter"
)

// Parts are bytes that belong one after another, and are not worth copying together.
type Parts [][]byte

// Bytes is their total size.
func (p Parts) Bytes() (total int) {
	for _, part := range p {
		total += len(part)
	}
	return total
}

// Steps goes through them in pieces, asking for the size of each as it comes.
func (p Parts) Steps(size func() int) iter.Seq[Parts] {
	return func(yield func(Parts) bool) {
		var step Parts
		room := 0
		for _, part := range p {
			for len(part) > 0 {
				if room == 0 {
					room = size()
				}
				taken := min(len(part), room)
				if step, part, room = append(step, part[:taken]), part[taken:], room-taken; room > 0 {
					continue
				}
				if !yield(step) {
					return
				}
				step = nil
			}
		}
		if len(step) > 0 {
			yield(step)
		}
	}
}

// Equal reports whether together they are the data.
func (p Parts) Equal(data []byte) (equal bool) {
	for _, part := range p {
		if data, equal = bytes.CutPrefix(data, part); !equal {
			return false
		}
	}
	return len(data) == 0
}
