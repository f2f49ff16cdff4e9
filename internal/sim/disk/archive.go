package disk

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// Archive is a simulated object store. It implements store.Archive.
type Archive struct {
	Hooks
	// WrongPercent is how often a Get returns, without an error, bytes that are flipped, short or from elsewhere.
	// As often, a Put of a new object succeeds and stores nothing, only its start, or all of it with a bit flipped.
	WrongPercent int
	// HasRoom, unless it is nil, is asked before each Put.
	HasRoom func(bytes int) bool
	// Removed is the names that Remove has taken. A checker may empty it.
	Removed []string
	// KeepsVersions makes it keep what is replaced or removed, until that is shredded.
	KeepsVersions bool

	random   *rand.Rand
	objects  map[string][]byte
	versions map[string][][]byte // The old ones.
	late     *lateUploads
	folders  map[string]bool  // Any that an object has ever been in, with its slash.
	spoilt   map[string]int64 // A byte of each of these objects cannot be read.
	// unsynced were left by a Put that failed. They can be read, and a directory's server might yet forget them.
	unsynced map[string]bool
}

// NewArchive returns an archive as `tideline found` leaves it, with only a marker. The seed decides that, and what its failures do.
func NewArchive(seed uint64) *Archive {
	a := NewBareArchive(seed)
	_, _ = store.MarkArchive(a, wire.ArchiveID(seed<<1|1)) // Without hooks it cannot fail.
	return a
}

// NewBareArchive returns a place with no object at all, such as a mount point.
func NewBareArchive(seed uint64) *Archive {
	return &Archive{
		random: rand.New(rand.NewPCG(seed, 1)), objects: map[string][]byte{}, folders: map[string]bool{},
		spoilt: map[string]int64{}, unsynced: map[string]bool{}, versions: map[string][][]byte{},
		late: &lateUploads{claims: map[string]bool{}},
	}
}

// Direct is the same objects, without the hooks or the wrong bytes.
func (a *Archive) Direct() *Archive {
	return &Archive{
		random: rand.New(rand.NewPCG(0, 1)), objects: a.objects, versions: a.versions, late: a.late,
		folders: a.folders, spoilt: a.spoilt, unsynced: a.unsynced,
	}
}

// Put implements store.Archive.
func (a *Archive) Put(name string, parts ...[]byte) error { return a.put(&upload{name: name}, parts) }

func (a *Archive) put(sent *upload, parts [][]byte) error {
	name, data := sent.name, slices.Concat(parts...)
	operation := Operation{Verb: Put, Name: name, Length: len(data)}
	if sent.data = data; store.HoldsEntries(name) {
		a.late.unanswered = append(a.late.unanswered, sent)
	}
	failure := a.before(operation)
	defer a.after(operation)
	if failure == nil {
		a.late.answer(sent)
	}
	if sent.isVoid {
		return cmp.Or(failure, errClaimRemoved)
	}
	if a.HasRoom != nil && !a.HasRoom(len(data)) {
		return cmp.Or(failure, store.ErrNoSpace)
	}
	if _, found := a.objects[name]; !found && a.WrongPercent > 0 && a.random.IntN(100) < a.WrongPercent {
		switch at := a.random.IntN(len(data)); a.random.IntN(3) {
		case 0:
			a.keep(name, slices.Clone(data[:at]))
		case 1:
			data[at] ^= 1 << a.random.IntN(8)
			a.keep(name, data)
		}
		return failure
	}
	if failure == nil || a.random.IntN(2) == 0 {
		_, replaces := a.objects[name]
		a.unsynced[name] = failure != nil && (!replaces || a.unsynced[name])
		a.keep(name, data)
		delete(a.spoilt, name)
	}
	return failure
}

func (a *Archive) keep(name string, data []byte) {
	a.keepVersion(name)
	delete(a.late.claims, name)
	folder, _ := path.Split(name)
	a.objects[name], a.folders[folder] = data, true
}

// Create implements store.Archive. One that fails may have taken effect.
func (a *Archive) Create(name string, data []byte) error {
	operation := Operation{Verb: Put, Name: name, Length: len(data)}
	failure := a.before(operation)
	defer a.after(operation)
	if _, found := a.objects[name]; found {
		return cmp.Or(failure, fmt.Errorf("%s: %w", name, store.ErrExists))
	}
	if failure == nil || a.random.IntN(2) == 0 {
		a.keep(name, slices.Clone(data))
	}
	return failure
}

// Sync implements store.Archive.
func (a *Archive) Sync(name string) error {
	delete(a.unsynced, name)
	return nil
}

// IsUnsynced reports whether an object is there only by a Put that failed.
func (a *Archive) IsUnsynced(name string) bool { return a.unsynced[name] }

// Get implements store.Archive.
func (a *Archive) Get(name string, offset int64, length int) ([]byte, error) {
	operation := Operation{Verb: Get, Name: name, Offset: offset, Length: length}
	if err := a.before(operation); err != nil {
		return nil, err
	}
	defer a.after(operation)
	if _, found := a.objects[name]; !found {
		return nil, fmt.Errorf("%s: %w", name, store.ErrNotFound)
	}
	if at, spoilt := a.spoilt[name]; spoilt && at >= offset && at-offset < int64(length) {
		return nil, fmt.Errorf("%s: %w", name, store.ErrUnreadable)
	}
	stored := a.Stored(name, offset, length)
	data := a.memory(len(stored))
	if copy(data, stored); len(data) == 0 || a.random.IntN(100) >= a.WrongPercent {
		return data, nil
	}
	switch at := a.random.IntN(len(data)); a.random.IntN(3) {
	case 0:
		data[at] ^= 1 << a.random.IntN(8)
	case 1:
		data = data[:at]
	case 2:
		names := a.Names()
		data = slices.Clone(a.Stored(names[a.random.IntN(len(names))], offset, length))
	}
	return data, nil
}

// List implements store.Archive.
func (a *Archive) List(prefix string) ([]string, error) {
	operation := Operation{Verb: ListObjects, Name: prefix}
	if err := a.before(operation); err != nil {
		return nil, err
	}
	defer a.after(operation)
	return slices.DeleteFunc(a.Names(), func(name string) bool { return !strings.HasPrefix(name, prefix) }), nil
}

// ListAfter implements store.Archive.
func (a *Archive) ListAfter(prefix, after string, most int) ([]string, error) {
	names, err := a.List(prefix)
	names = slices.DeleteFunc(names, func(name string) bool { return name <= after })
	return names[:min(len(names), most)], err
}

// Names lists every object, without the hooks.
func (a *Archive) Names() []string { return sortedKeys(a.objects) }

// Find names the first object that has a base name, in any folder.
func (a *Archive) Find(base string) (name string, found bool) {
	for _, folder := range sortedKeys(a.folders) {
		if _, found := a.objects[folder+base]; found {
			return folder + base, true
		}
	}
	return "", false
}

// Stored is Get without the hooks or the wrong bytes. It returns the object's own memory.
func (a *Archive) Stored(name string, offset int64, length int) []byte {
	object := a.objects[name]
	object = object[min(offset, int64(len(object))):]
	return object[:min(length, len(object))]
}

// FlipBit damages one bit, from 0 to 7, of a byte in an existing object.
func (a *Archive) FlipBit(name string, offset int64, bit int) { a.objects[name][offset] ^= 1 << bit }

// Spoil makes every read of one byte of an object fail, until the object is put again or mend is called.
func (a *Archive) Spoil(name string, offset int64) (mend func()) {
	a.spoilt[name] = offset
	return func() { delete(a.spoilt, name) }
}

// Spoilt reports whether an object has a byte that cannot be read.
func (a *Archive) Spoilt(name string) bool {
	_, spoilt := a.spoilt[name]
	return spoilt
}

// Remove implements store.Archive. One that fails may have taken effect.
func (a *Archive) Remove(name string) error {
	operation := Operation{Verb: RemoveObject, Name: name}
	failure := a.before(operation)
	defer a.after(operation)
	if failure == nil || a.random.IntN(2) == 0 {
		a.keepVersion(name)
		a.Lose(name)
		a.Removed = append(a.Removed, name)
	}
	return failure
}

// Lose is Remove without the hooks.
func (a *Archive) Lose(name string) {
	a.late.revoke(name)
	delete(a.objects, name)
}
