package store

import (
	"errors"
	"slices"
	"strconv"
	"strings"

	"tideline/internal/wire"
)

// A backup that is copied over a directory's files puts old bytes in them and leaves their identities as they were. But a
// copy cannot take back a name. So one file, whose content does not matter, is named for the manifest's generation, and is
// renamed before anything is acknowledged. After such a copy either it is still there, ahead of the manifest, or it has been
// deleted, and the file that the manifest names is gone. The backup's own file, if it has one, has another identity.
//
// The name is synced before the acknowledgement too, or a power loss could take it back to what a recent backup has.
// That sync cannot run beside the manifest's: a name that became durable first would accuse an intact disk.
const generationPrefix = "generation-"

// generationFile is the generation that such a file is named for. 0 is the name that it is made under, and says nothing.
type generationFile uint64

func (g generationFile) name() string { return generationPrefix + strconv.FormatUint(uint64(g), 10) }

// advance returns the name that the file has afterwards. Without room to rename it, or if somebody has deleted it, the
// log goes on: the file is only evidence, for the next start.
func (g generationFile) advance(disk Disk, generation uint64) (generationFile, error) {
	next := generationFile(generation)
	if next == g {
		return g, nil
	}
	err := disk.Rename(g.name(), next.name())
	if errors.Is(err, ErrNoSpace) || errors.Is(err, ErrNotFound) {
		return g, nil
	}
	return next, err
}

// generationFiles is those that a directory has.
type generationFiles struct {
	own    generationFile // The one with the identity that the manifest names, or 0.
	others []generationFile
	isGone bool // The manifest names a file, and none has that identity.
}

func findGenerationFiles(disk Disk, identity uint64) (found generationFiles, err error) {
	names, err := disk.List()
	if err != nil {
		return found, err
	}
	return generationFilesAmong(names, disk, identity)
}

func generationFilesAmong(names []string, disk Disk, identity uint64) (found generationFiles, err error) {
	found.isGone = identity != 0
	for _, name := range names {
		number, _ := strconv.ParseUint(strings.TrimPrefix(name, generationPrefix), 10, 64)
		file := generationFile(number)
		if file.name() != name {
			continue
		}
		its, err := disk.Identity(name)
		if err != nil {
			return found, err
		}
		found.isGone = found.isGone && its != identity
		switch {
		case file == 0:
		case its == identity && found.own == 0:
			found.own = file
		default:
			found.others = append(found.others, file)
		}
	}
	return found, nil
}

// showCopy reports whether the files contradict a manifest that should be of this generation.
func (f generationFiles) showCopy(generation uint64) bool {
	isAhead := func(file generationFile) bool { return uint64(file) > generation }
	isReplaced := f.own == 0 && len(f.others) > 0
	return f.isGone || isReplaced || isAhead(f.own) || slices.ContainsFunc(f.others, isAhead)
}

// saveWithGenerationFile saves a run's first manifest, and leaves just one generation file, named for it. The evidence of a
// copy goes only once the verdict is durable. It returns the name that the file has.
func (m *Manifest) saveWithGenerationFile(disk Disk, files generationFiles, save func(Disk) error) (generationFile, error) {
	if files.own == 0 {
		if err := m.makeGenerationFile(disk); err != nil {
			return 0, err
		}
	}
	if err := save(disk); err != nil {
		return 0, err
	}
	if err := removeGenerationFiles(disk, files.others); err != nil {
		return 0, err
	}
	own, err := files.own.advance(disk, m.Generation)
	if err != nil {
		return 0, err
	}
	if uint64(own) > m.Generation { // There was no room to rename it, and it would accuse the next run too.
		m.GenerationFile = 0
		return 0, removeGenerationFiles(disk, []generationFile{own})
	}
	return own, disk.SyncDirectory()
}

// makeGenerationFile gives the file a block, so that nobody clears it away as empty. A full disk starts without one.
func (m *Manifest) makeGenerationFile(disk Disk) error {
	name := generationFile(0).name()
	if err := disk.Allocate(name, wire.BlockBytes); err != nil && !errors.Is(err, ErrNoSpace) {
		return err
	}
	identity, err := disk.Identity(name)
	if err != nil && !errors.Is(err, ErrNotFound) {
		return err
	}
	m.GenerationFile = identity
	return disk.SyncDirectory()
}

func removeGenerationFiles(disk Disk, files []generationFile) error {
	if len(files) == 0 {
		return nil
	}
	for _, file := range files {
		if err := disk.Remove(file.name()); err != nil {
			return err
		}
	}
	return disk.SyncDirectory()
}

// createFirst writes a new cluster's first manifest, which no file of an earlier life must contradict.
func (m *Manifest) createFirst(disk Disk) error {
	stale, err := findGenerationFiles(disk, 0)
	if err != nil {
		return err
	}
	if err := removeGenerationFiles(disk, stale.others); err != nil {
		return err
	}
	return m.create(disk)
}
