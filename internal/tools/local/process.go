package local

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Usage is what a replica has cost, over all of its runs. Outside Linux only the CPU of ended runs is known.
type Usage struct {
	CPU       time.Duration // In user and system mode together.
	PeakBytes int64         // Resident memory.
}

func (u Usage) plus(other Usage) Usage {
	return Usage{CPU: u.CPU + other.CPU, PeakBytes: max(u.PeakBytes, other.PeakBytes)}
}

// Usage is what the replica has cost so far.
func (n *Node) Usage() Usage {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process == nil {
		return Usage{}
	}
	return n.earlier.plus(n.process.usage())
}

// process is one run of a replica.
type process struct {
	command *exec.Cmd
	serving atomic.Bool // Whether it has answered, and has not been told to end.
	freezer freezer

	ended    chan struct{}
	lastLine string // Valid once it has ended, as is failure.
	failure  error

	mutex    sync.Mutex
	measured Usage
}

func startProcess(node *Node) (*process, error) {
	log, err := os.OpenFile(node.LogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	p := &process{
		command: exec.Command(cmp.Or(node.Binary, node.options.Binary), "serve", "--config", node.ConfigPath),
		ended:   make(chan struct{}),
	}
	p.command.SysProcAttr = ChildAttributes()
	started := make(chan error)
	go func() {
		// Linux kills the child when the thread that forked it ends, so that thread is kept until the child has gone.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer log.Close()
		output, err := p.command.StderrPipe()
		if err == nil {
			err = p.command.Start()
		}
		if started <- err; err == nil {
			p.watch(node, output, log)
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return p, nil
}

func (p *process) watch(node *Node, output io.Reader, log io.Writer) {
	lines := bufio.NewScanner(output)
	for lines.Scan() {
		p.lastLine = lines.Text()
		fmt.Fprintln(log, p.lastLine)
		if node.options.Log != nil {
			fmt.Fprintf(node.options.Log, "%v: %s\n", node, p.lastLine)
		}
	}
	io.Copy(log, output) // After a line too long to scan.
	if err := p.command.Wait(); err != nil {
		p.failure = fmt.Errorf("%v: %w", node, err)
		if p.command.ProcessState.Exited() {
			p.failure = fmt.Errorf("%w: %s", p.failure, p.lastLine)
		}
	}
	close(p.ended)
	if p.serving.Load() && node.options.Died != nil {
		node.options.Died(node.ID(), p.failure)
	}
}

func (p *process) hasEnded() bool {
	select {
	case <-p.ended:
		return true
	default:
		return false
	}
}

func (p *process) end(signal syscall.Signal) {
	p.serving.Store(false)
	// The kernel's own figure for an ended child includes its parent's memory, so this is the last chance for a true one.
	p.usage()
	p.command.Process.Signal(signal)
}

func (p *process) usage() Usage {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.hasEnded() {
		p.measured.CPU = p.command.ProcessState.UserTime() + p.command.ProcessState.SystemTime()
	} else if now, ok := measure(p.command.Process.Pid); ok {
		p.measured = now
	}
	return p.measured
}
