package store

import (
	"errors"
	"slices"
	"strconv"
	"strings"

	"tideline/internal/core/wire"
)

// A backup that is copied over a directory's files puts old bytes in them and leaves their identities as they were. But a
// copy cannot take back a name. So one file, whose content does not matter, is named for the manifest's generation, and is
// renamed in every seal. After such a copy either it is still there, ahead of the manifest, or it has been
// deleted, and the file that the manifest names is gone. The backup's own file, if it has one, has another identity.
//
// The name is synced before the seal ends, or a power loss could take it back to what a recent backup has.
// That sync cannot run beside the manifest's: a name that became durable first would accuse an intact disk.
//
// A file system can be too full to rename a file, and still take writes. To wait would block the record that frees the room. So
// the file is deleted instead, which needs no room and gives away every earlier backup. Nothing then tells a backup of this time
// from the disk itself. Its manifest says so, and a replica that starts from such a manifest is not given the benefit of the doubt.
const generationPrefix = "generation-"

// generationFile is the generation that such a file is named for. 0 is the name that it is made under, and says nothing.
type generationFile uint64

func (g generationFile) name() string { return generationPrefix + strconv.FormatUint(uint64(g), 10) }

// naming is the file that follows a running replica's manifest.
type naming struct {
	file     generationFile
	identity uint64 // 0 while there is no such file.
}

// ensureFile makes the file if there is none, and there is room. It gets a block, so that nobody clears it away as empty.
func (n *naming) ensureFile(disk Disk) error {
	if n.identity != 0 {
		return nil
	}
	n.file = 0
	if err := disk.Allocate(n.file.name(), wire.BlockBytes); err != nil && !errors.Is(err, ErrNoSpace) {
		return err
	}
	identity, err := disk.Identity(n.file.name())
	if err != nil && !errors.Is(err, ErrNotFound) {
		return err
	}
	if err := disk.SyncDirectory(); err != nil {
		return err
	}
	n.identity = identity
	return nil
}

func (n *naming) recordIn(m *Manifest) {
	m.GenerationFile, m.Unnamed = n.identity, n.identity == 0
}

// follow durably names the file for the manifest that is on disk, or else gives the file up. If somebody has deleted it, the
// log goes on: the next start finds that out.
func (n *naming) follow(disk Disk, m *Manifest) error {
	next := generationFile(m.Generation)
	if n.identity == 0 || n.file == next {
		return nil
	}
	switch err := disk.Rename(n.file.name(), next.name()); {
	case errors.Is(err, ErrNotFound):
		return nil
	case errors.Is(err, ErrNoSpace):
		if err := n.giveUp(disk, m); err != nil {
			// Not even deleting segments would cure this disk, so the error must not pass for one that can be waited out.
			return errors.New("the generation file can be neither renamed nor given up: " + err.Error())
		}
		return nil
	case err != nil:
		return err
	}
	n.file = next
	return disk.SyncDirectory()
}

// giveUp changes the manifest first, since a crash would otherwise leave one that names a missing file.
func (n *naming) giveUp(disk Disk, m *Manifest) error {
	stale := n.file
	*n = naming{}
	n.recordIn(m)
	if err := m.amend(disk); err != nil {
		return err
	}
	return removeGenerationFiles(disk, []generationFile{stale})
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
		digits, mayBeOne := strings.CutPrefix(name, generationPrefix)
		if !mayBeOne {
			continue
		}
		number, _ := strconv.ParseUint(digits, 10, 64)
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

// showCopy reports whether the files contradict a manifest that should be of this generation. A crash may leave a file that
// was being given up, so beside a manifest that is in doubt anyway, such a file says nothing.
func (f generationFiles) showCopy(m *Manifest, generation uint64) bool {
	isAhead := func(file generationFile) bool { return uint64(file) > generation }
	isReplaced := f.own == 0 && len(f.others) > 0 && !m.Unnamed && !m.MayBeOld
	return f.isGone || isReplaced || isAhead(f.own) || slices.ContainsFunc(f.others, isAhead)
}

// naming is the one that a run begins with.
func (f generationFiles) naming(m *Manifest) naming {
	if f.own == 0 {
		return naming{}
	}
	return naming{file: f.own, identity: m.GenerationFile}
}

// saveWithGenerationFile saves a run's first manifest, and leaves just one generation file, named for it. The evidence of a
// copy goes only once the verdict is durable.
func (m *Manifest) saveWithGenerationFile(disk Disk, files generationFiles, save func(Disk) error) (naming, error) {
	named := files.naming(m)
	if err := named.ensureFile(disk); err != nil {
		return named, err
	}
	named.recordIn(m)
	if err := save(disk); err != nil {
		return named, err
	}
	if err := removeGenerationFiles(disk, files.others); err != nil {
		return named, err
	}
	err := named.follow(disk, m)
	return named, err
}

// LiftDoubt takes the operator's word that a stopped replica's directory is no backup, though no generation file can show that.
func (s *Survey) LiftDoubt(disk Disk) error {
	m, err := readManifest(disk)
	if err != nil || s.Copied || !m.Unnamed && !m.MayBeOld {
		return err
	}
	if err := removeGenerationFiles(disk, s.generationFiles.others); err != nil {
		return err
	}
	m.Unnamed, m.MayBeOld = false, false
	return m.amend(disk)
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
// It counts as a cut, so that the floor records of such a life, which had another salt, do not pass for destroyed ones.
func (m *Manifest) createFirst(disk Disk) error {
	m.Cut = m.Generation
	stale, err := findGenerationFiles(disk, 0)
	if err != nil {
		return err
	}
	if err := removeGenerationFiles(disk, stale.others); err != nil {
		return err
	}
	return m.create(disk)
}
