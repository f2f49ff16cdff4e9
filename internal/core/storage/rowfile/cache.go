package rowfile

import (
	"bytes"
	"slices"

	"tideline/internal/core/wire"
)

// logSummary is a file's root, and those of its sections that have been read. With them a search reads one leaf, or nothing.
type logSummary struct {
	hash     wire.Hash
	links    []link
	sections [][]byte
	bytes    int
}

func (o *logSummary) clone() *logSummary {
	copied := *o
	copied.sections = slices.Clone(o.sections)
	return &copied
}

func (o *logSummary) keep(at int, section []byte) {
	if o.sections[at] == nil {
		o.sections[at], o.bytes = section, o.bytes+len(section)
	}
}

func search(logSummaries []*logSummary, hash *wire.Hash) (at int, found bool) {
	return slices.BinarySearchFunc(logSummaries, hash, func(o *logSummary, hash *wire.Hash) int { return bytes.Compare(o.hash[:], hash[:]) })
}

// Cache holds roots and sections. It is never changed in place, so jobs share it.
type Cache struct {
	logSummaries []*logSummary // In order.
	bytes        int
	hand         int // Where eviction goes on.
}

// With adds what a reader has read. Beyond a limit, files are dropped in turn.
func (c Cache) With(r *Reader, limit int) Cache {
	if len(r.loaded) == 0 {
		return c
	}
	c.logSummaries = slices.Clone(c.logSummaries)
	for _, loaded := range r.loaded {
		at, found := search(c.logSummaries, &loaded.hash)
		if found {
			for i, section := range c.logSummaries[at].sections {
				loaded.keep(i, section)
			}
			c.bytes -= c.logSummaries[at].bytes
			c.logSummaries[at] = loaded
		} else {
			c.logSummaries = slices.Insert(c.logSummaries, at, loaded)
		}
		c.bytes += loaded.bytes
	}
	r.loaded = nil
	for c.bytes > limit {
		c.hand = (c.hand + 1) % len(c.logSummaries)
		c.bytes -= c.logSummaries[c.hand].bytes
		c.logSummaries = slices.Delete(c.logSummaries, c.hand, c.hand+1)
	}
	return c
}

// Without drops a file.
func (c Cache) Without(hash wire.Hash) Cache {
	if at, found := search(c.logSummaries, &hash); found {
		c.bytes -= c.logSummaries[at].bytes
		c.logSummaries = slices.Concat(c.logSummaries[:at], c.logSummaries[at+1:])
	}
	return c
}

// HasRoot reports whether the source has a file, going by its last block alone.
func (r *Reader) HasRoot(file *File) bool { return r.logSummary(file) != nil }

func (r *Reader) logSummary(file *File) *logSummary {
	const bytesPerLink = 80
	place, found := search(r.loaded, &file.Hash)
	if found {
		return r.loaded[place]
	}
	if at, found := search(r.Cache.logSummaries, &file.Hash); found {
		return r.Cache.logSummaries[at]
	}
	root := r.block(file, rootOf(&file.RowFile))
	if root == nil {
		return nil
	}
	links := linksIn(bytes.Clone(root)) // A device's memory comes in whole blocks.
	read := &logSummary{hash: file.Hash, links: links, sections: make([][]byte, len(links)), bytes: len(root) + bytesPerLink*len(links)}
	r.loaded = slices.Insert(r.loaded, place, read)
	return read
}

func (r *Reader) section(file *File, known *logSummary, at int) []byte {
	if known.sections[at] != nil {
		return known.sections[at]
	}
	section := bytes.Clone(r.block(file, known.links[at].Block))
	place, isOwn := search(r.loaded, &file.Hash)
	if !isOwn {
		r.loaded = slices.Insert(r.loaded, place, known.clone())
	}
	r.loaded[place].keep(at, section)
	return section
}
