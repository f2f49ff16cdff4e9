package anchor

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/server/config"
	"tideline/internal/sim/disk"
)

var quiet = slog.New(slog.DiscardHandler)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func settingsIn(t *testing.T) config.Config {
	root := t.TempDir()
	return config.Config{
		Cluster: 7, Member: config.Member{ID: 1}, DataDir: filepath.Join(root, "data"), AnchorFile: filepath.Join(root, "anchor"),
	}
}

func open(t *testing.T, settings config.Config) *File {
	t.Helper()
	f, err := Open(settings)
	must(t, err)
	t.Cleanup(func() { f.Close() })
	return f
}

func at(end wire.Position) store.Anchor {
	return store.Anchor{ID: 99, Reached: wire.LogID{Term: 1, End: end}}
}

func spoil(t *testing.T, f *File, blocks ...int64) {
	t.Helper()
	for _, offset := range blocks {
		_, err := f.file.WriteAt([]byte("torn"), offset+headerBytes)
		must(t, err)
	}
}

func tearFreeSlots(t *testing.T, f *File) {
	t.Helper()
	for len(f.free) > 0 {
		s := <-f.free
		spoil(t, f, s.offset, s.offset+int64(len(s.blocks))-wire.BlockBytes)
	}
}

func TestOneDamagedBlockBringsBackNoEarlierFrame(t *testing.T) {
	for block := range int64(longFileBytes / wire.BlockBytes) {
		settings := settingsIn(t)
		f := open(t, settings)
		must(t, errors.Join(f.Save(at(0)), f.Hold(at(1).Reached, 0)(), f.writeQuickly(), f.Hold(at(2).Reached, 0)()))
		spoil(t, f, block*wire.BlockBytes)
		f.Close()
		if found := open(t, settings).Found; found.Held != at(2).Reached {
			t.Errorf("with block %d damaged it found %+v", block, found)
		}
	}
}

// The later write lands first. A third call, for a frame that the first two cover, must wait all the same.
func TestWritesOverlapAndNoneEndsAheadOfItsSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		settings := settingsIn(t)
		f := open(t, settings)
		must(t, f.Save(at(0)))
		var syncs []chan struct{}
		f.syncData = func(*os.File) error {
			landed := make(chan struct{})
			syncs = append(syncs, landed)
			<-landed
			return nil
		}
		var ended [3]atomic.Bool
		for i, end := range []wire.Position{5, 9, 7} {
			wait := f.Hold(at(end).Reached, 0)
			go func() { ended[i].Store(wait() == nil) }()
			synctest.Wait()
		}
		if len(syncs) != 3 || ended[0].Load() || ended[1].Load() || ended[2].Load() {
			t.Fatalf("%d syncs have begun, or a wait has ended ahead of them", len(syncs))
		}
		for _, i := range []int{1, 0, 2} {
			close(syncs[i])
			if synctest.Wait(); !ended[i].Load() {
				t.Errorf("wait %d has outlasted its sync", i)
			}
		}
		tearFreeSlots(t, f)
		f.Close()
		if held := open(t, settings).Found.Held; held != at(9).Reached {
			t.Errorf("the slot that was kept has %v", held)
		}
	})
}

// 122d1224 can start again until then, and refuses a long file.
func TestAFileStaysShortUntilANewFrameIsAnchored(t *testing.T) {
	settings := settingsIn(t)
	f := open(t, settings)
	must(t, errors.Join(f.Save(at(5).Holding(at(5).Reached)), f.Close()))
	for _, step := range []struct {
		end  wire.Position
		size int64
	}{{5, shortFileBytes}, {6, longFileBytes}, {7, longFileBytes}} {
		f = open(t, settings)
		must(t, errors.Join(f.Save(f.Found), f.Hold(at(step.end).Reached, 3)()))
		tearFreeSlots(t, f)
		info, err := f.file.Stat()
		must(t, errors.Join(err, f.Close()))
		f = open(t, settings)
		if info.Size() != step.size || f.Found.Held != at(step.end).Reached {
			t.Errorf("after the frame at %v the file has %d bytes, and holds %v", step.end, info.Size(), f.Found.Held)
		}
		f.Close()
	}
}

// A power cut may tear every block that has been written since the last sync.
func TestTornWritesLeaveTheLastSyncedAnchor(t *testing.T) {
	settings := settingsIn(t)
	for end := wire.Position(1); end <= 4; end++ {
		f := open(t, settings)
		must(t, f.Save(at(end)))
		tearFreeSlots(t, f)
		spoil(t, f, quickBlock*wire.BlockBytes)
		f.Close()
		f = open(t, settings)
		if f.Found != at(end) {
			t.Fatalf("%+v was saved, and %+v found", at(end), f.Found)
		}
		f.Close()
	}
}

func TestAnAnchorIsOnlyItsOwnersAndOverwritesNoOtherFile(t *testing.T) {
	settings := settingsIn(t)
	f := open(t, settings)
	must(t, f.Save(at(5)))
	if _, err := Open(settings); err == nil {
		t.Error("two processes have one anchor")
	}
	f.Close()
	settings.Cluster++
	f = open(t, settings)
	if f.Found != (store.Anchor{}) {
		t.Errorf("another cluster's anchor gave %+v", f.Found)
	}
	f.Close()

	must(t, os.WriteFile(settings.AnchorFile, []byte("somebody's notes"), 0o600))
	if _, err := Open(settings); err == nil {
		t.Error("some other file was taken for an anchor")
	}
	settings.AnchorFile = filepath.Join(settings.DataDir, "anchor")
	if _, err := Open(settings); err == nil {
		t.Error("an anchor may be inside the data directory")
	}
}

func TestAnAnchorThatCannotBeSavedStopsTheReplica(t *testing.T) {
	f := open(t, settingsIn(t))
	f.Close()
	f.Set(at(1))
	ctx, stop := context.WithCancelCause(t.Context())
	f.Keep(ctx, stop, quiet)
	if cause := context.Cause(ctx); !strings.Contains(cause.Error(), "could not be saved") {
		t.Errorf("it stopped with %v", cause)
	}
}

func TestANewAnchorGoesToAnotherDeviceAndAnOldOneStays(t *testing.T) {
	root := t.TempDir()
	beside, elsewhere := filepath.Join(root, "data.anchor"), filepath.Join(root, "other", "7-1.anchor")
	places := []string{beside, elsewhere}
	isApart := func(path string) bool { return path == elsewhere }
	if got := choose(places, func(string) bool { return false }); got != beside {
		t.Errorf("with one device it goes to %s", got)
	}
	if got := choose(places, isApart); got != elsewhere {
		t.Errorf("with two devices it goes to %s", got)
	}
	must(t, os.WriteFile(beside, nil, 0o600))
	if got := choose(places, isApart); got != beside {
		t.Errorf("it has moved to %s", got)
	}
}

func TestTheArchivesCopyCountsOnlyIfThisMachineSignedIt(t *testing.T) {
	shared := disk.NewArchive(1)
	settings := settingsIn(t)
	f := open(t, settings)
	must(t, f.Save(at(1)))
	f.Close()

	for signer, want := range map[uint64]store.Anchor{at(1).ID: at(2), 0: at(1), 1234: at(1)} {
		f := open(t, settings)
		copied := f.current()
		copied.anchor = store.Anchor{ID: signer, Reached: at(2).Reached}
		sealed, err := seal(copied, nil)
		must(t, err)
		must(t, shared.Put(store.AnchorName(copied.owner), sealed))
		synctest.Test(t, func(*testing.T) { f.Recall(shared, quiet) }) // So that a busy machine is not late.
		if f.Found != want {
			t.Errorf("a copy signed with %d gave %+v", signer, f.Found)
		}
		if isOthers := signer != at(1).ID; isOthers != (f.Other.Reached == at(2).Reached) {
			t.Errorf("a copy signed with %d gave %+v as another anchor", signer, f.Other)
		}
		f.Close()
	}
}

// The replica learns of a flush only later, so what it sets meanwhile is behind.
func TestAFlushIsInTheAnchorBeforeItEnds(t *testing.T) {
	settings := settingsIn(t)
	f := open(t, settings)
	flushed := at(9).Reached
	if err := f.Hold(flushed, 0)(); err != nil {
		t.Fatal(err)
	}
	if f.syncedSerial != f.latest.serial {
		t.Error("the wait has ended before the sync")
	}
	if err := errors.Join(f.Save(at(5)), f.Close()); err != nil {
		t.Fatal(err)
	}
	if held := open(t, settings).Found.Held; held != flushed {
		t.Errorf("the anchor holds %v, and the flush ended at %v", held, flushed)
	}
}

func TestAVoteIsInTheAnchorBeforeItsFlushEnds(t *testing.T) {
	settings := settingsIn(t)
	f := open(t, settings)
	must(t, f.Hold(wire.LogID{}, 7)())
	if f.syncedSerial == 0 || f.syncedSerial != f.latest.serial {
		t.Error("the wait has ended before the sync")
	}
	must(t, errors.Join(f.Hold(at(9).Reached, 0)(), f.Save(at(9)), f.Close()))
	if found := open(t, settings).Found; found.Voted != 7 || found.Held != at(9).Reached {
		t.Errorf("the anchor is %+v", found)
	}
}

func TestARecordOfVersion1HasAVoteOnlyIfItWasWrittenWithOne(t *testing.T) {
	owner := store.Owner{Cluster: 7, Node: 1}
	encode := func(serial uint64) []byte {
		fields := []byte{byte(serial), 7, 1, 9, 0, 0, 0, 0, 0}
		body := append(binary.LittleEndian.AppendUint32(nil, uint32(headerBytes+len(fields))), fields...)
		return append(binary.LittleEndian.AppendUint32([]byte("TIDEANC1"), wire.Checksum(body)), body...)
	}
	block, voting := make([]byte, wire.BlockBytes), binary.LittleEndian.AppendUint64(encode(1), 7)
	copy(block, binary.LittleEndian.AppendUint32(voting, wire.Checksum(voting)))
	if found, whole := decode(block, owner); !whole || found.anchor != (store.Anchor{ID: 9, Voted: 7}) {
		t.Errorf("a record with a vote reads as %+v", found)
	}
	copy(block, encode(2))
	if found, whole := decode(block, owner); !whole || found.anchor != (store.Anchor{ID: 9}) {
		t.Errorf("a record that was written over one with a vote reads as %+v", found)
	}
}

func TestTheLogWaitsForAnAnchorWhoseDeviceIsHungOrFull(t *testing.T) {
	for _, fault := range []string{"hung", "full"} {
		synctest.Test(t, func(t *testing.T) {
			f := open(t, settingsIn(t))
			var broken atomic.Bool
			f.syncData = func(*os.File) error {
				for broken.Load() && fault == "hung" {
					time.Sleep(time.Millisecond)
				}
				if broken.Load() {
					return syscall.ENOSPC
				}
				return nil
			}
			ctx, stop := context.WithCancelCause(t.Context())
			go f.Keep(ctx, stop, quiet)
			const flushTime = 10 * time.Millisecond
			var flushes atomic.Int64
			go func() {
				for ctx.Err() == nil {
					time.Sleep(flushTime)
					if f.Hold(wire.LogID{Term: 1, End: wire.Position(flushes.Load() + 1)}, 0)() == nil {
						f.Set(at(wire.Position(flushes.Add(1))))
					}
				}
			}()
			flowsFor := func() time.Duration {
				before := flushes.Load()
				time.Sleep(5 * time.Second)
				synctest.Wait()
				return time.Duration(flushes.Load()-before) * flushTime
			}

			if flowed := flowsFor(); flowed != 5*time.Second {
				t.Errorf("with a sound device the log flowed for only %v", flowed)
			}
			broken.Store(true)
			if flowed := flowsFor(); flowed > flushTime {
				t.Errorf("with a %s device the log flowed for %v", fault, flowed)
			}
			broken.Store(false)
			if flowed := flowsFor(); flowed < 4*time.Second {
				t.Errorf("once a %s device had recovered the log flowed for only %v", fault, flowed)
			}
			stop(nil)
			time.Sleep(time.Second) // For the goroutines to end.
		})
	}
}

func TestAnAnchorGoesNowhereShorterLivedThanItsData(t *testing.T) {
	inContainer := func(path string) bool { return !strings.HasPrefix(path, "/volume") }
	places := []string{"/volume.d/7-1.anchor", "/root/7-1.anchor"}
	if got := lastingPlaces(slices.Clone(places), "/volume", inContainer); !slices.Equal(got, places[:1]) {
		t.Errorf("for data on a volume it may go to %v", got)
	}
	if got := lastingPlaces(slices.Clone(places), "/tmp/data", inContainer); !slices.Equal(got, places) {
		t.Errorf("for data in the container it may go only to %v", got)
	}
}
