package archive

import (
	"errors"
	"net/http"

	"github.com/minio/minio-go/v7"

	"tideline/internal/core/storage/store"
)

// A bucket can finish an upload long after its sender has died, and nothing can call it back. So entries only ever replace an object,
// by If-Match, and if there is none an empty one is made first. Once a purge has removed that, the upload fails wherever it is.
// See journal/bugs/removal/t-secure-1-a-late-upload.md.

var errNoETags = errors.New("the store does not describe its objects")

// isClaim wants an ETag too, so that a listing which gives only names hides nothing.
func isClaim(name string, listed *minio.ObjectInfo) bool {
	return listed.Size == 0 && listed.ETag != "" && store.HoldsEntries(name)
}

func (b *bucket) PutChecked(name string, check func() error, parts ...[]byte) (err error) {
	const mostTries = 3 // Another replica may be putting the same object.
	var refused string
	for range mostTries {
		etag, isNew, trouble := b.claim(name)
		if trouble == errNoETags {
			return b.Put(name, parts...)
		} else if trouble == nil {
			trouble = check()
		}
		if trouble != nil {
			return trouble
		}
		if etag == refused && !isNew { // Nothing had changed, so this store cannot do If-Match. It is left to the repeated purges.
			return b.Put(name, parts...)
		}
		switch err = b.putIf(name, etag, parts); minio.ToErrorResponse(err).StatusCode {
		case http.StatusPreconditionFailed, http.StatusNotImplemented:
			refused = etag
		case http.StatusConflict, http.StatusNotFound:
		default:
			return b.explain(name, err)
		}
	}
	return b.explain(name, err)
}

// claim returns the ETag of the object, or of a new claim.
func (b *bucket) claim(name string) (etag string, isNew bool, err error) {
	if etag, err = b.etagOf(name); !errors.Is(err, store.ErrNotFound) {
		return etag, false, err
	}
	if etag, err = b.create(name, nil); errors.Is(err, store.ErrExists) {
		etag, err = b.etagOf(name)
	}
	return etag, true, err
}

func (b *bucket) etagOf(name string) (string, error) {
	ctx, progress := b.patience.untilSilent()
	defer progress.end()
	info, err := b.client.StatObject(ctx, b.name, b.prefix+name, minio.StatObjectOptions{})
	if minio.ToErrorResponse(err).StatusCode == http.StatusNotImplemented {
		return "", errNoETags
	}
	return info.ETag, b.explain(name, err)
}
