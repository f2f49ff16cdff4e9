package archive

import (
	"fmt"
	"time"

	"tideline/internal/store"
)

// maxCalls bounds the threads that a hung file system can hold.
const maxCalls = 64

// impatient gives up on calls that cannot be interrupted, such as those to a network file system whose server has
// gone. An abandoned Put may still take effect later, as one to any remote store may.
type impatient struct {
	archive  store.Archive
	patience patience
	calls    chan struct{}
}

func withTimeouts(archive store.Archive, patience patience) store.Archive {
	return impatient{archive, patience, make(chan struct{}, maxCalls)}
}

func (i impatient) Put(name string, parts ...[]byte) error {
	_, err := await(i, store.Parts(parts).Bytes(), func() (any, error) { return nil, i.archive.Put(name, parts...) })
	return err
}

func (i impatient) Sync(name string) error {
	_, err := await(i, 0, func() (any, error) { return nil, i.archive.Sync(name) })
	return err
}

func (i impatient) Get(name string, offset int64, length int) ([]byte, error) {
	return await(i, length, func() ([]byte, error) { return i.archive.Get(name, offset, length) })
}

func (i impatient) List(prefix string) ([]string, error) {
	return await(i, listingBytes, func() ([]string, error) { return i.archive.List(prefix) })
}

func await[T any](i impatient, bytes int, call func() (T, error)) (T, error) {
	limit := i.patience.toMove(bytes)
	timeout := time.After(limit)
	select {
	case i.calls <- struct{}{}:
		var result T
		done := make(chan error, 1)
		go func() {
			var err error
			result, err = call()
			<-i.calls
			done <- err
		}()
		select {
		case err := <-done:
			return result, err
		case <-timeout:
		}
	case <-timeout:
	}
	return *new(T), fmt.Errorf("the archive did not answer within %v", limit)
}
