package host_test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tideline/client"
	"tideline/internal/check/powerloss"
	"tideline/internal/core/wire"
	"tideline/internal/server/config"
	"tideline/internal/server/host"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// This runs a whole replica, so it also covers the wiring between the store and the real disk and archive. With one
// replica, every acknowledged entry must be on its disk or in the archive at every moment.
func TestEveryAcknowledgedAppendSurvivesAPowerLoss(t *testing.T) {
	for _, direct := range []bool{true, false} {
		t.Run(fmt.Sprint("direct=", direct), func(t *testing.T) {
			powerloss.Run(t, func(m *powerloss.Machine) {
				settings := serveAlone(t, m.Root, direct)
				log := localtest.Get(client.New(client.Config{Addrs: []string{settings.Addr}}))(t)
				defer log.Close()
				ctx, cancel := context.WithTimeout(t.Context(), localtest.Patience)
				defer cancel()
				record := client.Record{Stream: "s", Value: []byte(strings.Repeat("x", 400_000))}
				for acknowledged := range wire.Index(24) { // Eight segments, of which the first are dropped.
					localtest.Get(log.Append(ctx, record))(t)

					image, after := m.AfterPowerLoss(), settings
					after.DataDir = filepath.Join(image, "data")
					after.Archive.Dir = filepath.Join(image, "archive")
					salvage := localtest.Get(host.SalvageSurvivors(after, host.Rescue{}, nil, nil))(t)
					if kept := salvage.State.Entries(); kept <= acknowledged || salvage.Damage != nil {
						t.Fatalf("%d of %d entries survive: %q", kept, acknowledged+1, salvage.Damage)
					}
					localtest.Must(t, os.RemoveAll(image))
				}
			})
		})
	}
}

func serveAlone(t *testing.T, root string, direct bool) config.Config {
	ports := localtest.Get(local.ReservePorts())(t)
	t.Cleanup(ports.Release)
	settings := config.Default()
	settings.Cluster = config.NewClusterID()
	settings.Member = config.Member{
		ID: 1, Addr: fmt.Sprint("127.0.0.1:", ports.First), Peer: fmt.Sprint("127.0.0.1:", ports.First+1),
	}
	settings.Members = []config.Member{settings.Member}
	settings.DataDir = filepath.Join(root, "data")
	settings.AnchorFile = filepath.Join(t.TempDir(), "anchor") // By default it could go to the home directory.
	settings.DirectIO = direct
	settings.SegmentMB = 1
	settings.RetainMB = 1
	settings.Archive.Dir = filepath.Join(root, "archive")
	localtest.Must(t, os.Mkdir(settings.Archive.Dir, 0o700))
	localtest.Must(t, host.Found(settings)) // This syncs the root, and so the archive's name too.

	ctx, stop := context.WithCancel(context.Background())
	stopped := make(chan error)
	go func() { stopped <- host.Serve(ctx, settings, slog.New(slog.DiscardHandler)) }()
	t.Cleanup(func() {
		stop()
		localtest.Must(t, <-stopped)
	})
	return settings
}
