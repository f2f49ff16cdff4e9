package disk

import (
	"slices"
)

// Written lists the offsets of the file's durable blocks that are not all zeros: the places where damage can matter.
func (d *Disk) Written(name string) (offsets []int64) {
	if f := d.files.get(name); f != nil {
		next, block := int64(0), [blockBytes]byte{}
		for _, part := range f.durable.pieces {
			for next = max(next, blockAt(part.at)); next < part.end(); next += blockBytes {
				clear(block[:])
				if f.durable.fill(block[:], next); block != [blockBytes]byte{} {
					offsets = append(offsets, next)
				}
			}
		}
	}
	return offsets
}

func blockAt(offset int64) int64 { return offset - offset%blockBytes }

// FlipBit damages one bit, from 0 to 7, of a byte in an existing file.
func (d *Disk) FlipBit(name string, offset int64, bit int) {
	data := d.files.get(name).durable.block(blockAt(offset))
	data[offset%blockBytes] ^= 1 << bit
	d.damage(name, offset, data)
}

// Stale returns the block at an offset to what it held before it was last written, as if that write had been lost.
func (d *Disk) Stale(name string, offset int64) {
	d.damage(name, offset, d.files.get(name).earlier.block(blockAt(offset)))
}

// Misdirect overwrites one block with a copy of another, as if a write had gone to the wrong place.
func (d *Disk) Misdirect(name string, offset int64, sourceName string, sourceOffset int64) {
	d.damage(name, offset, d.files.get(sourceName).durable.block(blockAt(sourceOffset)))
}

// damage changes a durable block. A write to it that is still on its way hides the damage, and will repair it.
func (d *Disk) damage(name string, offset int64, data []byte) {
	f, damaged := d.files.get(name), extentOf(d.Pool, blockAt(offset), data)
	f.durable.set(damaged)
	if !f.rewriting(offset) {
		f.visible.set(damaged)
	}
}

func (f *file) rewriting(offset int64) bool {
	return slices.ContainsFunc(f.unsynced, func(waiting write) bool { return waiting.covers(offset) })
}

func (e extent) covers(offset int64) bool { return e.from <= offset && offset < e.to }

// Spoil makes every read of a block fail, until it is written again or the result is called.
func (d *Disk) Spoil(name string, offset int64) (mend func()) {
	f, block := d.files.get(name), blockAt(offset)
	f.unreadable = append(f.unreadable, block)
	return func() { f.unreadable = slices.DeleteFunc(f.unreadable, func(at int64) bool { return at == block }) }
}

func (f *file) faultIn(from, to int64) bool {
	return slices.ContainsFunc(f.unreadable, func(at int64) bool { return from < at+blockBytes && at < to && !f.rewriting(at) })
}

// Image is a disk's durable contents at one moment.
type Image struct{ files directory }

// Image captures what is durable now.
func (d *Disk) Image() Image { return Image{files: cloneFiles(d.durable)} }

// Incomplete is the image as a careless copy leaves it: half of the time one file, which luck picks, is left out.
func (i Image) Incomplete(luck uint64) Image {
	files := slices.Clone(i.files)
	if at := int(luck % uint64(2*len(files)+1)); at < len(files) {
		files.remove(files[at].name)
	}
	return Image{files}
}

// RollBack restores an image block for block, so that the files keep the identities they had.
func (d *Disk) RollBack(image Image) {
	d.files, d.unsynced = cloneFiles(image.files), nil
	d.durable = slices.Clone(d.files)
}

// CopyFrom replaces the directory with a file-level copy of an image, so that every file has a new identity.
func (d *Disk) CopyFrom(image Image) {
	d.RollBack(image)
	for _, n := range d.files {
		n.file.identity += d.next() << 32
	}
}

// CopyOver writes an image over the directory's files, which keep their identities, and syncs. The files that the image
// lacks are deleted, or else stay as they are.
func (d *Disk) CopyOver(image Image, deleteOthers bool) {
	files := cloneFiles(image.files)
	for _, n := range files {
		if present := d.files.get(n.name); present != nil {
			n.file.identity = present.identity
		} else {
			n.file.identity += d.next() << 32
		}
	}
	for _, n := range d.files {
		if files.get(n.name) == nil && !deleteOthers {
			files.set(n.name, n.file)
		}
	}
	d.RollBack(Image{files})
}

// Wipe leaves the directory empty.
func (d *Disk) Wipe() { d.RollBack(Image{}) }

func cloneFiles(files directory) directory {
	clones := make(directory, len(files))
	for i, n := range files {
		f := n.file
		clones[i] = named{n.name, &file{identity: f.identity, visible: f.durable.clone(), durable: f.durable.clone()}}
	}
	return clones
}
