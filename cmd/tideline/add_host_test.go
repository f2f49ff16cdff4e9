package main

import (
	"io"
	"path/filepath"
	"testing"

	"tideline/internal/core/wire"
	"tideline/internal/server/config"
)

// A sole voter is replaced for the second time, so replica 1 is gone.
func TestAddHostListsOnlyThePresentReplicas(t *testing.T) {
	s := setup{dir: t.TempDir(), zones: map[wire.NodeID]string{}}
	if err := s.init([]string{"localhost:7100", "localhost:7101"}, nil, io.Discard); err != nil {
		t.Fatal(err)
	}
	if s.addHost("localhost:7102", 1, []int{9}, io.Discard) == nil {
		t.Error("it took an unknown replica")
	}
	if err := s.addHost("localhost:7102", 1, []int{2}, io.Discard); err != nil {
		t.Fatal(err)
	}
	added, err := config.LoadAsWritten(filepath.Join(s.dir, "node-3.toml"))
	if err != nil || len(added.Members) != 1 || added.Members[0].ID != 2 {
		t.Errorf("it lists %v: %v", added.Members, err)
	}
}
