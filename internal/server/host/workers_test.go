package host

import (
	"testing"

	"tideline/internal/core/storage/store"
)

func TestAWorkerKeepsOneJobOfItsTurnAndTheRestDoNotWaitForThat(t *testing.T) {
	kept, other := new(store.Job), new(store.Job)
	ran := make(chan *store.Job)
	w := workers{jobs: make(chan *store.Job), run: func(job *store.Job) *store.Job {
		ran <- job
		return nil
	}}
	defer w.stop()
	next := w.volunteer(func() {
		w.start(kept)
		w.start(other)
	})
	if next != kept || <-ran != other {
		t.Fatal("the first job was not the volunteer's, or the second not another worker's")
	}
	if w.volunteer(func() {}) != nil {
		t.Fatal("a job was handed out twice")
	}
	if w.start(kept); <-ran != kept {
		t.Fatal("a job did not run once the volunteers had gone")
	}
}
