package fleet

import (
	"fmt"
	"reflect"
	"testing"

	"tideline/assay/check"
)

func TestAThousandMachinesGetTenReplicasEach(t *testing.T) {
	var hosts []string
	for i := range 1000 {
		hosts = append(hosts, fmt.Sprint("host", i))
	}
	clusters, err := Lay(hosts, 2000, 7000)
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

func TestAClusterIsExcusedOnlyForWhatStruckIt(t *testing.T) {
	cluster := Cluster{replicas: []replica{{id: 1, host: "a"}, {id: 2, host: "b"}, {id: 3, host: "c"}}}
	got := cluster.felt([]Fault{
		{Kind: "power", Hosts: []string{"b", "z"}, Stopped: 7},
		{Kind: "power", Hosts: []string{"z"}},
		{Kind: "partition", Hosts: []string{"a", "b"}, Apart: true},
	})
	want := []check.Fault{
		{Kind: "power of 1", Impaired: []int{2}, Cut: [][2]int{{2, 1}, {2, 3}}, Restarts: []uint32{2}, Stopped: 7},
		{Kind: "partition of 2", Cut: [][2]int{{1, 3}, {2, 3}}, Restarts: []uint32{1, 2}},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("it felt\n%+v, not\n%+v", got, want)
	}
}
