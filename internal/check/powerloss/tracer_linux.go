package powerloss

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

const syncFailedName = "sync-failed"

// tracer is the parent's side. A thread of the child stops as it enters and leaves each system call.
type tracer struct {
	home    string
	root    uint64
	durable durable

	// What to do when each thread's present call returns.
	syncing map[int]inode
	writing map[int]syncedWrite
	failing map[int]syscall.Errno

	syncsBeforeFailure int // Negative if none is to fail.
	failAllocation     bool
}

type syncedWrite struct {
	descriptor string
	offset     int64
}

// trace runs the test binary again with these arguments, and returns what it printed.
func trace(home string, arguments ...string) (string, error) {
	// Only the thread that started the child may trace it.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()

	t := &tracer{
		home: home, durable: durable{inodes: map[uint64]inode{}, pinned: map[uint64]*os.File{}},
		syncing: map[int]inode{}, writing: map[int]syncedWrite{}, failing: map[int]syscall.Errno{}, syncsBeforeFailure: -1,
	}
	defer t.durable.close()
	root, err := t.durable.pin(filepath.Join(home, rootName))
	if err != nil {
		return "", err
	}
	t.root = root.number
	output, err := os.Create(filepath.Join(home, "output"))
	if err != nil {
		return "", err
	}
	defer output.Close()

	child := exec.Command(os.Args[0], arguments...)
	child.Env = append(os.Environ(), homeVariable+"="+home)
	child.Stdout = output
	child.Stderr = output
	child.SysProcAttr = &syscall.SysProcAttr{Ptrace: true, Setpgid: true}
	if err := child.Start(); err != nil {
		return "", fmt.Errorf("this test must be allowed to use ptrace on its own child: %w", err)
	}
	defer child.Process.Release()
	err = t.follow(child.Process.Pid)
	printed, _ := os.ReadFile(output.Name())
	return string(printed), err
}

// follow lets the child run to its end. If tracing fails, it kills the child.
func (t *tracer) follow(process int) (failure error) {
	const options = unix.PTRACE_O_TRACESYSGOOD | unix.PTRACE_O_TRACECLONE | unix.PTRACE_O_EXITKILL
	for first := true; ; first = false {
		var status unix.WaitStatus
		thread, err := unix.Wait4(-process, &status, unix.WALL, nil)
		switch {
		case errors.Is(err, unix.EINTR):
			continue
		case err != nil:
			return err
		case !status.Stopped() && thread != process:
			continue
		case !status.Stopped() && status.ExitStatus() != 0:
			return errors.Join(failure, fmt.Errorf("exit status %d", status.ExitStatus()))
		case !status.Stopped():
			return failure
		}
		if first {
			err = unix.PtraceSetOptions(thread, options)
		}
		err = errors.Join(err, t.resume(thread, status.StopSignal()))
		if err != nil && !errors.Is(err, unix.ESRCH) { // A thread vanishes when another ends the process.
			failure = err
			_ = unix.Kill(process, unix.SIGKILL)
		}
	}
}

func (t *tracer) resume(thread int, stoppedBy syscall.Signal) error {
	const systemCallStop = unix.SIGTRAP | 0x80
	switch stoppedBy {
	case systemCallStop:
		if err := t.observe(thread); err != nil {
			return err
		}
	case unix.SIGTRAP, unix.SIGSTOP: // The program or a thread has started.
	default:
		return unix.PtraceSyscall(thread, int(stoppedBy))
	}
	return unix.PtraceSyscall(thread, 0)
}

func (t *tracer) observe(thread int) error {
	call, err := systemCallOf(thread)
	switch {
	case err != nil:
		return err
	case call.operation == unix.PTRACE_SYSCALL_INFO_EXIT:
		return errors.Join(t.leaveWrite(thread, call.result()), t.leave(thread, call.result() == 0))
	case call.isSyncedWrite():
		if fails, err := t.failsNow(thread); fails {
			return err
		}
		t.writing[thread] = syncedWrite{fmt.Sprintf("/proc/%d/fd/%d", thread, call.firstArgument()), call.offset()}
	case call.number() == unix.SYS_FSYNC || call.number() == unix.SYS_FDATASYNC:
		return t.enterSync(thread, fmt.Sprintf("/proc/%d/fd/%d", thread, call.firstArgument()))
	case call.number() == unix.SYS_FALLOCATE && t.failAllocation:
		t.failAllocation = false
		t.failing[thread] = unix.ENOSPC
	}
	return nil
}

func (t *tracer) enterSync(thread int, descriptor string) error {
	found, err := t.durable.read(descriptor)
	if err != nil {
		return err
	}
	if path, _ := os.Readlink(descriptor); filepath.Base(path) == controlName {
		return t.obey(string(found.content))
	}
	if fails, err := t.failsNow(thread); fails {
		return err
	}
	t.syncing[thread] = found
	return nil
}

// failsNow counts a sync, and reports whether it is the one to fail.
func (t *tracer) failsNow(thread int) (bool, error) {
	if t.syncsBeforeFailure--; t.syncsBeforeFailure != -1 {
		return false, nil
	}
	t.failing[thread] = unix.EIO
	return true, os.WriteFile(filepath.Join(t.home, syncFailedName), nil, 0o600)
}

// leaveWrite saves the bytes of a synced write, and no others. A sync that began earlier must not take them back.
func (t *tracer) leaveWrite(thread int, count int64) error {
	write, wasWrite := t.writing[thread]
	if delete(t.writing, thread); !wasWrite || count <= 0 {
		return nil
	}
	found, err := t.durable.read(write.descriptor)
	if err != nil {
		return err
	}
	written := found.content[write.offset:][:count]
	t.durable.inodes[found.number] = t.durable.inodes[found.number].with(written, write.offset)
	for other, pending := range t.syncing {
		if pending.number == found.number {
			t.syncing[other] = pending.with(written, write.offset)
		}
	}
	return nil
}

func (t *tracer) leave(thread int, succeeded bool) error {
	if saved, wasSync := t.syncing[thread]; wasSync && succeeded {
		t.durable.inodes[saved.number] = saved
	}
	delete(t.syncing, thread)
	errno, mustFail := t.failing[thread]
	if !mustFail {
		return nil
	}
	delete(t.failing, thread)
	return setError(thread, errno)
}

func (t *tracer) obey(command string) (err error) {
	switch verb, argument, _ := strings.Cut(command, " "); verb {
	case "image":
		return t.durable.writeImage(t.root, argument)
	case "fail-sync":
		t.syncsBeforeFailure, err = strconv.Atoi(argument)
		return errors.Join(err, os.RemoveAll(filepath.Join(t.home, syncFailedName)))
	case "fail-allocation":
		t.failAllocation = true
		return nil
	}
	return fmt.Errorf("unknown command %q", command)
}
