package bench

import (
	"os"
	"os/exec"
	"syscall"
)

// scratch is a fresh directory that goes away however the process ends. A run can leave tens of gigabytes, and no
// deferred call survives SIGKILL or a panic in another goroutine. So a shell waits on a pipe from this process, and
// removes the directory if the pipe closes. It pauses first, while the replicas die with their parent.
type scratch struct {
	path    string
	janitor *exec.Cmd
}

func newScratch(parent string, keep bool) (*scratch, error) {
	if parent != "" {
		if err := os.MkdirAll(parent, 0o755); err != nil {
			return nil, err
		}
	}
	path, err := os.MkdirTemp(parent, "tideline-bench-")
	if err != nil || keep {
		return &scratch{path: path}, err
	}
	janitor := exec.Command("/bin/sh", "-c", `read -r _; sleep 1; rm -rf -- "$0"`, path)
	janitor.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // Out of the reach of Ctrl-C.
	if _, err = janitor.StdinPipe(); err == nil {
		err = janitor.Start()
	}
	if err != nil {
		_ = os.Remove(path)
		return nil, err
	}
	return &scratch{path, janitor}, nil
}

func (s *scratch) remove() {
	if s.janitor != nil {
		_ = os.RemoveAll(s.path)
		_ = s.janitor.Process.Kill()
		_ = s.janitor.Wait()
	}
}
