package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"

	"github.com/minio/minio-go/v7"

	"tideline/internal/core/storage/store"
)

// Create is a conditional put.
func (b *bucket) Create(name string, data []byte) error {
	_, err := b.create(name, data)
	return err
}

func (b *bucket) create(name string, data []byte) (etag string, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), b.patience.toMove(0))
	defer cancel()
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true}
	options.SetMatchETagExcept("*")
	info, err := b.client.Client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(data), int64(len(data)), options)
	if minio.ToErrorResponse(err).StatusCode == http.StatusPreconditionFailed {
		err = store.ErrExists
	}
	return info.ETag, b.explain(name, err)
}

// Create names the object by a link, which unlike a rename replaces nothing, on NFS too.
func (d directory) Create(name string, data []byte) error {
	target, err := d.locate(name)
	if err = cmp.Or(err, d.checkMounted()); err != nil {
		return err
	}
	partial := partialOf(target, rand.Text())
	defer os.Remove(partial)
	if err := d.writePartial(name, partial, [][]byte{data}, unchecked); err != nil {
		return err
	}
	if err := os.Link(partial, target); errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s: %w", target, store.ErrExists)
	} else if err != nil {
		return err
	}
	return d.syncFolders(name)
}

func (i impatient) Create(name string, data []byte) error {
	_, err := await(i, 0, func() (any, error) { return nil, i.archive.Create(name, data) })
	return err
}
