package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/minio/minio-go/v7"
)

// In a bucket with versioning, a deletion only adds a marker, and every byte stays. See journal/decisions/removal/old-versions.md.

// versionWatch notes any sign that a bucket has versions. To ask would take one more permission, even of those who have none.
type versionWatch struct {
	http.RoundTripper
	seen atomic.Bool
}

func (w *versionWatch) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := w.RoundTripper.RoundTrip(request)
	if err == nil && (response.Header.Get("X-Amz-Version-Id") != "" || response.Header.Get("X-Amz-Delete-Marker") == "true") {
		w.seen.Store(true)
	}
	return response, err
}

// errNoVersions says that a bucket's versions cannot be listed, and that it has none.
var errNoVersions = errors.New("the bucket has no versions")

// visitVersions goes through the versions and markers of the names with a prefix that come after one, for as long as visit returns true.
func (b *bucket) visitVersions(prefix, after string, visit func(name string, version *minio.ObjectInfo) bool) error {
	ctx, progress := b.patience.untilSilent()
	defer progress.end()
	options := minio.ListObjectsOptions{Prefix: b.prefix + prefix, Recursive: true, WithVersions: true, MaxKeys: pageNames}
	if after != "" {
		options.StartAfter = b.prefix + after
	}
	for version := range b.client.ListObjectsIter(ctx, b.name, options) {
		switch status := minio.ToErrorResponse(version.Err).StatusCode; {
		case status == http.StatusNotImplemented, status == http.StatusForbidden && !b.versions.seen.Load():
			return errNoVersions
		case version.Err != nil:
			return b.explainVersions(prefix, cmp.Or(context.Cause(ctx), version.Err))
		}
		if progress.note(); !visit(strings.TrimPrefix(version.Key, b.prefix), &version) {
			return nil
		}
	}
	return b.explain(prefix, context.Cause(ctx)) // The listing ends without an error when its time is up.
}

func (b *bucket) ListRemains(prefix, after string, most int) (names []string, err error) {
	isOrdered := true
	err = b.visitVersions(prefix, after, func(name string, _ *minio.ObjectInfo) bool {
		last := len(names) - 1
		if name > after && isListed(prefix, name) && (last < 0 || name != names[last]) {
			names, isOrdered = append(names, name), isOrdered && (last < 0 || name > names[last])
		}
		return len(names) < most
	})
	switch {
	case err == errNoVersions:
		withClaims := *b
		withClaims.listsClaims = true
		return withClaims.ListAfter(prefix, after, most)
	case len(names) == most && !isOrdered:
		return nil, b.explain(prefix, errUnordered)
	}
	slices.Sort(names)
	return slices.Compact(names), err
}

// Shred looks again after it has deleted, since a store may acknowledge a deletion and only add a marker. Markers go last, or a Shred
// that was cut short would have brought the object back.
func (b *bucket) Shred(name string) error { return b.shred(name, false) }

func (b *bucket) ShredOlder(name string) error { return b.shred(name, true) }

func (b *bucket) shred(name string, sparesLatest bool) error {
	const mostRounds = 4
	for range mostRounds {
		var objects, markers []string
		var hasLatest bool
		err := b.visitVersions(name, "", func(found string, version *minio.ObjectInfo) bool {
			if sparesLatest && version.IsLatest {
				hasLatest = hasLatest || found == name
			} else if found == name && version.IsDeleteMarker {
				markers = append(markers, version.VersionID)
			} else if found == name {
				objects = append(objects, version.VersionID)
			}
			return true
		})
		switch {
		case err == errNoVersions && sparesLatest:
			return nil
		case err == errNoVersions:
			return b.Remove(name)
		case err != nil || len(objects)+len(markers) == 0:
			return err
		case sparesLatest && !hasLatest && len(objects) == 1:
			return nil
		case sparesLatest && !hasLatest:
			return b.explain(name, errors.New("the store does not say which version is the latest"))
		}
		for _, id := range slices.Concat(objects, markers) {
			if err := b.removeVersion(name, id); err != nil {
				return err
			}
		}
	}
	return b.explain(name, errors.New("the store still lists versions that it has been asked to delete"))
}

func (b *bucket) removeVersion(name, id string) error {
	ctx, progress := b.patience.untilSilent()
	defer progress.end()
	if id == "null" && !b.versions.seen.Load() {
		id = "" // That needs no permission about versions.
	}
	return b.explainVersions(name, b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{VersionID: id}))
}

func (b *bucket) explainVersions(name string, err error) error {
	if minio.ToErrorResponse(err).StatusCode == http.StatusForbidden {
		return fmt.Errorf("s3://%s/%s%s: %w (in a bucket with versioning, an erasure needs s3:ListBucketVersions and "+
			"s3:DeleteObjectVersion, and waits for any object lock to end)", b.name, b.prefix, name, err)
	}
	return b.explain(name, err)
}

// ListRemains finds none, since a directory keeps nothing of a file that is removed.
func (directory) ListRemains(string, string, int) ([]string, error) { return nil, nil }

func (d directory) Shred(name string) error { return d.Remove(name) }

func (directory) ShredOlder(string) error { return nil }

func (i impatient) ListRemains(prefix, after string, most int) ([]string, error) {
	return i.archive.ListRemains(prefix, after, most)
}

func (i impatient) Shred(name string) error { return i.Remove(name) }

func (i impatient) ShredOlder(name string) error { return i.archive.ShredOlder(name) }
