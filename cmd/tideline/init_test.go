package main

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tideline/internal/core/wire"
	"tideline/internal/server/config"
	"tideline/internal/server/host"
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

// The standby's drill gives a relay's config the ID of a voter.
func TestANewRelayWritesOverNoOtherNodesFiles(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	inDir := func() *setup { return &setup{dir: dir, zones: map[wire.NodeID]string{}} }
	localtest.Must(t, inDir().init([]string{"localhost:7100"}, nil, io.Discard))
	localtest.Must(t, inDir().addHost("localhost:7101", wire.FirstRelay, io.Discard))
	path := filepath.Join(dir, "node-1001.toml")
	asVoter := bytes.Replace(localtest.Get(os.ReadFile(path))(t), []byte("id = 1001"), []byte("id = 6"), 1)
	localtest.Must(t, os.WriteFile(path, asVoter, 0o600))
	localtest.Must(t, inDir().addHost("localhost:7102", wire.FirstRelay, io.Discard))
	if !bytes.Equal(localtest.Get(os.ReadFile(path))(t), asVoter) {
		t.Errorf("the voter's config was replaced by the new relay's")
	}
}

func TestByDefaultAnAnchorMayNotShareItsDatasDevice(t *testing.T) {
	t.Parallel()
	for _, oneDevice := range []bool{false, true} {
		dir := t.TempDir()
		s := setup{dir: dir, oneDevice: oneDevice, zones: map[wire.NodeID]string{}}
		localtest.Must(t, s.init([]string{"localhost:7100"}, nil, io.Discard))
		settings := localtest.Get(config.Load(filepath.Join(dir, "node-1.toml")))(t)
		settings.DataDir, settings.AnchorFile = filepath.Join(dir, "data"), filepath.Join(dir, "anchor")
		if err := host.Found(settings); oneDevice != (err == nil) || err != nil && !strings.Contains(err.Error(), "shares a device") {
			t.Errorf("with --one-device=%t, found gave %v", oneDevice, err)
		}
	}
}

func TestAnyConfigBeyondLoopbackMustSayThatItHasOneDevice(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		host                 string
		oneDevice, isFounded bool
	}{{"127.0.0.1", false, true}, {"one.example", false, false}, {"one.example", true, true}} {
		dir := t.TempDir()
		s := setup{dir: dir, dataDir: filepath.Join(dir, "data"), oneDevice: test.oneDevice, zones: map[wire.NodeID]string{}}
		localtest.Must(t, s.init([]string{test.host}, nil, io.Discard))
		settings := localtest.Get(config.Load(filepath.Join(dir, "node-1.toml")))(t)
		settings.AnchorFile, settings.AnchorApart = filepath.Join(dir, "anchor"), false
		if err := host.Found(settings); test.isFounded != (err == nil) || err != nil && !strings.Contains(err.Error(), "one_device = true") {
			t.Errorf("%+v: found gave %v", test, err)
		}
	}
}

// A relay has no anchor, so nothing would refuse a standby before the disaster in which it becomes a voter.
func TestOnlyANewVoterWithAnAnchorFileMustKeepItApart(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	with := func(s setup) *setup {
		s.dir, s.zones = dir, map[wire.NodeID]string{}
		return &s
	}
	expect := func(id wire.NodeID, want bool) {
		t.Helper()
		if got := localtest.Get(config.LoadAsWritten(filepath.Join(dir, nodeName(id)+".toml")))(t).AnchorApart; got != want {
			t.Errorf("node %d has anchor_apart = %t", id, got)
		}
	}
	localtest.Must(t, with(setup{}).init([]string{"localhost:7100"}, []string{"localhost:7101"}, io.Discard))
	expect(wire.FirstRelay, false)
	localtest.Must(t, with(setup{}).addHost("localhost:7102", wire.FirstRelay, io.Discard))
	expect(wire.FirstRelay+1, false)
	localtest.Must(t, with(setup{oneDevice: true}).addHost("localhost:7103", 1, io.Discard))
	expect(2, false)
	localtest.Must(t, with(setup{}).addHost("localhost:7104", 1, io.Discard))
	expect(3, true)
	localtest.Must(t, with(setup{dataDir: "/data"}).addHost("localhost:7105", 1, io.Discard))
	expect(4, false)
}

// The real clients' tests run deploy/haproxy.cfg, so that must be what init writes.
func TestInitAndAddHostPutEveryReplicaBehindTheBalancer(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	first := &setup{dir: dir, zones: map[wire.NodeID]string{}, balancer: localtest.Get(parseBalancer("balancer.example"))(t)}
	localtest.Must(t, first.init([]string{"replica-1.example", "replica-2.example", "replica-3.example", "replica-4.example"}, nil, io.Discard))
	localtest.Must(t, (&setup{dir: dir, zones: map[wire.NodeID]string{}}).addHost("replica-5.example", 1, io.Discard))
	written := localtest.Get(os.ReadFile(filepath.Join(dir, balancerFile)))(t)
	if !bytes.Equal(written, localtest.Get(os.ReadFile("../../deploy/haproxy.cfg"))(t)) {
		t.Errorf("deploy/haproxy.cfg differs from\n%s", written)
	}
	added := localtest.Get(config.LoadAsWritten(filepath.Join(dir, "node-5.toml")))(t)
	if listens := added.Listening(added.Kafka); added.Kafka != "balancer.example:9096" || listens != "replica-5.example:9096" {
		t.Errorf("the new replica sends clients to %s, and listens at %s", added.Kafka, listens)
	}
}
