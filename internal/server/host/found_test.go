package host_test

import (
	"os"
	"path/filepath"
	"testing"

	"tideline/internal/core/storage/store"
	"tideline/internal/server/config"
	"tideline/internal/server/host"
)

func TestFoundingReservesRoomForTheNextCheckpoint(t *testing.T) {
	settings := config.Config{Cluster: 7, Members: []config.Member{{ID: 1}}}
	settings.ID, settings.DataDir = 1, t.TempDir()
	if err := host.Found(settings); err != nil {
		t.Fatal(err)
	}
	spare, err := os.Stat(filepath.Join(settings.DataDir, "checkpoint-0"))
	if err != nil || spare.Size() <= store.CheckpointReserveBytes {
		t.Errorf("the next checkpoint's file is %v: %v", spare, err)
	}
}
