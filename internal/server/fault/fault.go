// Package fault is for tests and benchmarks only. It lets another process cut a replica off, slow its network
// or spoil its disk, without root. It works by wrapping the replica's network and disk, and a replica whose
// configuration has no testing.fault_addr runs none of it.
package fault

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"time"
)

// Set is the faults in force. The zero Set is a healthy machine, which is how each process starts.
type Set struct {
	// Isolated silences all peer and client traffic, both ways, as a partition does.
	Isolated bool `json:"isolated"`
	// KafkaDeaf makes the Kafka door lose all that is sent to it, while the replica carries on.
	KafkaDeaf bool `json:"kafka_deaf"`
	// Slowness applies only to a SlowNetwork.
	Slowness Slowness `json:"slowness"`
	// SyncDelay makes each sync finish this much later.
	SyncDelay time.Duration `json:"sync_delay_ns"`
	// AnchorDelay does the same to the anchor's, which may be on another device.
	AnchorDelay time.Duration `json:"anchor_delay_ns"`
	// SyncFails breaks the next sync and, as on a real disk, all after it.
	SyncFails bool `json:"sync_fails"`
	// NoArchive fails every upload.
	NoArchive bool `json:"no_archive"`
	// DiskFull refuses to give any file more room.
	DiskFull bool `json:"disk_full"`
	// RemovalsFree gives it back the room of the files that it removes, as if the program that filled it had stopped.
	RemovalsFree bool `json:"removals_free"`
	// FreeBytes, unless it is 0, is what the disk says that it has left.
	FreeBytes int64 `json:"free_bytes"`
}

// Injector holds one process's Set. It is the HTTP handler that Apply talks to.
type Injector struct {
	mutex  sync.Mutex
	set    Set
	healed chan struct{} // Not nil while isolated, and closed when that ends.

	inbound, outbound link
}

// Inject replaces the faults in force.
func (i *Injector) Inject(set Set) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	switch {
	case set.Isolated && !i.set.Isolated:
		i.healed = make(chan struct{})
	case !set.Isolated && i.set.Isolated:
		close(i.healed)
		i.healed = nil
	}
	i.set = set
}

func (i *Injector) current() (Set, <-chan struct{}) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.set, i.healed
}

// AnchorDelay is that of the faults in force.
func (i *Injector) AnchorDelay() time.Duration {
	set, _ := i.current()
	return set.AnchorDelay
}

func (i *Injector) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	var set Set
	if err := json.NewDecoder(request.Body).Decode(&set); err != nil || request.Method != http.MethodPut {
		http.Error(response, "PUT a set of faults as JSON", http.StatusBadRequest)
		return
	}
	i.Inject(set)
}

// Apply replaces the faults of the replica with this fault_addr. They are in force when it returns.
func Apply(ctx context.Context, address string, set Set) error {
	body, err := json.Marshal(set)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, "http://"+address, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Close = true // The next call may find another process there.
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s refused the faults: %s", address, response.Status)
	}
	return nil
}
