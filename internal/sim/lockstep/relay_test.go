package lockstep

import (
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

func TestARelayCannotMarkDataAsDamaged(t *testing.T) {
	config := replica.Config{Cluster: 1, Node: 1, Limits: replica.DefaultLimits(), Timing: replica.DefaultTiming()}
	devices := store.Devices{Disk: disk.New(0)}
	var c Cluster
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	must(replica.Found(devices.Disk, 1, 1, []wire.Member{{ID: 1}}))
	must(c.Start(config, devices))
	_, err := c.Write(Append("", 0, "s", []byte("intact")))
	must(err)

	// The relay visits, to learn the replica's boot, and then asks for the log from a place where no frame starts.
	m, now := c.Members[0], replica.Now{Steady: c.now, Wall: c.now.Milliseconds()}
	tell := func(boot wire.Incarnation, body wire.Body) *replica.Effects {
		m.Step(now, replica.FromPeer{Envelope: &wire.Envelope{From: wire.FirstRelay, FromIncarnation: 7, To: 1, ToIncarnation: boot, Body: body}})
		return m.Flush(now)
	}
	boot := tell(0, &wire.Visit{Self: wire.Member{ID: wire.FirstRelay}}).ToPeers[0].FromIncarnation
	jobs := tell(boot, &wire.Fetch{From: 1, To: 1 << 40, MaxBytes: 1 << 20}).Jobs
	if len(jobs) == 0 {
		t.Fatal("the fetch was not served")
	}
	for _, job := range jobs {
		job.Run(devices)
		m.inbox = append(m.inbox, replica.JobDone{Job: job})
	}
	must(c.Wait(time.Second))
	if missing := m.Status().MissingBytes; missing > 0 {
		t.Errorf("%d intact bytes are taken for damaged", missing)
	}
}
