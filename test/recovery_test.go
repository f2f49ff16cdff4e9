package test

import (
	"errors"
	"testing"
	"time"

	"tideline/client"
	"tideline/internal/server/config"
	"tideline/internal/tools/local"
)

func TestFollowerIsRebuiltUnderLoad(t *testing.T) {
	for name, replace := range map[string]func(node *local.Node, backup string) error{
		"from nothing":     func(node *local.Node, _ string) error { return node.Wipe() },
		"from an old copy": (*local.Node).RestoreData,
	} {
		t.Run(name, func(t *testing.T) {
			load, backup := startCluster(t).startLoad(), t.TempDir()
			victim := load.roles()[1]
			must(t, victim.CopyData(backup))
			load.flows()
			must(t, replace(victim, backup))
			must(t, victim.Start())
			load.flows()
			load.audit()
		})
	}
}

func TestNewMachineReplacesTheLeaderUnderLoad(t *testing.T) {
	load := startCluster(t).startLoad()
	old := load.leader()
	fresh, err := load.AddNode()
	must(t, err)
	must(t, fresh.Start())
	must(t, load.client(client.Config{}).AddMember(patient(t), client.Member{
		ID: int(fresh.ID()), Addr: fresh.Config.Addr, Peer: fresh.Config.Peer, Replaces: int(old.ID()),
	}))
	must(t, old.Wait(patient(t)))
	load.resumes()
	load.audit()
}

func TestFullDisksRefuseAndThenResume(t *testing.T) {
	cluster := startCluster(t)
	for _, node := range cluster.Nodes() {
		must(t, node.FillDisk(true))
	}
	log := cluster.client(client.Config{Timeout: 3 * time.Second})
	record := client.Record{Stream: "s", Value: make([]byte, 100_000)}
	eventually(t, "an append is refused for want of room", func() bool {
		_, err := log.Append(t.Context(), record)
		return errors.Is(err, client.ErrDiskFull)
	})
	_, err := log.End(patient(t))
	must(t, err)
	for _, node := range cluster.Nodes() {
		must(t, node.FillDisk(false))
	}
	eventually(t, "an append is saved", func() bool {
		_, err := log.Append(t.Context(), record)
		return err == nil
	})
}

func TestDeletingATopicFreesDisksThatAreWhollyFull(t *testing.T) {
	cluster := startCluster(t, func(settings *config.Config) {
		settings.RetainMB, settings.SegmentMB, settings.Archive = 0, 2, config.Archive{}
	})
	log := cluster.client(client.Config{})
	kept, bulk := client.Record{Stream: "kept", Value: []byte("v")}, client.Record{Stream: "bulk", Value: make([]byte, 500_000)}
	saved, appendBulk := 0, func() error {
		_, err := log.Append(patient(t), bulk, kept)
		return err
	}
	for ; saved < 40; saved++ {
		must(t, appendBulk())
	}
	for _, node := range cluster.Nodes() {
		must(t, node.FillDiskOnce())
	}
	err := appendBulk()
	for ; err == nil; err = appendBulk() {
		saved++
	}
	if !errors.Is(err, client.ErrDiskFull) {
		t.Fatal(err)
	}
	must(t, log.DeleteTopic(patient(t), "bulk"))
	for range 20 {
		eventually(t, "an append is saved", func() bool { return appendBulk() == nil })
	}
	receipt, err := log.Append(patient(t), kept)
	if must(t, err); receipt.Offset != uint64(saved+20) {
		t.Errorf("after %d entries that were kept came offset %d", saved+20, receipt.Offset)
	}
}

// An answer that came sooner than a sync can finish would not have waited for one.
func TestAppendWaitsForTheDisks(t *testing.T) {
	const delay = 150 * time.Millisecond
	cluster := startCluster(t)
	log, record := cluster.client(client.Config{}), client.Record{Stream: "s"}
	_, err := log.Append(patient(t), record)
	must(t, err)
	for _, node := range cluster.roles()[:3] {
		must(t, node.SlowDisk(delay))
	}
	for range 5 {
		began := time.Now()
		_, err := log.Append(patient(t), record)
		if took := time.Since(began); err != nil || took < delay {
			t.Fatalf("the append ended after %v with %v", took, err)
		}
	}
}
