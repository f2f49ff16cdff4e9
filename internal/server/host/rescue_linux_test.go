package host_test

import (
	"syscall"
	"testing"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/server/disk"
	"tideline/internal/server/host"
	"tideline/internal/tools/local/localtest"
)

// A read-only mount refuses to open a file for writing. To make one takes root, so the kernel is asked to tell of such opens.
func TestLookingAtADirectoryOpensNothingForWriting(t *testing.T) {
	path := t.TempDir()
	directory := localtest.Get(disk.Open(path, false))(t)
	if err := replica.Found(directory, 7, 1, []wire.Member{{ID: 1}}); err != nil {
		t.Fatal(err)
	}
	directory.Close()
	events := localtest.Get(syscall.InotifyInit1(syscall.IN_NONBLOCK | syscall.IN_CLOEXEC))(t)
	defer syscall.Close(events)
	localtest.Get(syscall.InotifyAddWatch(events, path, syscall.IN_CLOSE_WRITE))(t)

	localtest.Get(host.Inspect(path, func(wire.Frame, bool) error { return nil }))(t)
	if count, _ := syscall.Read(events, make([]byte, 4096)); count > 0 {
		t.Error("a file was opened for writing")
	}
}
