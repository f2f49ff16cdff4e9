package security

import (
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"tideline/internal/server/config"
	"tideline/internal/tools/local/localtest"
)

func TestANodeStartsFromFilesThatPowerShellSaved(t *testing.T) {
	c := startCluster(t)
	node := c.Node(1)
	localtest.Must(t, node.Stop())
	files := localtest.Get(config.Load(node.ConfigPath))(t).Security
	for _, path := range []string{node.ConfigPath, files.CA, files.Cert, files.Key, files.Users} {
		text := strings.ReplaceAll(string(localtest.Get(os.ReadFile(path))(t)), "\n", "\r\n")
		saved := localtest.Get(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text))(t)
		localtest.Must(t, os.WriteFile(path, []byte(saved), 0o600))
	}
	succeed(t, nil, "certify", "--config", node.ConfigPath)
	localtest.Must(t, node.Start())
	c.leader()
	succeed(t, c.environmentOf("alice"), "streams", "--addr", node.Config.Addr)
}

func TestANodeOutlastsASignalToReload(t *testing.T) {
	c := startCluster(t)
	for _, node := range c.Nodes() {
		pid := strings.TrimSpace(string(localtest.Get(os.ReadFile(node.Config.PIDFile))(t)))
		localtest.Must(t, syscall.Kill(localtest.Get(strconv.Atoi(pid))(t), syscall.SIGHUP))
	}
	c.awaitLogs("SIGHUP changes nothing")
	c.expect("an append", errorOf(c.as("alice", "").Append(c.ctx, record("a.1", "v"))), nil)
}
