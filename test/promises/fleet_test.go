package main

import (
	"fmt"
	"testing"
)

func TestAThousandMachinesGetTenReplicasEach(t *testing.T) {
	var hosts []string
	for i := range 1000 {
		hosts = append(hosts, fmt.Sprint("host", i))
	}
	clusters, err := deal(hosts, 2000, 7000)
	if err != nil {
		t.Fatal(err)
	}
	ports := map[string]map[int]bool{}
	for _, cluster := range clusters {
		machines := map[string]bool{}
		for _, replica := range cluster.replicas {
			if ports[replica.host] == nil {
				ports[replica.host] = map[int]bool{}
			}
			machines[replica.host], ports[replica.host][replica.port] = true, true
		}
		if len(machines) != replicasPerCluster {
			t.Fatalf("%v is on %d machines", cluster, len(machines))
		}
	}
	for _, host := range hosts {
		if len(ports[host]) != 10 {
			t.Fatalf("%s has replicas at %v", host, ports[host])
		}
	}
}
