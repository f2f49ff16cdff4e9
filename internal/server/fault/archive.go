package fault

import (
	"errors"

	"tideline/internal/core/storage/store"
)

var errNoArchive = errors.New("the archive cannot be reached (injected)")

// Archive subjects an archive to Set.NoArchive.
func (i *Injector) Archive(healthy store.Archive) store.Archive { return archive{healthy, i} }

type archive struct {
	store.Archive
	injector *Injector
}

func (a archive) Put(name string, parts ...[]byte) error {
	return a.unlessCutOff(func() error { return a.Archive.Put(name, parts...) })
}

func (a archive) PutChecked(name string, check func() error, parts ...[]byte) error {
	return a.unlessCutOff(func() error { return a.Archive.PutChecked(name, check, parts...) })
}

func (a archive) unlessCutOff(upload func() error) error {
	if set, _ := a.injector.current(); set.NoArchive {
		return errNoArchive
	}
	return upload()
}
