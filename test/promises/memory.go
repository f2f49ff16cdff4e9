package main

// A snapshot of a stopped process's memory and registers, which is later put back into the same process, as a hypervisor would.
// A process of its own does that, because a tracer's stops would confuse the recorder's wait for its children.

import (
	"bufio"
	"bytes"
	"debug/elf"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The places of some registers in amd64's user_regs_struct, and what the kernel puts there.
const (
	registerAX, registerCall, registerIP = 10, 15, 16
	restartByKernelState                 = 516 // ERESTART_RESTARTBLOCK
	syscallInstructionBytes, exitThread  = 2, 60
)

type threadState struct {
	registers [27]int64
	vectors   []byte
	mask      uint64
}

type memoryImage struct {
	pid     int
	threads map[int]*threadState
	regions map[int64][]byte
	savedAt time.Time

	keepsConnections bool
}

// serveMemory takes a step at each line of its input. The first copy is of the running process, and only makes the second quick.
func serveMemory(pid int, keepsConnections bool) {
	runtime.LockOSThread() // Only the thread that has attached may trace.
	m, lines := &memoryImage{pid: pid, keepsConnections: keepsConnections, threads: map[int]*threadState{}}, bufio.NewScanner(os.Stdin)
	for _, step := range []func(){m.copyRegions, m.save, m.restore, m.rewindClock} {
		if lines.Scan() {
			step()
			fmt.Println(0)
		}
	}
}

func trace(request, thread int, addr uintptr, data unsafe.Pointer) {
	if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, uintptr(request), uintptr(thread), addr, uintptr(data), 0, 0); errno != 0 {
		must(fmt.Errorf("ptrace %#x: %w", request, errno))
	}
}

// transfer gets or sets one set of a thread's registers, and gives its length.
func transfer(request, thread int, set uintptr, data []byte) int {
	vector := unix.Iovec{Base: &data[0]}
	vector.SetLen(len(data))
	trace(request, thread, set, unsafe.Pointer(&vector))
	return int(vector.Len)
}

func (t *threadState) general() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(&t.registers)), unsafe.Sizeof(t.registers))
}

// eachThread leaves them stopped, as they were.
func (m *memoryImage) eachThread(step func(thread int)) {
	entries, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", m.pid))
	must(err)
	for _, entry := range entries {
		thread, _ := strconv.Atoi(entry.Name())
		must(unix.PtraceSeize(thread))
		_, err := unix.Wait4(thread, nil, unix.WALL, nil)
		must(err)
		step(thread)
		must(unix.PtraceDetach(thread))
	}
}

func (m *memoryImage) save() {
	m.savedAt = time.Now()
	m.eachThread(func(thread int) {
		t := &threadState{vectors: make([]byte, 1<<14)}
		transfer(unix.PTRACE_GETREGSET, thread, unix.NT_PRSTATUS, t.general())
		t.vectors = t.vectors[:transfer(unix.PTRACE_GETREGSET, thread, unix.NT_X86_XSTATE, t.vectors)]
		trace(unix.PTRACE_GETSIGMASK, thread, 8, unsafe.Pointer(&t.mask))
		if t.registers[registerCall] >= 0 && t.registers[registerAX] == -restartByKernelState { // That state will be gone.
			t.registers[registerAX] = -int64(unix.EINTR)
		}
		m.threads[thread] = t
	})
	m.copyRegions()
}

func (m *memoryImage) copyRegions() {
	regions := map[int64][]byte{}
	for line := range strings.Lines(contents(fmt.Sprintf("/proc/%d/maps", m.pid))) {
		var from, to int64
		var mode string
		if fmt.Sscanf(line, "%x-%x %s", &from, &to, &mode); mode == "rw-p" {
			size := int(to - from)
			regions[from] = slices.Grow(m.regions[from][:0], size)[:size]
			m.move(unix.ProcessVMReadv, from, regions[from])
		}
	}
	m.regions = regions
}

func (m *memoryImage) move(call func(int, []unix.Iovec, []unix.RemoteIovec, uint) (int, error), at int64, data []byte) {
	local := unix.Iovec{Base: &data[0]}
	local.SetLen(len(data))
	moved, err := call(m.pid, []unix.Iovec{local}, []unix.RemoteIovec{{Base: uintptr(at), Len: len(data)}}, 0)
	if must(err); moved != len(data) {
		must(io.ErrShortWrite)
	}
}

func (m *memoryImage) restore() {
	leave := threadState{mask: ^uint64(0)} // For the threads that were started since.
	for _, t := range m.threads {
		if t.registers[registerCall] >= 0 {
			leave.registers, leave.vectors = t.registers, t.vectors
		}
	}
	leave.registers[registerIP] -= syscallInstructionBytes
	leave.registers[registerAX], leave.registers[registerCall] = exitThread, -1
	m.eachThread(func(thread int) {
		t := m.threads[thread]
		if t == nil {
			t = &leave
		}
		transfer(unix.PTRACE_SETREGSET, thread, unix.NT_PRSTATUS, t.general())
		transfer(unix.PTRACE_SETREGSET, thread, unix.NT_X86_XSTATE, t.vectors)
		trace(unix.PTRACE_SETSIGMASK, thread, 8, unsafe.Pointer(&t.mask))
	})
	for from, data := range m.regions {
		m.move(unix.ProcessVMWritev, from, data)
	}
	if !m.keepsConnections {
		m.breakConnections()
	}
}

// rewindClock puts the process's monotonic clock back to the snapshot. The kernel cannot do that for a running process, so the Go
// runtime is made to read its clock through a few instructions that take off whole seconds. They replace code that runs only at a start.
func (m *memoryImage) rewindClock() {
	program, err := elf.Open(fmt.Sprintf("/proc/%d/exe", m.pid))
	must(err)
	symbols, err := program.Symbols()
	must(err)
	address := func(name string) uint64 {
		i := slices.IndexFunc(symbols, func(s elf.Symbol) bool { return strings.HasPrefix(s.Name, name) })
		if i < 0 {
			panic(unstaged("the program has no " + name))
		}
		return symbols[i].Value
	}
	pointer, spare, clock := address("runtime.vdsoClockgettimeSym"), address("runtime.rt0_go"), make([]byte, 8)
	m.move(unix.ProcessVMReadv, int64(pointer), clock)
	seconds := 1 + uint32(time.Since(m.savedAt).Seconds()+0.2)
	code := slices.Concat(
		[]byte{0x57, 0x56, 0x50},  // push rdi, rsi, rax
		[]byte{0x48, 0xb8}, clock, // mov rax, clock_gettime
		[]byte{0xff, 0xd0},                                      // call rax
		[]byte{0x59, 0x5e, 0x5f},                                // pop rcx, rsi, rdi
		[]byte{0x83, 0xff, 1, 0x75, 7},                          // unless edi is CLOCK_MONOTONIC, skip the next
		[]byte{0x48, 0x81, 0x2e}, le.AppendUint32(nil, seconds), // sub [rsi], seconds
		[]byte{0xc3}, // ret
	)
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", m.pid), os.O_WRONLY, 0)
	must(err)
	_, err = memory.WriteAt(code, int64(spare))
	must(err)
	m.move(unix.ProcessVMWritev, int64(pointer), le.AppendUint64(nil, spare))
	time.Sleep(time.Until(m.savedAt.Add(Time(seconds) * time.Second)))
}

// breakConnections resets each TCP connection and drops what it has queued. A reverted machine's sequence numbers would do the same.
func (m *memoryImage) breakConnections() {
	process, err := unix.PidfdOpen(m.pid, 0)
	must(err)
	entries, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", m.pid))
	must(err)
	for _, entry := range entries {
		number, _ := strconv.Atoi(entry.Name())
		fd, err := unix.PidfdGetfd(process, number, 0)
		must(err)
		if peer, _ := unix.Getpeername(fd); peer != nil {
			if _, isLocal := peer.(*unix.SockaddrUnix); !isLocal {
				nowhere := unix.RawSockaddr{Family: unix.AF_UNSPEC}
				unix.Syscall(unix.SYS_CONNECT, uintptr(fd), uintptr(unsafe.Pointer(&nowhere)), unsafe.Sizeof(nowhere))
			}
		}
		unix.Close(fd)
	}
}

// openFiles names what each descriptor of a process leads to.
func openFiles(pid int) string {
	var list bytes.Buffer
	entries, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
	for _, entry := range entries {
		target, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%s", pid, entry.Name()))
		fmt.Fprintln(&list, entry.Name(), target)
	}
	return list.String()
}
