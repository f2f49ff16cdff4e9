package test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// workshop is a directory and a range of ports in which to run dev as a user would.
type workshop struct {
	t    *testing.T
	dir  string
	port int
}

func newWorkshop(t *testing.T) workshop {
	t.Parallel()
	ports, err := local.ReservePorts()
	must(t, err)
	t.Cleanup(ports.Release)
	return workshop{t, t.TempDir(), ports.First}
}

func (w workshop) addr(node int) string { return fmt.Sprint("127.0.0.1:", w.port+node-1) }

func (w workshop) path(node int, suffix string) string {
	return filepath.Join(w.dir, fmt.Sprint("node-", node, suffix))
}

func (w workshop) pid(node int) int {
	w.t.Helper()
	text, err := os.ReadFile(w.path(node, ".pid"))
	must(w.t, err)
	pid, err := strconv.Atoi(strings.TrimSpace(string(text)))
	must(w.t, err)
	return pid
}

func (w workshop) listens(node int) bool {
	connection, err := net.Dial("tcp", w.addr(node))
	if err == nil {
		connection.Close()
	}
	return err == nil
}

// background is a run of the program that goes on while the test does.
type background struct {
	*exec.Cmd
	t      *testing.T
	output string
}

func (w workshop) start(arguments ...string) background {
	output, err := os.Create(filepath.Join(w.t.TempDir(), "output"))
	must(w.t, err)
	defer output.Close()
	b := background{exec.Command(localtest.Binary(w.t), arguments...), w.t, output.Name()}
	b.Stdout, b.Stderr, b.SysProcAttr = output, output, local.ChildAttributes()
	must(w.t, b.Start())
	w.t.Cleanup(func() {
		b.Process.Signal(syscall.SIGTERM)
		if b.Wait(); w.t.Failed() {
			w.t.Logf("%v printed:\n%s", arguments, b.printed())
		}
	})
	return b
}

func (w workshop) dev(flags ...string) background {
	dev := w.start(append([]string{"dev", "-v", "--dir", w.dir, "--port", fmt.Sprint(w.port)}, flags...)...)
	dev.says("Ctrl-C stops")
	return dev
}

func (b background) printed() string {
	text, _ := os.ReadFile(b.output)
	return string(text)
}

func (b background) says(phrase string) {
	b.t.Helper()
	eventually(b.t, "it says "+phrase, func() bool { return strings.Contains(b.printed(), phrase) })
}

func (b background) stop(signal os.Signal) {
	b.t.Helper()
	must(b.t, b.Process.Signal(signal))
	must(b.t, b.Wait())
}

func (w workshop) holds(node int, want string) {
	w.t.Helper()
	got := run(w.t, "", "read", "--addr", w.addr(node), "--node", fmt.Sprint(node), "--linearizable", "--timeout", "1m")
	if got.done() != want {
		w.t.Errorf("replica %d holds %q, want %q", node, got.out, want)
	}
}

func TestDevGoesOnWithItsData(t *testing.T) {
	w := newWorkshop(t)
	dev := w.dev()
	if got := run(t, "one\ntwo\n", "append", "--addr", w.addr(1), "--stream", "s").done(); got != "0\n1\n" {
		t.Errorf("append printed %q", got)
	}

	must(t, syscall.Kill(w.pid(2), syscall.SIGKILL))
	dev.says("Replica 2 has died")
	run(t, "three\n", "append", "--addr", w.addr(2)+","+w.addr(3), "--stream", "s").done()
	if w.listens(2) {
		t.Error("a replica that died did not stay down")
	}
	revived := w.start("serve", "--config", w.path(2, ".toml"))
	w.holds(2, "one\ntwo\nthree\n")
	if w.pid(2) != revived.Process.Pid {
		t.Errorf("the file names process %d, not %d", w.pid(2), revived.Process.Pid)
	}
	revived.stop(syscall.SIGTERM)

	dev.stop(os.Interrupt)
	for node := 1; node <= 5; node++ {
		if w.listens(node) {
			t.Errorf("replica %d outlived dev", node)
		}
	}
	run(t, "", "dev", "--dir", w.dir, "--port", fmt.Sprint(w.port+1)).fails(2, fmt.Sprint("--port ", w.port))

	must(t, os.RemoveAll(w.path(4, "")))
	dev = w.dev()
	for node := 1; node <= 5; node++ {
		w.holds(node, "one\ntwo\nthree\n")
	}
	dev.stop(syscall.SIGTERM)
}

// Were the three wiped replicas founded again, they would be a majority with an empty log.
func TestDevNeverFoundsTwice(t *testing.T) {
	w := newWorkshop(t)
	dev := w.dev()
	run(t, "kept\n", "append", "--addr", w.addr(1), "--stream", "s").done()
	dev.stop(syscall.SIGTERM)
	for node := 1; node <= 3; node++ {
		must(t, os.RemoveAll(w.path(node, "")))
	}
	w.start("dev", "-v", "--dir", w.dir).says("Waiting for them to elect")
	if got := run(t, "x\n", "append", "--addr", w.addr(1), "--stream", "s", "--timeout", "4s"); got.code != 3 {
		t.Errorf("want a refusal, got %+v", got)
	}
}

func TestDevDemoHasTrafficAndSaysWhatToTry(t *testing.T) {
	w := newWorkshop(t)
	dev := w.dev("--demo")
	dev.says("read --addr $addr --stream shipments --follow")
	dev.says("Watch it live at http://127.0.0.1:")
	dev.says("/v1/follow?stream=shipments")
	eventually(t, "a shipment is invoiced", func() bool {
		return strings.Contains(run(t, "", "read", "--addr", w.addr(1), "--stream", "invoices").done(), `"delivered"`)
	})
	if runtime.GOOS == "linux" {
		must(t, dev.Process.Kill())
		for node := 1; node <= 5; node++ {
			eventually(t, "the replicas die with dev", func() bool { return !w.listens(node) })
		}
	}
}

func TestDevOnABusyPortLeavesNothing(t *testing.T) {
	w := newWorkshop(t)
	squatter, err := net.Listen("tcp", w.addr(3))
	must(t, err)
	defer squatter.Close()
	run(t, "", "dev", "--dir", w.dir, "--port", fmt.Sprint(w.port)).fails(1, w.addr(3), "already in use")
	if left, _ := os.ReadDir(w.dir); len(left) > 0 {
		t.Errorf("it left %v", left)
	}
}
