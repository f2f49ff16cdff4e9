package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"tideline/internal/tools/bench/workload"
	"tideline/internal/tools/local"
)

const replicas = 5

// settings syncs before every reply, and raises each limit that a flood would otherwise meet.
const settings = `
server_name: "%d"
listen: %q
max_pending: 512MB
write_deadline: "30s"
jetstream {
  store_dir: %q
  sync_interval: always
  max_file_store: 100GB
  max_buffered_msgs: 1000000
  max_buffered_size: 1GB
  limits { batch { max_inflight_per_stream: 10000, max_inflight_total: 10000, max_msgs: 1000 } }
}
cluster {
  name: bench
  listen: %q
  routes: [%s]
  compression: off
}
`

// servers is five processes on loopback. Each one's name is its place in the lists.
type servers struct {
	addrs     []string
	processes []*exec.Cmd
}

func startServers(dir string) (*servers, error) {
	s := new(servers)
	addrs, err := freeAddresses(2 * replicas)
	if err != nil {
		return s, err
	}
	peers := addrs[replicas:]
	s.addrs = addrs[:replicas]
	routes := `"nats://` + strings.Join(peers, `", "nats://`) + `"`
	for i := range replicas {
		home := filepath.Join(dir, strconv.Itoa(i))
		text := fmt.Sprintf(settings, i, s.addrs[i], home, peers[i], routes)
		if err := os.WriteFile(home+".conf", []byte(text), 0o644); err != nil {
			return s, err
		}
		process := exec.Command(*binary, "--config", home+".conf", "--log", home+".log")
		process.Stderr, process.SysProcAttr = os.Stderr, local.ChildAttributes()
		// It collects less often than by default, which is the usual advice for a server with memory to spare.
		process.Env = append([]string{"GOGC=400"}, os.Environ()...)
		if err := process.Start(); err != nil {
			return s, err
		}
		s.processes = append(s.processes, process)
	}
	return s, nil
}

func freeAddresses(count int) (addrs []string, err error) {
	for range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		defer listener.Close()
		addrs = append(addrs, listener.Addr().String())
	}
	return addrs, nil
}

func (s *servers) stop() {
	for _, process := range s.processes {
		_ = process.Process.Kill()
		_ = process.Wait()
	}
}

// harm does a fault to the stream's leader, which does not come back.
func (s *servers) harm(ctx context.Context, log *jetStream, fault workload.Fault, start time.Time) error {
	signal, known := map[workload.Action]os.Signal{workload.Kill: syscall.SIGKILL, workload.Pause: syscall.SIGSTOP}[fault.Do]
	if !known || fault.Target != workload.Leader || fault.For != nil {
		return errors.New("the fault must be to kill or pause the leader, with no for_s")
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(time.Until(start.Add(fault.At.Duration()))):
	}
	leader, err := log.leader(ctx)
	if err != nil {
		return fmt.Errorf("finding the leader: %w", err)
	}
	return s.processes[leader].Process.Signal(signal)
}
