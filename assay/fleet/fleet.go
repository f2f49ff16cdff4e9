// Package fleet audits many small clusters at once, whose replicas are spread over many machines. One machine's failure
// then strikes ten clusters, and the failure of many strikes each cluster in a different way.
//
// Nothing is central. Every machine works out the same layout from the list of hosts, and runs its own replicas. Every
// recording machine loads and checks its own share of the clusters. So more machines need only a longer list.
package fleet

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"

	"tideline/assay/check"
	"tideline/assay/history"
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

// Cluster is five replicas on five different machines.
type Cluster struct {
	Number   int
	replicas []replica
}

type replica struct {
	id   int
	host string
	port int
}

func (r replica) addr(which int) string { return net.JoinHostPort(r.host, strconv.Itoa(r.port+which)) }

// Lay deals the hosts out to the clusters like cards, and shuffles again whenever the deck runs out. Each deal has its
// own ports.
func Lay(hosts []string, count, firstPort int) ([]Cluster, error) {
	if len(slices.Compact(slices.Sorted(slices.Values(hosts)))) < max(len(hosts), replicasPerCluster) {
		return nil, errors.New("a fleet needs at least five hosts, each listed once")
	}
	random := rand.New(rand.NewPCG(uint64(len(hosts)), uint64(count)))
	clusters, port := make([]Cluster, count), firstPort-portsPerReplica
	var deck []int
	for number := range clusters {
		if len(deck) < replicasPerCluster {
			deck, port = random.Perm(len(hosts)), port+portsPerReplica
		}
		clusters[number].Number = number
		for i, host := range deck[:replicasPerCluster] {
			clusters[number].replicas = append(clusters[number].replicas, replica{i + 1, hosts[host], port})
		}
		deck = deck[replicasPerCluster:]
	}
	return clusters, nil
}

func (c Cluster) String() string { return fmt.Sprint("cluster-", c.Number) }

// Fault is what befell some machines together.
type Fault struct {
	Kind     string
	From, To history.Instant
	Hosts    []string
	// Apart says that they still reached each other and the clients, and only not the other machines.
	Apart bool
	// Stopped, unless it is zero, is an instant at which their processes were surely gone.
	Stopped history.Instant
}

// felt is what the faults were to this cluster. Each is named for how many of its replicas it struck.
func (c Cluster) felt(faults []Fault) (felt []check.Fault) {
	for _, fault := range faults {
		var struck, spared []int
		for _, replica := range c.replicas {
			if slices.Contains(fault.Hosts, replica.host) {
				struck = append(struck, replica.id)
			} else {
				spared = append(spared, replica.id)
			}
		}
		own := check.Fault{Kind: fmt.Sprint(fault.Kind, " of ", len(struck)), From: fault.From, To: fault.To,
			Stopped: fault.Stopped}
		for _, id := range struck {
			if own.Restarts = append(own.Restarts, uint32(id)); !fault.Apart {
				own.Impaired = append(own.Impaired, id)
			}
			for _, other := range spared {
				own.Cut = append(own.Cut, [2]int{id, other})
			}
		}
		if len(struck) > 0 {
			felt = append(felt, own)
		}
	}
	return felt
}
