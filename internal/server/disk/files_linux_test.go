package disk

import (
	"syscall"
	"testing"
	"time"
)

func TestRunningOutOfDescriptorsOnlyDelaysTheDisk(t *testing.T) {
	d, err := Open(t.TempDir(), false)
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	var usual syscall.Rlimit
	syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual)
	for name, act := range map[string]func() error{
		"open": func() error { return d.files.use("new", syscall.O_CREAT, func(*file) error { return nil }) },
		"list": func() error { _, err := d.List(); return err },
	} {
		syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 0, Max: usual.Max})
		restored := make(chan error)
		time.AfterFunc(50*time.Millisecond, func() { restored <- syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual) })
		if err := act(); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		if err := <-restored; err != nil {
			t.Fatal(err)
		}
	}
}
