package rowfile

import (
	"bytes"
	"slices"

	"tideline/internal/core/wire"
)

// directory is a file's root, and those of its sections that have been read. With them a search reads one leaf, or nothing.
type directory struct {
	hash     wire.Hash
	links    []link
	sections [][]byte
	bytes    int
}

func (o *directory) clone() *directory {
	copied := *o
	copied.sections = slices.Clone(o.sections)
	return &copied
}

func (o *directory) keep(at int, section []byte) {
	if o.sections[at] == nil {
		o.sections[at], o.bytes = section, o.bytes+len(section)
	}
}

func search(directories []*directory, hash *wire.Hash) (at int, found bool) {
	return slices.BinarySearchFunc(directories, hash, func(o *directory, hash *wire.Hash) int { return bytes.Compare(o.hash[:], hash[:]) })
}

// Cache holds roots and sections. It is never changed in place, so jobs share it.
type Cache struct {
	directories []*directory // In order.
	bytes       int
	hand        int // Where eviction goes on.
}

// Is reports whether neither has changed since one was copied from the other.
func (c Cache) Is(other Cache) bool {
	return len(c.directories) == len(other.directories) && (len(c.directories) == 0 || &c.directories[0] == &other.directories[0])
}

// With adds what a reader has read. Beyond a limit, files are dropped in turn.
func (c Cache) With(r *Reader, limit int) Cache {
	if len(r.loaded) == 0 {
		return c
	}
	c.directories = slices.Clone(c.directories)
	for _, loaded := range r.loaded {
		at, found := search(c.directories, &loaded.hash)
		if found {
			for i, section := range c.directories[at].sections {
				loaded.keep(i, section)
			}
			c.bytes -= c.directories[at].bytes
			c.directories[at] = loaded
		} else {
			c.directories = slices.Insert(c.directories, at, loaded)
		}
		c.bytes += loaded.bytes
	}
	r.loaded = nil
	for c.bytes > limit {
		c.hand = (c.hand + 1) % len(c.directories)
		c.bytes -= c.directories[c.hand].bytes
		c.directories = slices.Delete(c.directories, c.hand, c.hand+1)
	}
	return c
}

// Without drops a file.
func (c Cache) Without(hash wire.Hash) Cache {
	if at, found := search(c.directories, &hash); found {
		c.bytes -= c.directories[at].bytes
		c.directories = slices.Concat(c.directories[:at], c.directories[at+1:])
	}
	return c
}

// HasRoot reports whether the source has a file, going by its last block alone.
func (r *Reader) HasRoot(file *File) bool { return r.directory(file) != nil }

func (r *Reader) directory(file *File) *directory {
	const bytesPerLink = 80
	place, found := search(r.loaded, &file.Hash)
	if found {
		return r.loaded[place]
	}
	if at, found := search(r.Cache.directories, &file.Hash); found {
		return r.Cache.directories[at]
	}
	if r.OnlyLeaves {
		return nil
	}
	root := r.block(file, rootOf(&file.RowFile))
	if root == nil {
		return nil
	}
	links := linksIn(bytes.Clone(root)) // A device's memory comes in whole blocks.
	read := &directory{hash: file.Hash, links: links, sections: make([][]byte, len(links)), bytes: len(root) + bytesPerLink*len(links)}
	r.loaded = slices.Insert(r.loaded, place, read)
	return read
}

func (r *Reader) section(file *File, known *directory, at int) []byte {
	if known.sections[at] != nil || r.OnlyLeaves {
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
