package archive

import (
	"fmt"
	"time"

	"tideline/internal/core/storage/store"
	"tideline/internal/net/sched"
)

// maxCalls bounds the threads that a hung file system can hold.
const maxCalls = 64

// fileSystem is an archive that tells of a listing's progress.
type fileSystem interface {
	store.Archive
	listFirst(prefix, after string, most int, advanced func()) ([]string, error)
}

// impatient gives up on calls that cannot be interrupted, such as those to a network file system whose server has
// gone. An abandoned Put may still take effect later, as one to any remote store may.
type impatient struct {
	archive  fileSystem
	patience patience
	calls    chan struct{}
}

func withTimeouts(archive fileSystem, patience patience) store.Archive {
	return impatient{archive, patience, make(chan struct{}, maxCalls)}
}

func (i impatient) Put(name string, parts ...[]byte) error {
	_, err := await(i, store.Parts(parts).Bytes(), func() (any, error) { return nil, i.archive.Put(name, parts...) })
	return err
}

func (i impatient) PutChecked(name string, check func() error, parts ...[]byte) error {
	_, err := await(i, store.Parts(parts).Bytes(), func() (any, error) { return nil, i.archive.PutChecked(name, check, parts...) })
	return err
}

func (i impatient) Sync(name string) error {
	_, err := await(i, 0, func() (any, error) { return nil, i.archive.Sync(name) })
	return err
}

func (i impatient) Get(name string, offset int64, length int) ([]byte, error) {
	return await(i, length, func() ([]byte, error) { return i.archive.Get(name, offset, length) })
}

func (i impatient) List(prefix string) ([]string, error) { return i.ListAfter(prefix, "", everything) }

// whileAdvancing has no limit on its whole time, since a listing grows with the log. It gives up once no name has come for a while.
func (i impatient) whileAdvancing(list func(advanced func()) ([]string, error)) ([]string, error) {
	limit := i.patience.toMove(0)
	silence := time.NewTimer(limit)
	return awaitUntil(i, silence.C, limit, func() ([]string, error) { return list(func() { silence.Reset(limit) }) })
}

func await[T any](i impatient, bytes int, call func() (T, error)) (T, error) {
	limit := i.patience.toMove(bytes)
	return awaitUntil(i, time.After(limit), limit, call)
}

func awaitUntil[T any](i impatient, timeout <-chan time.Time, limit time.Duration, call func() (T, error)) (T, error) {
	select {
	case i.calls <- struct{}{}:
		var result T
		done := make(chan error, 1)
		sched.Go(func() {
			var err error
			result, err = call()
			<-i.calls
			done <- err
		})
		select {
		case err := <-done:
			return result, err
		case <-timeout:
		}
	case <-timeout:
	}
	return *new(T), fmt.Errorf("the archive did not answer within %v", limit)
}
