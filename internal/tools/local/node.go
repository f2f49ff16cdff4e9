package local

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/net/socket"
	"tideline/internal/server/config"
	"tideline/internal/server/fault"
	"tideline/internal/server/mark"
)

const (
	// patience bounds the wait for a process to start, stop or take an order. It is generous, for busy machines.
	patience = time.Minute
	// pollPause is the time between looks at something that is expected soon.
	pollPause = 5 * time.Millisecond
)

// Node is one replica: a configuration, a directory and at times a process.
type Node struct {
	Config     config.Config
	ConfigPath string
	// Binary, unless it is empty, is the program for its next start, in place of the cluster's.
	Binary  string
	options *Options
	admin   socket.Credentials

	mutex   sync.Mutex
	process *process // The latest, which may have ended.
	paused  bool
	faults  fault.Set
	earlier Usage // Of the processes before the latest.
}

// ID is the replica's ID.
func (n *Node) ID() wire.NodeID { return n.Config.ID }

func (n *Node) String() string { return nodeName(n.ID()) }

// LogPath is the file that holds the replica's output.
func (n *Node) LogPath() string { return strings.TrimSuffix(n.ConfigPath, ".toml") + ".log" }

// Log is everything that the replica has printed, over all of its runs.
func (n *Node) Log() string {
	text, _ := os.ReadFile(n.LogPath())
	return string(text)
}

// live is the running process, or nil.
func (n *Node) live() *process {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process == nil || n.process.hasEnded() {
		return nil
	}
	return n.process
}

// Running reports whether the replica has a process, even a paused one.
func (n *Node) Running() bool { return n.live() != nil }

// Reachable reports whether the replica is running, and neither paused nor isolated.
func (n *Node) Reachable() bool {
	running := n.Running()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return running && !n.paused && !n.faults.Isolated
}

// Start starts the replica, free of faults, unless it is running. It returns once the replica has recovered its
// directory and answers on its port, which may be before it has caught up. If the process ends instead, the error
// holds its last words.
func (n *Node) Start() error {
	started, err := n.launch()
	if started == nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	for {
		// An answer alone could come from another process that has the same directory.
		if n.pidFileNames(started) {
			if _, err := n.Status(ctx); err == nil {
				started.serving.Store(true)
				return nil
			}
		}
		select {
		case <-started.ended:
			return fmt.Errorf("%v did not start: %s", n, started.lastLine)
		case <-ctx.Done():
			return fmt.Errorf("%v did not answer within %v", n, patience)
		case <-time.After(pollPause):
		}
	}
}

func (n *Node) launch() (*process, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process != nil && !n.process.hasEnded() {
		return nil, nil
	}
	started, err := startProcess(n)
	if err != nil {
		return nil, err
	}
	if n.process != nil {
		n.earlier = n.earlier.plus(n.process.usage())
	}
	n.process, n.paused, n.faults = started, false, fault.Set{}
	return started, nil
}

func (n *Node) pidFileNames(p *process) bool {
	text, _ := os.ReadFile(n.Config.PIDFile)
	return n.Config.PIDFile == "" || strings.TrimSpace(string(text)) == fmt.Sprint(p.command.Process.Pid)
}

// Kill ends the process, if there is one, with SIGKILL, and waits until it has gone.
func (n *Node) Kill() {
	if running := n.live(); running != nil {
		running.end(syscall.SIGKILL)
		<-running.ended
	}
}

// PowerOff kills the replica and drops its memory mark, so that its next start is as after a reboot. Unsynced writes survive.
func (n *Node) PowerOff() error {
	n.Kill()
	_, err := mark.DefaultPlaces.Drop(n.Config)
	return err
}

// Stop sends SIGTERM, if there is a process, and waits. It fails unless the process exits cleanly.
func (n *Node) Stop() error {
	running := n.live()
	if running == nil {
		return nil
	}
	running.end(syscall.SIGTERM)
	running.command.Process.Signal(syscall.SIGCONT)
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	defer n.Kill()
	return n.Wait(ctx)
}

// Wait waits for the latest process to end. Unless its exit code was 0, the error holds its last words.
func (n *Node) Wait(ctx context.Context) error {
	n.mutex.Lock()
	latest := n.process
	n.mutex.Unlock()
	if latest == nil {
		return fmt.Errorf("%v was never started", n)
	}
	select {
	case <-latest.ended:
		return latest.failure
	case <-ctx.Done():
		return fmt.Errorf("%v is still running: %w", n, ctx.Err())
	}
}

// Restart kills the replica and starts it again.
func (n *Node) Restart() error {
	n.Kill()
	return n.Start()
}

// Pause freezes the process, and returns once it has stopped. Its kernel goes on accepting connections and bytes.
func (n *Node) Pause() error { return n.setPaused(true) }

// Resume undoes Pause.
func (n *Node) Resume() error { return n.setPaused(false) }

func (n *Node) setPaused(paused bool) error {
	running := n.live()
	if running == nil {
		return fmt.Errorf("%v is not running", n)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.paused = paused
	if err := running.freeze(&running.freezer.paused, paused); err != nil || !paused {
		return err
	}
	running.awaitStop()
	return nil
}

// Isolate silently cuts the replica off from its peers and its clients, until Heal or a restart.
func (n *Node) Isolate() error { return n.inject(func(set *fault.Set) { set.Isolated = true }) }

// Heal undoes Isolate.
func (n *Node) Heal() error { return n.inject(func(set *fault.Set) { set.Isolated = false }) }

// DeafenKafka silently cuts the replica off from its Kafka clients alone, or stops doing so.
func (n *Node) DeafenKafka(deaf bool) error {
	return n.inject(func(set *fault.Set) { set.KafkaDeaf = deaf })
}

// SlowDisk makes each sync finish this much later. Zero undoes it.
func (n *Node) SlowDisk(delay time.Duration) error {
	return n.inject(func(set *fault.Set) { set.SyncDelay = delay })
}

// SlowSyncs is SlowDisk for the anchor's device too.
func (n *Node) SlowSyncs(delay time.Duration) error {
	return n.inject(func(set *fault.Set) { set.SyncDelay, set.AnchorDelay = delay, delay })
}

// SlowNetwork slows all of the replica's connections, with peers and with clients. The zero Slowness undoes it.
func (n *Node) SlowNetwork(slowness fault.Slowness) error {
	if !n.Config.Testing.SlowNetwork {
		return errors.New("the cluster was made without Options.SlowNetworks")
	}
	return n.inject(func(set *fault.Set) { set.Slowness = slowness })
}

// CutOffArchive makes every upload fail, or stops doing so.
func (n *Node) CutOffArchive(cut bool) error {
	return n.inject(func(set *fault.Set) { set.NoArchive = cut })
}

// Confine keeps the process to a few cores, until the returned function is called.
func (n *Node) Confine(cores int) (release func(), err error) {
	running := n.live()
	if running == nil {
		return nil, fmt.Errorf("%v is not running", n)
	}
	return Confine(running.command.Process.Pid, cores)
}

// FailSync makes every sync fail for as long as the process lives.
func (n *Node) FailSync() error { return n.inject(func(set *fault.Set) { set.SyncFails = true }) }

// FillDisk pretends that the disk is full, or stops pretending.
func (n *Node) FillDisk(full bool) error {
	return n.inject(func(set *fault.Set) { set.DiskFull = full })
}

// FillDiskOnce is FillDisk, but the replica can use again what it frees.
func (n *Node) FillDiskOnce() error {
	return n.inject(func(set *fault.Set) { set.DiskFull, set.RemovalsFree = true, true })
}

// LeaveRoom pretends that the disk has so many bytes free. Zero undoes it.
func (n *Node) LeaveRoom(bytes int64) error {
	return n.inject(func(set *fault.Set) { set.FreeBytes = bytes })
}

func (n *Node) inject(change func(*fault.Set)) error {
	if n.Config.Testing.FaultAddr == "" {
		return errors.New("the cluster was made without Options.Faults")
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.paused {
		return fmt.Errorf("%v is paused, so it cannot change its faults", n)
	}
	set := n.faults
	change(&set)
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	err := fault.Apply(ctx, n.Config.Testing.FaultAddr, set)
	for errors.Is(err, syscall.EMFILE) && ctx.Err() == nil { // A storm of dials in this process, which will pass.
		time.Sleep(time.Millisecond)
		err = fault.Apply(ctx, n.Config.Testing.FaultAddr, set)
	}
	if err != nil {
		return fmt.Errorf("%v: %w", n, err)
	}
	n.faults = set
	return nil
}
