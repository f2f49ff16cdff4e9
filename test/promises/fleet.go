package main

// A fleet is many small clusters, whose replicas are spread over many machines. One machine's failure then strikes ten
// clusters, and the failure of many strikes each cluster in a different way.
//
// Nothing is central. Every machine works out the same layout from the list of hosts, and runs its own replicas. Every
// recording machine loads its own share of the clusters. So more machines need only a longer list.

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
)

const (
	replicasPerCluster = 5
	portsPerReplica    = 4
)

// The ports of a replica, from its first.
const (
	nativePort = iota
	peerPort
	kafkaPort
	httpPort
)

// fleetCluster is five replicas on five different machines.
type fleetCluster struct {
	number   int
	replicas []berth
}

// berth is where one replica runs.
type berth struct {
	id   int
	host string
	port int
}

func (r berth) addr(which int) string { return net.JoinHostPort(r.host, strconv.Itoa(r.port+which)) }

// deal shares the hosts out to the clusters like cards, and shuffles again whenever the deck runs out. Each deal has its
// own ports.
func deal(hosts []string, count, firstPort int) ([]fleetCluster, error) {
	if len(slices.Compact(slices.Sorted(slices.Values(hosts)))) < max(len(hosts), replicasPerCluster) {
		return nil, errors.New("a fleet needs at least five hosts, each listed once")
	}
	random := rand.New(rand.NewPCG(uint64(len(hosts)), uint64(count)))
	clusters, port := make([]fleetCluster, count), firstPort-portsPerReplica
	var deck []int
	for number := range clusters {
		if len(deck) < replicasPerCluster {
			deck, port = random.Perm(len(hosts)), port+portsPerReplica
		}
		clusters[number].number = number
		for i, host := range deck[:replicasPerCluster] {
			clusters[number].replicas = append(clusters[number].replicas, berth{i + 1, hosts[host], port})
		}
		deck = deck[replicasPerCluster:]
	}
	return clusters, nil
}

func (s fleetCluster) String() string { return fmt.Sprint("cluster-", s.number) }

func (s fleetCluster) addrs() (addrs []string) {
	for _, r := range s.replicas {
		addrs = append(addrs, r.addr(nativePort))
	}
	return addrs
}

func layFleet() []fleetCluster {
	fleet, err := deal(strings.Fields(contents(options.hosts)), options.clusters, options.port)
	must(err)
	return fleet
}

func (s fleetCluster) config(own berth, dataDir string) string {
	describe := func(r berth) string {
		return fmt.Sprintf("id = %d\naddr = %q\npeer = %q\nkafka = %q\nhttp = %q\n",
			r.id, r.addr(nativePort), r.addr(peerPort), r.addr(kafkaPort), r.addr(httpPort))
	}
	config := fmt.Sprintf("cluster = \"f1ee7%011x\"\ninsecure = true\none_device = true\ndata_dir = %q\nsegment_mb = 4\ndirect_io = %t\n%s",
		s.number, dataDir, options.directIO, describe(own))
	for _, member := range s.replicas {
		config += "[[members]]\n" + describe(member)
	}
	return config
}

// runFleet founds or serves this machine's replicas. One that exits stays down, which fails its cluster's check.
// Their configs and logs go to --out, which should outlive a loss of power.
func runFleet(verb string) error {
	must(os.MkdirAll(options.out, 0o755))
	configs := map[string]string{}
	for _, s := range layFleet() {
		for _, r := range s.replicas {
			if name := fmt.Sprint(s, "-replica-", r.id); r.host == options.host {
				configs[filepath.Join(options.out, name)] = s.config(r, absolute(filepath.Join(options.data, name)))
			}
		}
	}
	if options.data == "" || !slices.Contains(strings.Fields(contents(options.hosts)), options.host) {
		return errors.New("it needs --data, and a --host that is among the hosts")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	return forEach(configs, func(path, config string) error {
		if err := os.WriteFile(path+".toml", []byte(config), 0o644); err != nil {
			return err
		}
		log, err := os.OpenFile(path+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
		if err != nil {
			return err
		}
		defer log.Close()
		process := exec.CommandContext(ctx, os.Getenv("TIDELINE"), verb, "--config", path+".toml")
		process.Stdout, process.Stderr = log, log
		if err := process.Run(); err != nil && ctx.Err() == nil {
			return fmt.Errorf("%w: see its log", err)
		}
		return nil
	})
}

// forEach works on all of them at once.
func forEach[T any](named map[string]T, work func(string, T) error) (failures error) {
	var group sync.WaitGroup
	var mu sync.Mutex
	for name, item := range named {
		group.Go(func() {
			if err := work(name, item); err != nil {
				mu.Lock()
				defer mu.Unlock()
				failures = errors.Join(failures, fmt.Errorf("%s: %w", name, err))
			}
		})
	}
	group.Wait()
	return failures
}
