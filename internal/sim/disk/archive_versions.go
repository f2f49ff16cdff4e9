package disk

import (
	"slices"
	"strings"
)

func (a *Archive) keepVersion(name string) {
	if old, found := a.objects[name]; found && a.KeepsVersions {
		a.versions[name] = append(a.versions[name], old)
	}
}

// OldVersions visits each, without the hooks.
func (a *Archive) OldVersions(visit func(name string, data []byte)) {
	for _, name := range sortedKeys(a.versions) {
		for _, data := range a.versions[name] {
			visit(name, data)
		}
	}
}

// ListRemains implements store.Archive.
func (a *Archive) ListRemains(prefix, after string, most int) ([]string, error) {
	operation := Operation{Verb: ListObjects, Name: prefix}
	if err := a.before(operation); err != nil {
		return nil, err
	}
	defer a.after(operation)
	names := slices.Concat(sortedKeys(a.versions), sortedKeys(a.late.claims))
	slices.Sort(names)
	names = slices.DeleteFunc(slices.Compact(names), func(name string) bool { return !strings.HasPrefix(name, prefix) || name <= after })
	return names[:min(len(names), most)], nil
}

// Shred implements store.Archive.
func (a *Archive) Shred(name string) error {
	err := a.Remove(name)
	if err == nil {
		delete(a.versions, name)
	}
	return err
}

// ShredOlder implements store.Archive. It also stands for the removal of the claims on an object that has been replaced.
func (a *Archive) ShredOlder(name string) error {
	operation := Operation{Verb: RemoveObject, Name: name}
	if err := a.before(operation); err != nil {
		return err
	}
	defer a.after(operation)
	a.late.revoke(name)
	delete(a.versions, name)
	return nil
}
