package archive

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
)

// everything is more names than any archive has.
const everything = 1 << 40

func (b *bucket) ListAfter(prefix, after string, most int) ([]string, error) {
	const pageNames = 1000
	ctx, progress := b.patience.untilSilent()
	defer progress.end()
	var names []string
	options := minio.ListObjectsOptions{Prefix: b.prefix + prefix, Recursive: true, MaxKeys: min(most, pageNames)}
	if after != "" {
		options.StartAfter = b.prefix + after
	}
	for object := range b.client.ListObjectsIter(ctx, b.name, options) {
		if object.Err != nil {
			return nil, b.explain(prefix, cmp.Or(context.Cause(ctx), object.Err))
		}
		progress.note()
		if names = append(names, strings.TrimPrefix(object.Key, b.prefix)); len(names) == most {
			break
		}
	}
	// The listing ends without an error when its time is up, and part of one must not pass for the whole.
	if err := context.Cause(ctx); err != nil {
		return nil, b.explain(prefix, err)
	}
	isCutWrongly := len(names) == most && !slices.IsSorted(names)
	if slices.Sort(names); isCutWrongly || len(names) > 0 && names[0] <= after {
		return nil, b.explain(prefix, errors.New("for so many objects the store must list names in order, and honour start-after"))
	}
	return names, nil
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
