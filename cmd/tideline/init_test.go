package main

import (
	"io"
	"path/filepath"
	"testing"

	"tideline/internal/core/wire"
	"tideline/internal/server/config"
	"tideline/internal/tools/local/localtest"
)

func TestANewHostKeepsItsFilesWhereTheOthersDo(t *testing.T) {
	t.Parallel()
	type places struct{ data, anchor string }
	for _, c := range []struct{ atInit, atAdd, want places }{
		{want: places{"/var/lib/tideline/node-2", "/var/lib/tideline-anchor/node-2.anchor"}},
		{atInit: places{data: "."}, want: places{data: "node-2"}},
		{atInit: places{"/data", "/boot"}, want: places{"/data/node-2", "/boot/node-2.anchor"}},
		{atInit: places{"/data", "/boot"}, atAdd: places{anchor: "/new"}, want: places{"/data/node-2", "/new/node-2.anchor"}},
		{atInit: places{"/data", "/boot"}, atAdd: places{data: "/new"}, want: places{data: "/new/node-2"}},
	} {
		dir := t.TempDir()
		with := func(flags places) *setup {
			return &setup{dir: dir, dataDir: flags.data, anchorDir: flags.anchor, zones: map[wire.NodeID]string{}}
		}
		localtest.Must(t, with(c.atInit).init([]string{"localhost:7100"}, nil, io.Discard))
		localtest.Must(t, with(c.atAdd).addHost("localhost:7101", 1, io.Discard))
		added := localtest.Get(config.LoadAsWritten(filepath.Join(dir, "node-2.toml")))(t)
		if got := (places{added.DataDir, added.AnchorFile}); got != c.want {
			t.Errorf("%+v: got %+v", c, got)
		}
	}
}
