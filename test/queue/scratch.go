package main

import "os"

// scratch is the run's temporary folders. They are the same one where there is no tmpfs, or only a small one.
type scratch struct{ disk, memory string }

func newScratch(cores int) (s scratch, err error) {
	// The tests of long logs write several gigabytes each, and all start first. The most that was seen is 12 GB.
	const tmpfs, bytesPerCore, leastBytes = "/dev/shm", 768 << 20, 16 << 30
	if s.disk, err = folderIn(os.TempDir()); err != nil {
		return s, err
	}
	s.memory = s.disk
	if roomInMemory(tmpfs) >= max(uint64(cores)*bytesPerCore, leastBytes) {
		if folder, err := folderIn(tmpfs); err == nil {
			s.memory = folder
		}
	}
	return s, nil
}

func (s scratch) remove() {
	os.RemoveAll(s.disk)
	os.RemoveAll(s.memory)
}

// folderIn makes a folder that anyone may enter, since some tests act as another user. Its name is short, because the
// path of a Unix socket has to be.
func folderIn(parent string) (string, error) {
	folder, err := os.MkdirTemp(parent, "t")
	if err != nil {
		return "", err
	}
	return folder, os.Chmod(folder, 0o777|os.ModeSticky)
}
