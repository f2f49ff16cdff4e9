package anchor

import (
	"cmp"
	"errors"
	"io"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/server/disk"
)

func isUnreadable(err error) bool { return errors.Is(disk.ClassifyRead(err), store.ErrUnreadable) }

// salvage parses a file that has a bad sector. Such a block counts as one whose checksum fails does. It is then written whole,
// since to write only a record the kernel would first have to read the rest.
func (f *File) salvage(device io.ReaderAt) error {
	data := make([]byte, fileBytes)
	var lost []int64
	var cause error
	for at := int64(0); at < fileBytes; at += wire.BlockBytes {
		block := data[at:][:wire.BlockBytes]
		if _, err := device.ReadAt(block, at); isUnreadable(err) {
			clear(block)
			lost, cause = append(lost, at), cmp.Or(cause, err)
		} else if err != nil {
			return err
		}
	}
	if f.parse(data); f.latest.serial == 0 {
		return cause // Nothing shows that the file is ours, or that the whole device will not come back.
	}
	for _, at := range lost {
		if _, err := f.file.WriteAt(data[at:][:wire.BlockBytes], at); err != nil {
			return err
		}
	}
	return f.syncData(f.file)
}
