package disk

import (
	"slices"
	"strings"
)

// directory is files in order of name. It is no map, since a run copies and lists thousands of them.
type directory []named

type named struct {
	name string
	file *file
}

func (dir directory) search(name string) (at int, found bool) {
	return slices.BinarySearchFunc(dir, name, func(n named, name string) int { return strings.Compare(n.name, name) })
}

// get returns nil if no file has the name.
func (dir directory) get(name string) *file {
	if at, found := dir.search(name); found {
		return dir[at].file
	}
	return nil
}

func (dir *directory) set(name string, f *file) {
	if at, found := dir.search(name); found {
		(*dir)[at].file = f
	} else {
		*dir = slices.Insert(*dir, at, named{name, f})
	}
}

func (dir *directory) remove(name string) {
	if at, found := dir.search(name); found {
		*dir = slices.Delete(*dir, at, at+1)
	}
}

func (dir *directory) apply(change link) {
	if change.removed {
		dir.remove(change.name)
	} else {
		dir.remove(change.formerly)
		dir.set(change.name, change.file)
	}
}

func (dir directory) names() []string {
	names := make([]string, len(dir))
	for i, n := range dir {
		names[i] = n.name
	}
	return names
}
