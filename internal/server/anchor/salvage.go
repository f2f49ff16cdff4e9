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

// salvage reads a file that has a bad sector. Such a block counts as one whose checksum fails does. It is then written whole,
// since to write only a record the kernel would first have to read the rest.
func (f *File) salvage(device io.ReaderAt) (data []byte, _ error) {
	var lost []int64
	var cause error
	var isOurs bool
	for at := int64(0); at < longFileBytes; at += wire.BlockBytes {
		block := make([]byte, wire.BlockBytes)
		if _, err := device.ReadAt(block, at); isUnreadable(err) {
			clear(block)
			lost, cause = append(lost, at), cmp.Or(cause, err)
		} else if errors.Is(err, io.EOF) && at == shortFileBytes {
			break
		} else if err != nil {
			return nil, err
		}
		_, whole := decode(block, f.latest.owner)
		data, isOurs = append(data, block...), isOurs || whole
	}
	if !isOurs {
		return nil, cause // Nothing shows that the file is ours, or that the whole device will not come back.
	}
	for _, at := range lost {
		if _, err := f.file.WriteAt(data[at:][:wire.BlockBytes], at); err != nil {
			return nil, err
		}
	}
	return data, nil
}
