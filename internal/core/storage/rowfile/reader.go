package rowfile

import (
	"bytes"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"
)

// Source returns a part of a file as some device has it, or less.
type Source func(file *File, at, length int) []byte

// Lack is a block that a source did not give.
type Lack struct {
	File *File
	Block
}

// Reader reads files for one job.
type Reader struct {
	Source Source
	// Recycle, if set, is given each leaf from the source that Find has finished with.
	Recycle func([]byte)
	Cache   Cache
	// OnlyLeaves makes Find give up where the cache lacks a root or a section.
	OnlyLeaves bool
	// Borrowed has checked blocks from elsewhere.
	Borrowed map[Sum][]byte
	// Lacks lists the blocks for want of which anything has failed.
	Lacks []Lack

	loaded []*directory // What it has added to the cache's.
}

func (r *Reader) block(file *File, b Block) []byte {
	if data := r.Borrowed[b.Sum]; data != nil {
		return data
	}
	if slices.Contains(r.Lacks, Lack{file, b}) {
		return nil
	}
	if data := r.Source(file, b.At, b.Length); b.Is(data) {
		return data
	}
	r.Lacks = append(r.Lacks, Lack{file, b})
	return nil
}

// reaching is the place of the first link to a block with any name from this one on.
func reaching(links []link, name string) int {
	return sort.Search(len(links), func(i int) bool { return string(links[i].last) >= name })
}

// Find returns the newest value of a name, or nil if it has none. It reports false if a block that is lacking leaves that open.
func (r *Reader) Find(runs Runs, name string) (value []byte, isKnown bool) {
	hash, isKnown := xxh3.HashString(name), true
	for i := 0; i < len(runs) && value == nil; i++ {
		if files := runs[i].from(name); len(files) > 0 && files[0].First <= name {
			var isSound bool
			value, isSound = r.findIn(&files[0], name, hash)
			isKnown = isKnown && isSound // It goes on, so that all that it lacks can be asked for at once.
		}
		if runs[i].Absorbs > 0 && len(runs[i].from(name)) > 0 {
			i += int(runs[i].Absorbs) // See Run.
		}
	}
	if !isKnown {
		return nil, false
	}
	return value, true
}

func (r *Reader) findIn(file *File, name string, hash uint64) (value []byte, isSound bool) {
	known := r.directory(file)
	if known == nil {
		return nil, false
	}
	section := r.section(file, known, reaching(known.links, name))
	if section == nil {
		return nil, false
	}
	names, links := cutField(section)
	if !filter(names).mayHave(hash) {
		return nil, true
	}
	toLeaf := linkReaching(links, name)
	leaf := r.block(file, toLeaf.Block)
	if leaf == nil {
		return nil, false
	}
	if r.Recycle != nil && r.Borrowed[toLeaf.Sum] == nil {
		defer r.Recycle(leaf)
	}
	return bytes.Clone(valueIn(leaf, name)), true
}

// Scan visits the newest row of each name from one on, in order, until visit returns false. Visit must keep neither slice.
// Scan reports false if it stopped for a block that is lacking.
func (r *Reader) Scan(runs Runs, from string, visit func(name, value []byte) bool) (isSound bool) {
	cursors := make([]cursor, len(runs))
	isSound = true
	absorbed, beyond := 0, "" // Of the latest merge.
	for i := range runs {
		first := from
		if absorbed > 0 {
			absorbed, first = absorbed-1, max(from, beyond)
		} else if runs[i].Absorbs > 0 {
			absorbed, beyond = int(runs[i].Absorbs), runs[i].Beyond()
		}
		cursors[i] = cursor{reader: r, from: first, files: runs[i].from(first)}
		isSound = cursors[i].advance() && isSound
	}
	var least []*cursor // Those at the least name, newest first.
	for isSound {
		least = least[:0]
		for i := range cursors {
			c, order := &cursors[i], 0
			if c.value == nil {
				continue
			}
			if len(least) > 0 {
				order = bytes.Compare(c.name, least[0].name)
			}
			if order < 0 {
				least = least[:0]
			}
			if order <= 0 {
				least = append(least, c)
			}
		}
		if len(least) == 0 || !visit(least[0].name, least[0].value) {
			break
		}
		for _, c := range least {
			isSound = c.advance() && isSound
		}
	}
	return isSound
}

// cursor goes through one run. At each level it has what is yet to come.
type cursor struct {
	reader      *Reader
	from        string
	name, value []byte // The value is nil at the end.

	files            []File
	file             *File
	sections, leaves []link
	leaf             []byte

	// ahead is the file from aheadAt on, unchecked. Each read is twice the last, so a short scan reads little and a long one seldom.
	ahead   []byte
	aheadAt int
}

func (c *cursor) advance() (isSound bool) {
	for isSound = true; isSound; {
		switch {
		case len(c.leaf) > 0:
			if c.name, c.value, c.leaf = cutRow(c.leaf, c.name); string(c.name) >= c.from {
				c.from = ""
				return true
			}
		case len(c.leaves) > 0:
			c.leaf = c.readLeaf()
			c.leaves, isSound = c.leaves[1:], c.leaf != nil
		case len(c.sections) > 0:
			section := c.reader.block(c.file, c.sections[0].Block)
			if c.sections, isSound = c.sections[1:], section != nil; isSound {
				c.leaves = leavesIn(section)
				c.leaves = c.leaves[reaching(c.leaves, c.from):]
			}
		case len(c.files) > 0:
			c.file, c.files, c.ahead = &c.files[0], c.files[1:], nil
			known := c.reader.directory(c.file)
			if isSound = known != nil; isSound {
				c.sections = known.links[reaching(known.links, c.from):]
			}
		default:
			c.value = nil
			return true
		}
	}
	return false
}

func (c *cursor) readLeaf() []byte {
	next, last := c.leaves[0].Block, c.leaves[len(c.leaves)-1].Block
	if next.in(c.ahead, c.aheadAt) == nil && c.reader.Borrowed[next.Sum] == nil {
		c.ahead, c.aheadAt = c.reader.Source(c.file, next.At, min(2*len(c.ahead)+next.Length, last.At+last.Length-next.At)), next.At
	}
	if leaf := next.in(c.ahead, c.aheadAt); next.Is(leaf) {
		return leaf
	}
	return c.reader.block(c.file, next)
}
