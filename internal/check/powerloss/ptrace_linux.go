package powerloss

import (
	"fmt"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// systemCall is the kernel's struct ptrace_syscall_info.
type systemCall struct {
	operation uint8
	_         [23]byte
	// values is the call's number and arguments on entry, and its result on exit.
	values [8]uint64
}

func (c systemCall) number() uint64        { return c.values[0] }
func (c systemCall) firstArgument() uint64 { return c.values[1] }

// These two are for pwritev2.
func (c systemCall) offset() int64 { return int64(c.values[4]) }
func (c systemCall) isSyncedWrite() bool {
	return c.number() == unix.SYS_PWRITEV2 && c.values[6]&unix.RWF_DSYNC != 0
}

func (c systemCall) result() int64 { return int64(c.values[0]) }

func systemCallOf(thread int) (call systemCall, err error) {
	err = ptrace(unix.PTRACE_GET_SYSCALL_INFO, thread, unsafe.Sizeof(call), unsafe.Pointer(&call))
	return call, err
}

// setError replaces the result of the system call that a thread is leaving.
func setError(thread int, errno syscall.Errno) error {
	resultRegister, known := map[string]int{"amd64": 10, "arm64": 0}[runtime.GOARCH]
	if !known {
		return fmt.Errorf("package powerloss does not know the registers of %s", runtime.GOARCH)
	}
	const generalRegisters = 1 // NT_PRSTATUS
	registers := new([64]int64)
	vector := unix.Iovec{Base: (*byte)(unsafe.Pointer(registers))}
	vector.SetLen(int(unsafe.Sizeof(*registers)))
	if err := ptrace(unix.PTRACE_GETREGSET, thread, generalRegisters, unsafe.Pointer(&vector)); err != nil {
		return err
	}
	registers[resultRegister] = -int64(errno)
	return ptrace(unix.PTRACE_SETREGSET, thread, generalRegisters, unsafe.Pointer(&vector))
}

func ptrace(request, thread int, address uintptr, data unsafe.Pointer) error {
	_, _, errno := unix.Syscall6(unix.SYS_PTRACE, uintptr(request), uintptr(thread), address, uintptr(data), 0, 0)
	if errno != 0 {
		return errno
	}
	return nil
}
