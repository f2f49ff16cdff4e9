package disk

import (
	"cmp"
	"slices"
)

// Crash ends the process. The machine's cache survives, so what was unsynced stays visible and stays unsynced.
func (d *Disk) Crash() {
	for _, n := range d.files {
		n.file.failed = false
	}
}

// PowerLoss ends the process and the cache. Each unsynced block is kept, dropped or torn, and each unsynced creation
// or removal is kept or undone. How harshly is drawn for each file, since a harsh loss can mask a mild one.
func (d *Disk) PowerLoss() { d.cutPower(d.drawSeverity) }

// AfterPowerLoss is a copy of the disk as a power loss now might leave it. The disk itself is untouched.
func (d *Disk) AfterPowerLoss(seed uint64) *Disk {
	copied := d.AfterCrash(seed)
	copied.PowerLoss()
	return copied
}

// AfterCrash is a copy of the disk as the next process would find it.
func (d *Disk) AfterCrash(seed uint64) *Disk {
	// A run makes hundreds of copies of hundreds of files, so they share one allocation.
	copied, memory := New(seed), make([]file, 0, len(d.durable)+len(d.unsynced))
	copyOf := func(f *file) *file {
		if f.copy == nil {
			memory = append(memory, file{
				identity: f.identity, visible: f.visible.clone(), durable: f.durable.clone(), ghosts: f.ghosts,
				unsynced: slices.Clone(f.unsynced),
			})
			f.copy = &memory[len(memory)-1]
		}
		return f.copy
	}
	copied.durable = make(directory, len(d.durable))
	for i, n := range d.durable {
		copied.durable[i] = named{n.name, copyOf(n.file)}
	}
	copied.files = slices.Clone(copied.durable)
	for _, change := range d.unsynced {
		change.file = copyOf(change.file)
		copied.unsynced = append(copied.unsynced, change)
		copied.files.apply(change)
	}
	for _, n := range d.durable {
		n.file.copy = nil
	}
	for _, change := range d.unsynced {
		change.file.copy = nil
	}
	copied.serial = d.serial
	return copied
}

// MayShareFile reports whether a power loss could leave one file under two names, by keeping only the later of two
// changes to its name.
func (d *Disk) MayShareFile() bool {
	for i, later := range d.unsynced {
		renamed := func(earlier link) bool { return earlier.file == later.file && earlier.formerly != "" }
		if later.formerly != "" && !later.isRename && slices.ContainsFunc(d.unsynced[:i], renamed) {
			return true
		}
	}
	return false
}

// LoseUnsynced is the power loss in which nothing unsynced survives.
func (d *Disk) LoseUnsynced() { d.cutPower(func() severity { return severity{} }) }

// severity gives the odds, in eighths, that an unsynced change is kept whole or torn. Otherwise it is dropped.
type severity struct{ kept, torn int }

func (d *Disk) drawSeverity() severity {
	choices := [...]severity{{0, 0}, {0, 0}, {8, 0}, {4, 0}, {7, 0}, {7, 1}, {3, 3}, {0, 8}}
	return choices[d.random.IntN(len(choices))]
}

func (d *Disk) cutPower(draw func() severity) {
	odds := draw()
	keeps := map[*file]string{} // The name that a file still has, if its last Rename was undone.
	for _, change := range d.unsynced {
		if change.isRename {
			change.formerly = cmp.Or(keeps[change.file], change.formerly)
			keeps[change.file] = change.formerly
		}
		if d.random.IntN(8) < odds.kept {
			d.durable.apply(change)
			delete(keeps, change.file)
		}
	}
	d.files, d.unsynced = slices.Clone(d.durable), nil
	for _, n := range d.files {
		f := n.file
		d.settle(f, draw())
		f.failed = false
		f.dropCache()
	}
}

// settle decides the fate of every unsynced write to the file.
func (d *Disk) settle(f *file, odds severity) {
	if d.random.IntN(8) < odds.kept {
		f.durable.size = max(f.durable.size, f.visible.size)
	}
	for _, waiting := range f.unsynced {
		for at := waiting.from; at < waiting.to; at += blockBytes {
			switch fate := d.random.IntN(8); {
			case fate < odds.kept:
				f.save(waiting.cut(at, at+blockBytes))
			case fate < odds.kept+odds.torn:
				f.save(extentOf(d.Pool, at, d.tear(f.durable.block(at), waiting.block(at))))
			}
		}
	}
	f.unsynced = nil
}

// tear mixes a block's old and new contents: by sectors, at any byte, or with noise.
func (d *Disk) tear(torn, written []byte) []byte {
	cut := d.random.IntN(max(used(written), 1))
	switch d.random.IntN(4) {
	case 0:
		for at := 0; at < blockBytes; at += sectorBytes {
			if d.random.IntN(2) == 0 {
				copy(torn[at:at+sectorBytes], written[at:])
			}
		}
	case 1:
		copy(torn[:cut], written)
	case 2:
		copy(torn[cut:], written[cut:])
	case 3:
		copy(torn[:cut], written)
		for at := cut; at < (cut/sectorBytes+1)*sectorBytes; at++ {
			torn[at] = byte(d.random.Uint32())
		}
	}
	return torn
}
