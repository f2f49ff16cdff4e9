// Package archive is store.Archive on a shared directory or in an S3-compatible store.
//
// Neither keeps a cache. A replica drops a segment on the strength of reading back its archived copy, so a read must
// show what the archive really holds.
package archive

import (
	"path"
	"strings"
	"sync/atomic"
	"time"

	"tideline/internal/core/storage/store"
	"tideline/internal/server/config"
	"tideline/internal/server/disk"
)

// Open returns the configured archive, or nil if there is none. It does not touch the archive, which may be down.
func Open(settings config.Archive, objects disk.Objects) (store.Archive, error) {
	switch {
	case settings.S3 != nil:
		return openBucket(*settings.S3, defaultPatience)
	case settings.Dir != "":
		return withTimeouts(directory{root: settings.Dir, objects: objects, wasMarked: new(atomic.Bool)}, defaultPatience), nil
	}
	return nil, nil
}

// patience is how long a call that moves no data may take.
type patience time.Duration

const (
	defaultPatience = patience(config.ArchivePatience)
	// bytesPerPatience is the least progress that a transfer to or from a directory must make in that time.
	bytesPerPatience = 16 << 20
	// largestRead bounds the time for a read that asks for more than any object holds.
	largestRead = 1 << 30
)

func (p patience) toMove(bytes int) time.Duration {
	return time.Duration(p) * time.Duration(1+min(bytes, largestRead)/bytesPerPatience)
}

// isListed reports whether a listing by a prefix has a name. It leaves out what others put in the same place: their folders, the
// objects by which consoles mark folders, and hidden files.
func isListed(prefix, name string) bool {
	folder, file := path.Split(name)
	isHidden := strings.HasPrefix(file, ".") && len(prefix) <= len(folder)
	return strings.HasPrefix(name, prefix) && file != "" && !isHidden && foreignFolder(prefix, name) == ""
}

// foreignFolder is store.ForeignFolder for the folders that a prefix does not name.
func foreignFolder(prefix, name string) string {
	top, _ := path.Split(prefix)
	if foreign := store.ForeignFolder(strings.TrimPrefix(name, top)); foreign != "" {
		return top + foreign
	}
	return ""
}
