package anchor

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"log/slog"
	"slices"
	"time"

	"tideline/internal/core/base/timing"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// A copy of the anchor in the archive outlives the rollback of a whole machine. It is only a help: the archive may be down,
// and promise 5 cannot wait for it.
//
// Whoever can write to the archive must not be able to make disks count as lost. So the copy is signed with the anchor's ID,
// which it leaves out, and which only the machine knows. A copy that this anchor did not sign may be from a later anchor than this
// machine's image knows of, so the disk is held against it too (store.CheckOtherAnchor). With security, the replica's key tells
// that from a forgery. See journal/bugs/archive/K35-forged-copies-of-anchors.md.

// Key is a replica's own, which its later machines have too, or have from the same authority.
type Key interface {
	Sign(statement []byte) ([]byte, error)
	VerifyOwn(statement, signature []byte) error
}

// maxCopyBytes leaves room for a long chain of certificates.
const maxCopyBytes = 64 << 10

// seal is the record without its secrets or its vote, then the key's signature if there is a key, and then the anchor's.
func seal(r record, key Key) ([]byte, error) {
	id := r.anchor.ID
	r.anchor.ID, r.anchor.ProofKeys, r.anchor.KeyGeneration, r.anchor.Voted = 0, wire.ProofKeys{}, 0, 0
	data := r.encode()
	if key == nil {
		return sign(data, id), nil
	}
	signature, err := key.Sign(statement(r.owner, data))
	return sign(append(data, signature...), id), err
}

func statement(owner store.Owner, encoded []byte) []byte {
	return store.Statement(store.AnchorName(owner), sha256.Sum256(encoded))
}

// checkOther says why a whole copy that this anchor did not sign must be a forgery, if it must. Until this anchor has put a copy
// there with the key's signature, a true one may lack that.
func (f *File) checkOther(sealed []byte) error {
	own := f.current()
	if f.Key == nil || !own.hasSignedCopy {
		return nil
	}
	length := int(recordLength(sealed))
	return f.Key.VerifyOwn(statement(own.owner, sealed[:length]), sealed[length:max(length, len(sealed)-sha256.Size)])
}

func sign(data []byte, anchorID uint64) []byte {
	signer := hmac.New(sha256.New, binary.LittleEndian.AppendUint64(nil, anchorID))
	signer.Write(data)
	return signer.Sum(slices.Clip(data))
}

func isSignedBy(sealed []byte, anchorID uint64) bool {
	return anchorID != 0 && hmac.Equal(sealed, sign(sealed[:max(0, len(sealed)-sha256.Size)], anchorID))
}

// Recall brings Found up to the archive's copy, if that is further along and comes in time. A copy that another anchor signed
// goes to Other instead.
func (f *File) Recall(archive store.Archive, log *slog.Logger) {
	owner := f.current().owner
	data, err := briefly(func() ([]byte, error) { return archive.Get(store.AnchorName(owner), 0, maxCopyBytes) })
	if errors.Is(err, store.ErrNotFound) {
		return
	} else if err != nil {
		log.Warn("starting without the archive's copy of the anchor", "error", err)
		return
	}
	copied, whole := decode(data, owner)
	if !whole {
		return
	}
	if !isSignedBy(data, f.Found.ID) {
		if err := f.checkOther(data); err != nil {
			log.Warn("ignoring the archive's copy of the anchor, which this replica did not sign", "object", store.AnchorName(owner), "error", err)
		} else {
			f.Other = copied.anchor
		}
		return
	}
	f.Found = f.Found.Recalling(copied.anchor)
}

// OwnCopy is store.Devices.ArchivedAnchor.
func (f *File) OwnCopy(archive store.Archive) (store.Anchor, error) {
	own := f.current()
	data, err := archive.Get(store.AnchorName(own.owner), 0, maxCopyBytes)
	if copied, whole := decode(data, own.owner); err == nil && whole && isSignedBy(data, own.anchor.ID) {
		return copied.anchor, nil
	}
	return store.Anchor{}, err
}

// ReadCopy returns the archive's copy of a replica's anchor, whoever signed it.
func ReadCopy(archive store.Archive, owner store.Owner) (store.Anchor, error) {
	data, err := archive.Get(store.AnchorName(owner), 0, maxCopyBytes)
	copied, whole := decode(data, owner)
	if err == nil && !whole {
		err = store.ErrDamaged
	}
	return copied.anchor, err
}

// Mirror copies the anchor to the archive as it changes, and once more when the context ends. It leaves the copy alone until
// this run is admitted, since Recall may have missed a better one.
func (f *File) Mirror(ctx context.Context, archive store.Archive, log *slog.Logger) {
	mirroring := store.Mirroring{Copied: f.current().anchor}
	for failing := false; ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-time.After(timing.AnchorArchivePause):
		}
		latest := f.current()
		if !latest.anchor.IsNewsTo(mirroring.Copied) {
			continue
		}
		var there store.Anchor // One that cannot be read is replaced, and a stop has no time to read it.
		if ctx.Err() == nil {
			there, _ = briefly(func() (store.Anchor, error) { return f.OwnCopy(archive) })
		}
		if !mirroring.MayReplace(there, latest.anchor) {
			continue
		}
		err := f.putUntil(ctx, archive, latest)
		if err == nil {
			f.noteCopy()
			mirroring.Copied = latest.anchor
		} else if !failing {
			log.Warn("the anchor could not be copied to the archive", "error", err)
		}
		failing = err != nil
	}
}

func (f *File) noteCopy() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if isSigned := f.Key != nil; f.latest.hasSignedCopy != isSigned {
		f.latest.hasSignedCopy = isSigned
		f.noteChange()
	}
}

// putUntil waits for the archive until the context ends, and then briefly.
func (f *File) putUntil(ctx context.Context, archive store.Archive, r record) error {
	sealed, err := seal(r, f.Key)
	if err != nil {
		return err
	}
	done := make(chan error, 1)
	go func() { done <- archive.Put(store.AnchorName(r.owner), sealed) }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		_, err := briefly(func() ([]byte, error) { return nil, <-done })
		return err
	}
}

// briefly gives up on a call to the archive long before the archive itself would.
func briefly[T any](call func() (T, error)) (none T, _ error) {
	type result struct {
		data T
		err  error
	}
	done := make(chan result, 1)
	go func() {
		data, err := call()
		done <- result{data, err}
	}()
	select {
	case r := <-done:
		return r.data, r.err
	case <-time.After(timing.AnchorArchiveWait):
		return none, errors.New("the archive did not answer in time")
	}
}
