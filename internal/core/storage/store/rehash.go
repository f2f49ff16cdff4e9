package store

import (
	"errors"

	"tideline/internal/core/storage/hashtree"
	"tideline/internal/core/wire"
)

// HashEarlier is the job of giving a hash to the oldest segment that was archived without one.
//
// If the replica has the segment, the hash is of its own copy, and an object that differs is replaced. Otherwise the archive has
// the only copy, and the hash is of that, once every frame has passed its checks. ErrDamaged then says that one has not.
func (u Upload) HashEarlier(devices Devices, hasOwnCopy bool) (wire.Hash, error) {
	hash, err := u.putBlockList(devices, hasOwnCopy)
	if err != nil {
		return wire.Hash{}, err
	}
	return hash, u.PutEarlierPages(devices.Archive, hash)
}

// HashEarly is the job of giving a hash to a segment that this replica wants to drop before its turn.
func (u Upload) HashEarly(devices Devices) (*wire.Rehash, error) {
	hash, err := u.putBlockList(devices, true)
	return &wire.Rehash{Segment: u.Segment, Hash: hash, InTree: hash, GivenUpBytes: u.GivenUp.BytesIn(u.Segment)}, err
}

func (u Upload) putBlockList(devices Devices, hasOwnCopy bool) (wire.Hash, error) {
	if err := CheckIdentity(devices.Archive, u.ID); err != nil {
		return wire.Hash{}, err
	}
	frames, err := u.readEarlier(devices, hasOwnCopy)
	if err != nil {
		return wire.Hash{}, err
	}
	segment, name := objectOf(frames), ArchiveName(u.History, u.Segment)
	if hasOwnCopy {
		err = u.putSegment(devices, segment)
	} else {
		err = object{name, segment}.compare(devices, u.ChunkBytes)
	}
	if err != nil {
		return wire.Hash{}, err
	}
	list := blockListOf(segment)
	return wire.HashOf(list), PutVerified(devices.Archive, HashesName(u.History, hashtree.Above(u.Segment, 0)), u.ChunkBytes, list)
}

func (u Upload) putSegment(devices Devices, content Parts) error {
	devices = Devices{Archive: devices.Archive}.fenced(u.History)
	if amended, _ := u.Hashes.AmendmentOf(u.Segment); amended.Former.IsZero() {
		devices.blankedAs = amended.Actual
	}
	return object{ArchiveName(u.History, u.Segment), content}.put(devices, u.ChunkBytes)
}

func (u Upload) readEarlier(devices Devices, hasOwnCopy bool) ([]wire.Frame, error) {
	if hasOwnCopy {
		return u.readFrames(devices.Disk)
	}
	return u.scan(UnverifiedArchive(devices.Archive, u.History), WholeSegment(u.Segment))
}

// MatchOwnCopy makes the object of a segment that has no hash the same as this replica's copy.
func (u Upload) MatchOwnCopy(devices Devices) error {
	if err := CheckIdentity(devices.Archive, u.ID); err != nil {
		return err
	}
	frames, err := u.readFrames(devices.Disk)
	if err != nil {
		return err
	}
	if err := u.putSegment(devices, objectOf(frames)); err != nil {
		return err
	}
	// The archive may have been unmounted meanwhile.
	return Check{Segment: u.Segment, ID: u.ID}.Run(devices.Archive, &ArchiveReader{History: u.History})
}

// PutEarlierPages stores the pages that such a segment's hash finishes, if any.
func (u Upload) PutEarlierPages(archive Archive, hash wire.Hash) error {
	if err := CheckIdentity(archive, u.ID); err != nil {
		return err
	}
	for _, page := range objectsOf(u.History, u.Hashes.Earlier.Add(u.Segment, hash)) {
		if err := PutVerified(archive, page.name, u.ChunkBytes, page.content...); err != nil {
			return err
		}
	}
	return nil
}

// MendInPart is the job of mending the object of a segment that has a hash, and of which a part has been given up. It returns
// the hash that the log must record before anyone can read what is left, or nil if the recorded one will do.
//
// It leaves the block list to be computed again by the next reader. Until the log has the old hash, a page may need the old list.
func (u Upload) MendInPart(devices Devices) (*wire.Rehash, error) {
	if err := CheckIdentity(devices.Archive, u.ID); err != nil {
		return nil, err
	}
	frames, err := u.readFrames(devices.Disk)
	if err != nil || len(frames) == 0 {
		return nil, err
	}
	segment, reader := objectOf(frames), ArchiveReader{History: u.History, Hashes: u.Hashes}
	rehash := &wire.Rehash{Segment: u.Segment, Hash: wire.HashOf(blockListOf(segment)), GivenUpBytes: u.GivenUp.BytesIn(u.Segment)}
	if rehash.InTree, err = reader.HashInTree(devices.Archive, u.Segment); err != nil {
		return nil, err
	}
	recorded := rehash.InTree
	if exception, found := u.Hashes.ExceptionFor(u.Segment); found {
		recorded = exception.Actual
	}
	if recorded == rehash.Hash {
		rehash = nil
	} else if _, err := u.scan(reader.Medium(devices.Archive), WholeSegment(u.Segment)); !errors.Is(err, ErrDamaged) {
		return nil, err // An object that gives all that is left may have more, so it stays.
	}
	return rehash, u.putSegment(devices, segment)
}
