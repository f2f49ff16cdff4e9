package replica_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

// foundedWith is a running cluster of three that has saved some values. Its clock, from which it draws, starts at an age.
func foundedWith(t *testing.T, age time.Duration, values ...string) *proofSite {
	s := newProofSite(t)
	check(t, s.Wait(age))
	s.restart(0)
	s.save(values...)
	check(t, s.Wait(3*time.Second))
	return s
}

func (s *proofSite) save(values ...string) {
	s.t.Helper()
	for _, value := range values {
		results, err := s.Write(lockstep.Append("", 0, "s", []byte(value)))
		check(s.t, err)
		if results[0].Code != wire.OK {
			s.t.Fatalf("an append got %+v", results[0])
		}
	}
}

// Nothing can keep machines that never hear of the real cluster from founding a log under its ID. Here they even have its
// replicas' IDs, and a log of the same shape or a longer one. Then a node of that log comes among the real ones.
func TestTwoFoundingsUnderOneIDNeverMix(t *testing.T) {
	t.Parallel()
	for age := range 4 * time.Nanosecond { // Either log may have the higher term.
		for _, values := range [][]string{{"x"}, {"x", "x", "x", "x"}} {
			t.Run(fmt.Sprint(int(age), values), func(t *testing.T) {
				first, second := foundedWith(t, 0, "a"), foundedWith(t, (age+1)*time.Millisecond, values...)
				first.disks[2] = second.disks[2]
				if !first.restart(0) {
					t.Fatal("the stranger has stopped the real majority")
				}
				first.save("b")
				check(t, first.Wait(3*time.Second))
				if own := first.Members[0].Status(); own.Entries != 2 {
					t.Errorf("the real log has %d entries", own.Entries)
				}
				if other := first.Members[2].Status(); other.Leader != 0 || other.Standing == wire.Proven || int(other.Entries) != len(values) {
					t.Errorf("the stranger has joined: %+v", other)
				}
			})
		}
	}
}

// The client calls on a replica with an empty disk, which cannot yet say which log it will have.
func TestAClientIsToldTheFoundingBeforeAnyCommit(t *testing.T) {
	t.Parallel()
	s := foundedWith(t, 0, "a")
	s.Members = s.Members[1:]
	check(t, s.Start(configFor(1), store.Devices{Disk: disk.New(4)}))
	const connection = 2
	empty := s.Members[2]
	ask := func(messages ...wire.Message) (replies []wire.Message) {
		now := replica.Now{Steady: s.Now()}
		for _, message := range messages {
			empty.Step(now, replica.FromClient{Connection: connection, Message: message})
		}
		for _, reply := range empty.Flush(now).ToClients {
			replies = append(replies, reply.Message)
		}
		return replies
	}
	ask(&wire.Hello{Version: wire.ProtocolVersion}, &wire.Ping{ID: 1, Witness: true})
	check(t, s.Until(func() bool { return empty.Status().Standing == wire.Proven }))
	replies := ask(&wire.ReadRequest{ID: 2, Credit: 1 << 20})
	hasEntries := slices.ContainsFunc(replies, func(reply wire.Message) bool { _, is := reply.(*wire.Entries); return is })
	if !hasEntries {
		t.Fatalf("the read got %+v", replies)
	}
	if pong, isPong := replies[0].(*wire.Pong); !isPong || pong.Founding == 0 {
		t.Errorf("the first reply is %+v", replies[0])
	}
}
