package fleet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
)

// Machine is one host of the fleet.
type Machine struct {
	Host     string
	Binary   string // The tideline program.
	DataDir  string
	LogDir   string // For configurations and logs, which should outlive a loss of power.
	DirectIO bool
}

// Found prepares this machine's replicas of new clusters.
func (m Machine) Found(ctx context.Context, clusters []Cluster) error {
	return m.run(ctx, clusters, "found")
}

// Serve runs this machine's replicas until the context ends. One that exits stays down, which fails its audit.
func (m Machine) Serve(ctx context.Context, clusters []Cluster) error {
	return m.run(ctx, clusters, "serve")
}

func (m Machine) run(ctx context.Context, clusters []Cluster, verb string) error {
	if err := os.MkdirAll(m.LogDir, 0o755); err != nil {
		return err
	}
	return forEach(clusters, func(cluster Cluster) error {
		for _, replica := range cluster.replicas {
			if replica.host == m.Host {
				return m.runReplica(ctx, cluster, replica, verb)
			}
		}
		return nil
	})
}

func (m Machine) runReplica(ctx context.Context, cluster Cluster, own replica, verb string) error {
	name := fmt.Sprint(cluster, "-replica-", own.id)
	describe := func(r replica) string {
		return fmt.Sprintf("id = %d\naddr = %q\npeer = %q\nkafka = %q\nhttp = %q\n",
			r.id, r.addr(nativePort), r.addr(peerPort), r.addr(kafkaPort), r.addr(httpPort))
	}
	config := fmt.Sprintf("cluster = \"f1ee7%011x\"\ninsecure = true\ndata_dir = %q\nsegment_mb = 4\ndirect_io = %t\n%s",
		cluster.Number, filepath.Join(m.DataDir, name), m.DirectIO, describe(own))
	for _, member := range cluster.replicas {
		config += "[[members]]\n" + describe(member)
	}
	path := filepath.Join(m.LogDir, name)
	if err := os.WriteFile(path+".toml", []byte(config), 0o644); err != nil {
		return err
	}
	log, err := os.OpenFile(path+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	process := exec.CommandContext(ctx, m.Binary, verb, "--config", path+".toml")
	process.Stdout, process.Stderr = log, log
	if err := process.Run(); err != nil && ctx.Err() == nil {
		return fmt.Errorf("%w: see %s.log", err, path)
	}
	return nil
}

// forEach works on all of the clusters at once.
func forEach(clusters []Cluster, work func(Cluster) error) error {
	failures := make([]error, len(clusters))
	var group sync.WaitGroup
	for i, cluster := range clusters {
		group.Go(func() {
			if err := work(cluster); err != nil {
				failures[i] = fmt.Errorf("%v: %w", cluster, err)
			}
		})
	}
	group.Wait()
	return errors.Join(failures...)
}
