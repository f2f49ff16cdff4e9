package disk

import (
	"errors"
	"slices"
)

var errClaimRemoved = errors.New("the upload's claim has been removed")

// upload is a Put of entries. One whose sender has died, or has seen it fail, may land at any later time.
type upload struct {
	name      string
	data      []byte
	isClaimed bool
	isVoid    bool // Its claim has been removed.
}

type lateUploads struct {
	claims     map[string]bool // The names that have a claim, and no object.
	unanswered []*upload
}

func (l *lateUploads) answer(sent *upload) {
	l.unanswered = slices.DeleteFunc(l.unanswered, func(other *upload) bool { return other == sent })
}

// revoke voids the claimed uploads of a name.
func (l *lateUploads) revoke(name string) {
	delete(l.claims, name)
	l.unanswered = slices.DeleteFunc(l.unanswered, func(sent *upload) bool {
		sent.isVoid = sent.isClaimed && sent.name == name
		return sent.isVoid
	})
}

// PutChecked implements store.Archive.
func (a *Archive) PutChecked(name string, check func() error, parts ...[]byte) error {
	if _, found := a.objects[name]; !found {
		a.late.claims[name] = true
	}
	if err := check(); err != nil {
		return err
	}
	if _, found := a.objects[name]; !found && !a.late.claims[name] {
		return errClaimRemoved
	}
	return a.put(&upload{name: name, isClaimed: true}, parts)
}

// LateUploads visits those that could still land, without the hooks.
func (a *Archive) LateUploads(visit func(name string, data []byte)) {
	for _, sent := range a.late.unanswered {
		visit(sent.name, sent.data)
	}
}
