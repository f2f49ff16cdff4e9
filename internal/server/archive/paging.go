package archive

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"
	"unicode"

	"github.com/minio/minio-go/v7"
)

// everything is more names than any archive has.
const everything = 1 << 40

// pageNames is the most that a store lists in one response.
const pageNames = 1000

var errUnordered = errors.New("for so many objects the store must list names in order, and honour start-after")

func (b *bucket) ListAfter(prefix, after string, most int) ([]string, error) {
	var names []string
	for from := after; ; {
		more, beyond, err := b.listStretch(prefix, from, most-len(names), true)
		if errors.Is(err, errUnordered) && from != after {
			// Skipping is only a saving, and needs an order that not every store keeps: SeaweedFS lists logs/ before logs-old/.
			names = nil
			more, beyond, err = b.listStretch(prefix, after, most, false)
		}
		if err != nil {
			return nil, b.explain(prefix, err)
		}
		if names, from = append(names, more...), beyond; beyond == "" {
			slices.Sort(names)
			return names, nil
		}
	}
}

// listStretch, if it may skip, also stops in a large foreign folder, and then returns the name after which to go on.
func (b *bucket) listStretch(prefix, after string, most int, maySkip bool) (names []string, beyond string, err error) {
	ctx, progress := b.patience.untilSilent()
	defer progress.end()
	options := minio.ListObjectsOptions{Prefix: b.prefix + prefix, Recursive: true, MaxKeys: min(most, pageNames)}
	if after != "" {
		options.StartAfter = b.prefix + after
	}
	last, isOrdered, passed := after, true, 0
	for object := range b.client.ListObjectsIter(withPages(ctx, progress), b.name, options) {
		if object.Err != nil {
			return nil, "", cmp.Or(context.Cause(ctx), object.Err)
		}
		progress.note()
		name := strings.TrimPrefix(object.Key, b.prefix)
		last, isOrdered = name, isOrdered && name >= last
		if passed++; isListed(prefix, name) && (b.listsClaims || !isClaim(name, &object)) {
			names, passed = append(names, name), 0
		}
		switch {
		case after != "" && name <= after, len(names) == most && !isOrdered:
			return nil, "", errUnordered
		case len(names) == most:
			return names, "", nil
		case maySkip && passed >= pageNames && isOrdered && foreignFolder(prefix, name) != "":
			return names, max(name, foreignFolder(prefix, name)+string(unicode.MaxRune)), nil
		}
	}
	// The listing ends without an error when its time is up, and part of one must not pass for the whole.
	return names, "", context.Cause(ctx)
}

func (b *bucket) Remove(name string) error {
	ctx, progress := b.patience.untilSilent()
	defer progress.end()
	return b.explain(name, b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{}))
}

func (d directory) ListAfter(prefix, after string, most int) ([]string, error) {
	return d.listFirst(prefix, after, most, func() {})
}

// listFirst reads the whole folder, which has no order, and keeps only what it needs.
func (d directory) listFirst(prefix, after string, most int, advanced func()) (names []string, err error) {
	beyond := ""
	trim := func() {
		if slices.Sort(names); len(names) > most {
			names, beyond = names[:most], names[most]
		}
	}
	err = d.visit(prefix, advanced, func(name string) {
		if name > after && (beyond == "" || name < beyond) {
			if names = append(names, name); len(names) > 2*most {
				trim()
			}
		}
	})
	trim()
	return names, err
}

// Remove does not sync. An object that comes back after a power loss is removed again.
func (d directory) Remove(name string) error {
	target, err := d.locate(name)
	if err = cmp.Or(err, d.checkMounted()); err != nil {
		return err
	}
	if err := os.Remove(target); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (i impatient) Remove(name string) error {
	_, err := await(i, 0, func() (any, error) { return nil, i.archive.Remove(name) })
	return err
}

func (i impatient) ListAfter(prefix, after string, most int) ([]string, error) {
	return i.whileAdvancing(func(advanced func()) ([]string, error) { return i.archive.listFirst(prefix, after, most, advanced) })
}
