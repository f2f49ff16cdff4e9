package archive

import (
	"errors"
	"slices"
	"sync"
	"testing"

	"tideline/internal/core/storage/store"
)

func checkCreate(t *testing.T, archive store.Archive) {
	results := make([]error, 8)
	var racers sync.WaitGroup
	for i := range results {
		racers.Go(func() { results[i] = archive.Create("once/only", []byte{byte(i)}) })
	}
	racers.Wait()
	stored, err := archive.Get("once/only", 0, 10)
	if err != nil || len(stored) != 1 {
		t.Fatalf("the object is %v: %v", stored, err)
	}
	for i, err := range results {
		if won := i == int(stored[0]); won && err != nil || !won && !errors.Is(err, store.ErrExists) {
			t.Errorf("the object is that of call %d, and call %d returned %v", stored[0], i, err)
		}
	}
	if names, err := archive.List("once/"); !slices.Equal(names, []string{"once/only"}) {
		t.Errorf("the folder has %q: %v", names, err)
	}
}
