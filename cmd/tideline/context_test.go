package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

func TestAContextReachesItsClusterAndNoOther(t *testing.T) {
	t.Parallel()
	secure := localtest.Start(t, local.Options{Replicas: 1, Secure: true})
	open := localtest.Start(t, local.Options{Replicas: 1})
	home, dir := t.TempDir(), filepath.Dir(secure.Node(1).ConfigPath)
	var variables []string
	ends := func(line string, code exitCode, want string) {
		t.Helper()
		command := exec.CommandContext(t.Context(), localtest.Binary(t), strings.Fields(line)...)
		command.Dir, command.Stdin = dir, strings.NewReader("for "+line[strings.LastIndexByte(line, ' ')+1:])
		command.Env = append(append(os.Environ(), "XDG_CONFIG_HOME="+home, "HOME="+home), variables...)
		output, _ := command.CombinedOutput()
		if exitCode(command.ProcessState.ExitCode()) != code || !strings.Contains(string(output), want) {
			t.Fatalf("%s: want %d and %q, got %v and:\n%s", line, code, want, command.ProcessState, output)
		}
	}
	ends("context add prod --addr "+secure.Addrs()[0]+" --ca ca.crt --user admin --password-file admin.password", 0, "")
	ends("context add trial --addr "+open.Addrs()[0], 0, "")
	ends("context add typo --addr a:1 --ca none.crt", exitUsage, "--ca")
	dir = t.TempDir()                                         // The paths must not depend on where it was saved from.
	ends("context add prod --addr "+secure.Addrs()[0], 0, "") // It keeps the login.
	ends("context add new --user admin", exitUsage, "--addr")

	ends("append --stream s --context prod", 0, "")
	ends("append --stream s --context trial", 0, "")
	ends("context use prod", 0, "")
	ends("context list --json", 0, `"name":"prod","current":true`)
	ends("read --stream s --linearizable", 0, "for prod")
	ends("read --stream s --linearizable --addr "+open.Addrs()[0], 0, "for trial")

	variables = []string{"TIDELINE_ADDR=" + open.Addrs()[0]}
	ends("read --stream s --linearizable", 0, "for trial")
	variables = append(variables, "TIDELINE_USER=other", "TIDELINE_PASSWORD=wrong")
	ends("read --stream s --linearizable --context prod", 0, "for prod")
	ends("read --stream s --linearizable --context trial", 0, "for trial")

	ends("context remove prod", 0, "")
	ends("status --context prod", exitUsage, `no context "prod"`)
	ends("context use prod", exitUsage, `no context "prod"`)
}
