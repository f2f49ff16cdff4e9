package security

import (
	"path/filepath"
	"strings"
	"testing"

	"tideline/internal/server/config"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

func TestARestoreTakesNoFailedCheckOfACertificateForADeadReplica(t *testing.T) {
	c := startCluster(t, func(settings *config.Config) { settings.SegmentSeconds = 1 })
	c.expect("alice appends", c.produce(c.franzAs("alice"), "a.1", "hers"), nil)
	c.eventually("a segment is archived", func() bool {
		status, err := c.Node(1).Status(c.ctx)
		return err == nil && status.Archived > 0
	})
	other := localtest.Start(t, local.Options{Secure: true, Replicas: 1})
	for _, security := range []*config.Security{nil, other.Node(1).Config.Security} {
		settings, dir := c.Node(1).Config, t.TempDir()
		settings.Security = security
		path := filepath.Join(dir, "restore.toml")
		localtest.Must(t, settings.Save(path))
		_, _, complaints := run(t, nil, "", takeOver(settings.Cluster, path, filepath.Join(dir, "seed"), "--replace-running", "--trust-unsigned")...)
		if !strings.Contains(complaints, "is running") {
			t.Errorf("with %+v, a restore beside the live cluster said %q", security, complaints)
		}
	}
}
