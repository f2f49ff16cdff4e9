package mark

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"tideline/internal/server/config"
)

// Places are the directories in which marks are looked for. A new one goes to the first that is on tmpfs and can be written.
//
// Other users may write there too. So a file's name ends in a random number, which nobody can take first, and only a private
// file of this user's is read.
type Places []string

// DefaultPlaces begins with the directory that the systemd unit makes, and that a container is given to outlive its own /dev/shm.
var DefaultPlaces = Places{"/run/tideline", "/dev/shm"}

// ErrNoPlace says that the replica must run without a mark, and that no earlier one is left.
var ErrNoPlace = errors.New("there is no place for a memory mark")

var errInUse = errors.New("a running replica is using it")

const (
	namePrefix   = "tideline-mark-"
	lockPatience = 2 * time.Second
)

// prefixFor tells apart clusters, replicas, and copies of one replica's directory.
func prefixFor(settings config.Config) (prefix, dataDir string, err error) {
	if dataDir, err = filepath.Abs(settings.DataDir); err != nil {
		return "", "", err
	}
	if resolved, err := filepath.EvalSymlinks(dataDir); err == nil {
		dataDir = resolved
	}
	digest := sha256.Sum256([]byte(dataDir))
	return fmt.Sprintf("%s%v-%d-%x-", namePrefix, settings.Cluster, settings.ID, digest[:8]), dataDir, nil
}

// Open takes the mark that the configured replica left, or makes a blank one. The caller must hold the data directory's lock.
// Any error but ErrNoPlace means that an old mark could be neither taken nor removed, and the replica must not start.
func (places Places) Open(settings config.Config) (*File, error) {
	prefix, dataDir, err := prefixFor(settings)
	if err != nil {
		return nil, err
	}
	here := origin{format: format, dataDir: dataDir}
	var unusable error
	if here.bootID, here.mounts, unusable = identifySystem(); unusable == nil {
		places.sweep(here)
	}
	// One that stays in use is that of a replica in another container, whose directory has the same path.
	left := slices.DeleteFunc(slices.DeleteFunc(places.list(prefix), isAnothers), staysInUse)
	for _, path := range left {
		if unusable == nil && len(left) == 1 { // Of several, any may lack the promises of a later run.
			if f, err := take(path, here); err == nil {
				return f, nil
			} else if errors.Is(err, errInUse) {
				continue
			}
		}
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("an old memory mark can be neither used nor removed: %w", err)
		}
	}
	if unusable != nil {
		return nil, fmt.Errorf("%w: %w", ErrNoPlace, unusable)
	}
	var reasons []string
	for _, place := range places {
		f, err := create(place, prefix, here)
		if err == nil {
			return f, nil
		}
		reasons = append(reasons, err.Error())
	}
	return nil, fmt.Errorf("%w: %s", ErrNoPlace, strings.Join(reasons, "; "))
}

// Drop removes a stopped replica's marks, as a reboot would, and returns their paths. Root may drop any user's.
func (places Places) Drop(settings config.Config) (dropped []string, err error) {
	prefix, _, err := prefixFor(settings)
	if err != nil {
		return nil, err
	}
	var failures []error
	for _, path := range places.list(prefix) {
		file, err := lockWhenFree(path)
		if err == nil {
			err = errors.Join(os.Remove(path), file.Close())
		}
		if err == nil {
			dropped = append(dropped, path)
		} else if !errors.Is(err, fs.ErrNotExist) {
			failures = append(failures, fmt.Errorf("the memory mark %s was not dropped: %w", path, err))
		}
	}
	for _, place := range places {
		if _, err := os.ReadDir(place); err != nil && !errors.Is(err, fs.ErrNotExist) {
			failures = append(failures, fmt.Errorf("a memory mark may be left: %w", err))
		}
	}
	return dropped, errors.Join(failures...)
}

func (places Places) list(prefix string) (paths []string) {
	for _, place := range places {
		entries, _ := os.ReadDir(place)
		for _, entry := range entries {
			if strings.HasPrefix(entry.Name(), prefix) && entry.Type().IsRegular() {
				paths = append(paths, filepath.Join(place, entry.Name()))
			}
		}
	}
	return paths
}

// sweep removes this user's idle marks of data directories that are gone, such as tests and benchmarks leave.
// It locks no other mark, since a replica that is starting would take that for a sign that its mark is in use.
func (places Places) sweep(here origin) {
	for _, path := range slices.DeleteFunc(places.list(namePrefix), isAnothers) {
		var made origin
		data, _ := os.ReadFile(path)
		if len(data) != fileBytes || !readSlot(slotOf(data, 0), &made) || made.mounts != here.mounts {
			continue
		}
		if _, err := os.Stat(made.dataDir); !errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if file, err := lock(path); err == nil {
			os.Remove(path)
			file.Close()
		}
	}
}

func isAnothers(path string) bool {
	var status unix.Stat_t
	return unix.Lstat(path, &status) != nil || int(status.Uid) != os.Geteuid()
}

func staysInUse(path string) bool {
	file, err := lockWhenFree(path)
	if err == nil {
		file.Close()
	}
	return errors.Is(err, errInUse)
}

// lockWhenFree waits for a run that was killed. Its lock lasts as long as its mapping, which can outlive its hold on the directory.
func lockWhenFree(path string) (*os.File, error) {
	for deadline := time.Now().Add(lockPatience); ; time.Sleep(10 * time.Millisecond) {
		if file, err := lock(path); !errors.Is(err, errInUse) || time.Now().After(deadline) {
			return file, err
		}
	}
}

func lock(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|unix.O_NOFOLLOW, 0)
	if err != nil {
		return nil, err
	}
	if err = unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err == nil {
		return file, nil
	}
	file.Close()
	if errors.Is(err, unix.EWOULDBLOCK) {
		return nil, errInUse
	}
	return nil, err
}

func take(path string, here origin) (f *File, err error) {
	file, err := lock(path)
	if err != nil {
		return nil, err
	}
	var status unix.Stat_t
	switch err = unix.Fstat(int(file.Fd()), &status); {
	case err != nil:
	case int(status.Uid) != os.Geteuid() || status.Mode&0o077 != 0 || status.Nlink != 1:
		err = fmt.Errorf("%s is not private", path)
	case !isInMemory(file):
		err = fmt.Errorf("%s is not on tmpfs", filepath.Dir(path))
	default:
		f, err = mapFile(file, here)
	}
	if err != nil {
		file.Close()
	}
	return f, err
}

func create(place, prefix string, here origin) (*File, error) {
	blank, err := os.CreateTemp(place, prefix)
	if err != nil {
		return nil, err
	}
	blank.Close()
	f, err := take(blank.Name(), here)
	if err != nil {
		os.Remove(blank.Name())
	}
	return f, err
}
