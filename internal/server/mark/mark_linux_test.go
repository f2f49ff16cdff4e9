package mark

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"tideline/internal/core/raft"
	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/server/config"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func inMemory(t testing.TB) Places {
	place, err := os.MkdirTemp("/dev/shm", "tideline-test-")
	must(t, err)
	t.Cleanup(func() { os.RemoveAll(place) })
	return Places{filepath.Join(place, "missing"), place}
}

func newReplica(t testing.TB) config.Config {
	return config.Config{Cluster: 7, Member: config.Member{ID: 1}, DataDir: t.TempDir()}
}

func markOf(term wire.Term) replica.MemoryMark {
	frame := wire.LogID{Term: term, End: 4096}
	backers := []wire.Backer{{Run: wire.Run{Node: 2, Incarnation: 5}, Term: term}}
	return replica.MemoryMark{
		Legacy: raft.Legacy{Name: 9, Backers: backers, Acknowledged: frame}, AnchorID: 3, Reached: frame, Held: frame, Term: term,
	}
}

// leave runs a replica that records some marks, and returns what it found and where.
func leave(t testing.TB, places Places, settings config.Config, marks ...replica.MemoryMark) (found replica.MemoryMark, path string) {
	t.Helper()
	f, err := places.Open(settings)
	must(t, err)
	for _, mark := range marks {
		f.Record(&mark)
	}
	must(t, f.Close())
	return f.Found, f.Name()
}

func expect(t *testing.T, places Places, settings config.Config, want replica.MemoryMark) {
	t.Helper()
	if found, _ := leave(t, places, settings); !reflect.DeepEqual(found, want) {
		t.Fatalf("found %+v, want %+v", found, want)
	}
}

func edit(t *testing.T, path string, change func([]byte)) {
	data, err := os.ReadFile(path)
	must(t, err)
	change(data)
	must(t, os.WriteFile(path, data, 0o600))
}

func TestTheNextRunFindsTheLastMark(t *testing.T) {
	places, settings := inMemory(t), newReplica(t)
	expect(t, places, settings, replica.MemoryMark{})
	leave(t, places, settings, markOf(1), markOf(2), markOf(3))
	expect(t, places, settings, markOf(3))

	link := filepath.Join(t.TempDir(), "link")
	must(t, os.Symlink(settings.DataDir, link))
	settings.DataDir = link
	expect(t, places, settings, markOf(3))
}

func TestAKillDuringAWriteLeavesTheMarkBefore(t *testing.T) {
	places, settings := inMemory(t), newReplica(t)
	_, path := leave(t, places, settings, markOf(1), markOf(2))
	edit(t, path, func(data []byte) { copy(slotOf(data, 1), "half of the third mark") })
	expect(t, places, settings, markOf(2))
}

func TestOnAnyDoubtNothingIsInherited(t *testing.T) {
	changeOrigin := func(change func(*origin)) func(*testing.T, string) {
		return func(t *testing.T, path string) {
			edit(t, path, func(data []byte) {
				var made origin
				readSlot(slotOf(data, 0), &made)
				change(&made)
				writeSlot(slotOf(data, 0), wire.Marshal(nil, &made))
			})
		}
	}
	for name, harm := range map[string]func(t *testing.T, path string){
		"damaged": func(t *testing.T, path string) {
			edit(t, path, func(data []byte) { slotOf(data, 2)[slotHeaderBytes]++ })
		},
		"cut short":      func(t *testing.T, path string) { must(t, os.Truncate(path, 2*slotBytes)) },
		"not private":    func(t *testing.T, path string) { must(t, os.Chmod(path, 0o660)) },
		"linked":         func(t *testing.T, path string) { must(t, os.Link(path, filepath.Join(filepath.Dir(path), "kept"))) },
		"another boot":   changeOrigin(func(o *origin) { o.bootID = "earlier" }),
		"another format": changeOrigin(func(o *origin) { o.format = "TIDEMRK0" }),
		"a copy": func(t *testing.T, path string) {
			data, err := os.ReadFile(path)
			must(t, errors.Join(err, os.WriteFile(path+"0", data, 0o600), os.Rename(path+"0", path)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			places, settings := inMemory(t), newReplica(t)
			_, path := leave(t, places, settings, markOf(1), markOf(2))
			harm(t, path)
			expect(t, places, settings, replica.MemoryMark{})
			expect(t, places, settings, replica.MemoryMark{}) // A start that records nothing does not launder it.
			leave(t, places, settings, markOf(3))
			expect(t, places, settings, markOf(3))
		})
	}
}

func TestAnotherUsersFileIsNeitherReadNorInTheWay(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give a file away")
	}
	places, settings := inMemory(t), newReplica(t)
	_, theirs := leave(t, places, settings, markOf(1))
	must(t, os.Chown(theirs, 65534, 65534))
	before, _ := os.ReadFile(theirs)
	expect(t, places, settings, replica.MemoryMark{})
	leave(t, places, settings, markOf(2))
	expect(t, places, settings, markOf(2))
	if after, _ := os.ReadFile(theirs); !bytes.Equal(before, after) {
		t.Error("the other user's file was changed")
	}
}

func TestEachReplicaAndDirectoryHasItsOwnMark(t *testing.T) {
	t.Parallel()
	places, settings := inMemory(t), newReplica(t)
	leave(t, places, settings, markOf(1))
	otherCluster, otherReplica := settings, settings
	otherCluster.Cluster++
	otherReplica.ID++
	for _, other := range []config.Config{otherCluster, otherReplica, newReplica(t)} {
		expect(t, places, other, replica.MemoryMark{})
	}
	running, err := places.Open(settings)
	must(t, err)
	defer running.Close()
	expect(t, places, settings, replica.MemoryMark{}) // As in a second container, with the same path.
}

// A killed process's lock lasts as long as its mapping, which the kernel may free after the directory's lock.
func TestAMarkIsAwaitedWhileAKilledRunStillHoldsIt(t *testing.T) {
	places, settings := inMemory(t), newReplica(t)
	_, path := leave(t, places, settings, markOf(1))
	dying, err := lock(path)
	must(t, err)
	time.AfterFunc(50*time.Millisecond, func() { dying.Close() })
	expect(t, places, settings, markOf(1))
}

func TestDroppingAMarkWaitsForAKilledRun(t *testing.T) {
	places, settings := inMemory(t), newReplica(t)
	_, path := leave(t, places, settings, markOf(1))
	dying, err := lock(path)
	must(t, err)
	time.AfterFunc(50*time.Millisecond, func() { dying.Close() })
	_, err = places.Drop(settings)
	must(t, err)
	expect(t, places, settings, replica.MemoryMark{})
}

// The older one lacks what a later run has promised, and nothing says which that is.
func TestOfTwoMarksNeitherIsInherited(t *testing.T) {
	t.Parallel()
	places, settings := inMemory(t), newReplica(t)
	_, path := leave(t, places, settings, markOf(1))
	dying, err := lock(path)
	must(t, err)
	leave(t, places, settings, markOf(2))
	must(t, dying.Close())
	expect(t, places, settings, replica.MemoryMark{})
	leave(t, places, settings, markOf(3))
	expect(t, places, settings, markOf(3))
}

func TestMarksOfDeletedDirectoriesAreSwept(t *testing.T) {
	places, gone, stopped := inMemory(t), newReplica(t), newReplica(t)
	_, path := leave(t, places, gone, markOf(1))
	leave(t, places, stopped, markOf(2))
	must(t, os.Remove(gone.DataDir))
	leave(t, places, newReplica(t))
	if _, err := os.Stat(path); err == nil {
		t.Error("the mark outlived its directory")
	}
	expect(t, places, stopped, markOf(2))
}

func TestNoMarkIsKeptOnADisk(t *testing.T) {
	place, err := os.MkdirTemp("/var/tmp", "tideline-test-")
	must(t, err)
	defer os.RemoveAll(place)
	if _, err := (Places{place}).Open(newReplica(t)); !errors.Is(err, ErrNoPlace) {
		t.Fatalf("got %v", err)
	}
	if left, _ := os.ReadDir(place); len(left) > 0 {
		t.Errorf("it left %v", left)
	}
}

func TestAMarkWithTooManyBackersLeavesNoHeir(t *testing.T) {
	places, settings, crowded := inMemory(t), newReplica(t), markOf(2)
	crowded.Legacy.Backers = make([]wire.Backer, slotBytes)
	leave(t, places, settings, markOf(1), crowded)
	crowded.Legacy = raft.Legacy{}
	expect(t, places, settings, crowded)
}

func BenchmarkRecord(b *testing.B) {
	f, err := inMemory(b).Open(newReplica(b))
	must(b, err)
	defer f.Close()
	mark := markOf(1 << 40)
	b.ReportAllocs()
	for b.Loop() {
		f.Record(&mark)
	}
}

// An upgrade restarts the process, which must read its predecessor's mark rightly or not at all.
func TestTheFormatChangesWithTheFields(t *testing.T) {
	mark := markOf(7)
	want := []byte{9, 1, 2, 5, 7, 7, 128, 32, 3, 7, 128, 32, 7, 128, 32, 0, 7, 0}
	if got := wire.Marshal(nil, &mark); format != "TIDEMRK1" || !bytes.Equal(got, want) {
		t.Errorf("%s encodes %v", format, got)
	}
}

func TestAMarkThatMayEndWithItsContainerIsKnown(t *testing.T) {
	t.Setenv("container", "podman")
	own, settings := inMemory(t), newReplica(t)
	mayEnd := func(places Places) bool {
		f, err := places.Open(settings)
		must(t, err)
		defer f.Close()
		f.Record(new(markOf(1)))
		return f.MayEndWithContainer(places)
	}
	if !mayEnd(own) {
		t.Error("a first mark in the last place passes for a lasting one")
	}
	if mayEnd(own) {
		t.Error("a mark that has outlived a run is doubted")
	}
	if mayEnd(inMemory(t)[1:]) {
		t.Error("a mark in the place that a container is given is doubted")
	}
}
