package test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tideline/client"
	"tideline/internal/server/config"
)

// The bucket finishes a copy of an upload late, as it may when the sender has died, or has given up and sent it again.
func TestALateUploadBringsNoErasedBytesBack(t *testing.T) {
	const secret = "the secret of customer 17"
	b := startBucket(t)
	objects := b.honest
	var upload atomic.Pointer[http.Request]
	var content []byte
	var first sync.Once
	b.honest = http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		if request.Body = io.NopCloser(bytes.NewReader(body)); bytes.Contains(body, []byte(secret)) {
			first.Do(func() {
				content = body
				upload.Store(request.Clone(context.Background()))
			})
		}
		objects.ServeHTTP(response, request)
	})
	succeeds := func(request *http.Request) bool {
		answer := httptest.NewRecorder()
		objects.ServeHTTP(answer, request)
		return answer.Code == http.StatusOK
	}
	land := func() {
		request := upload.Load().Clone(context.Background())
		request.Header.Del("If-Match") // As a store does that knows nothing of it.
		if request.Body = io.NopCloser(bytes.NewReader(content)); !succeeds(request) {
			t.Error("the late upload failed")
		}
	}
	isGone := func() bool { return !succeeds(httptest.NewRequest(http.MethodHead, upload.Load().URL.Path, nil)) }

	late := time.After(12 * time.Second) // As if a run before the replicas' present one had sent it.
	c := startCluster(t, b.configure, func(settings *config.Config) { settings.SegmentSeconds = 1 })
	c.command(secret+"\n", "append", "--stream", "s").done()
	eventually(t, "the entry is uploaded", func() bool { return upload.Load() != nil })
	var landing sync.WaitGroup
	defer landing.Wait()
	landing.Go(func() { <-late; land() })
	log := c.client(client.Config{})
	number, _, err := log.Erase(patient(t), client.Erasure{Name: "s"})
	must(t, err)
	must(t, log.AwaitErasure(patient(t), number, nil))
	if landing.Wait(); !isGone() {
		t.Error("the erasure ended before an upload that was within its time limit")
	}
	asSent := upload.Load().Clone(context.Background())
	if asSent.Body = io.NopCloser(bytes.NewReader(content)); succeeds(asSent) || !isGone() {
		t.Error("an upload has landed after the erasure, though the store honours If-Match")
	}
	land()
	eventually(t, "an upload that outlasted its limit is removed", isGone)
}
