package archive

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/storage/store"
	"tideline/internal/server/config"
)

const someDate = "Mon, 02 Jan 2006 15:04:05 GMT"

// slowLink is a bucket of endless objects that moves a KiB each second, and falls silent after some time.
type slowLink struct {
	request *http.Request
	seconds int
}

func (s *slowLink) Read(buffer []byte) (int, error) {
	tick := time.After(time.Second)
	if s.seconds--; s.seconds < 0 {
		tick = nil
	}
	select {
	case <-tick:
		return min(len(buffer), 1<<10), nil
	case <-s.request.Context().Done():
		return 0, s.request.Context().Err()
	}
}

func (s *slowLink) RoundTrip(request *http.Request) (*http.Response, error) {
	s.request = request
	response := httptest.NewRecorder().Result()
	response.Header.Set("Last-Modified", someDate)
	if request.Method == http.MethodGet {
		response.Body = io.NopCloser(s)
		return response, nil
	}
	for buffer := make([]byte, 1<<10); ; {
		if _, err := s.Read(buffer); err != nil {
			return nil, err
		}
		if _, err := request.Body.Read(buffer); err != nil {
			return response, nil
		}
	}
}

func bucketOver(t *testing.T, transport http.RoundTripper, keys *credentials.Credentials) *bucket {
	client, err := minio.NewCore("127.0.0.1:1", &minio.Options{Region: "here", Creds: keys, Transport: transport})
	must(t, err)
	return &bucket{client: *client, name: "log", patience: defaultPatience}
}

func TestATransferIsGivenUpOnlyOnceItFallsSilent(t *testing.T) {
	const kibibytes = 1 << 10
	for name, transfer := range map[string]func(*bucket) error{
		"an upload":  func(b *bucket) error { return b.Put("a", make([]byte, kibibytes<<10)) },
		"a download": func(b *bucket) error { _, err := b.Get("a", 0, kibibytes<<10); return err },
	} {
		synctest.Test(t, func(t *testing.T) {
			keys := credentials.NewStaticV4("a", "s", "")
			if err := transfer(bucketOver(t, &slowLink{seconds: 2 * kibibytes}, keys)); err != nil {
				t.Errorf("%s that kept moving: %v", name, err)
			}
			began := time.Now()
			err := transfer(bucketOver(t, &slowLink{seconds: 100}, keys))
			if took := time.Since(began); err == nil || took != 100*time.Second+time.Duration(defaultPatience) {
				t.Errorf("%s that stopped after 100 s ended after %v: %v", name, took, err)
			}
		})
	}
}

func TestAWholeObjectDoesNotPassForARangeOfIt(t *testing.T) {
	archive, err := openBucket(*serveBucket(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Last-Modified", someDate)
		io.WriteString(w, "0123456789")
	})), defaultPatience)
	must(t, err)
	if got, err := archive.Get("a", 0, 2); err != nil || string(got) != "01" {
		t.Errorf("from the start: %q, %v", got, err)
	}
	if got, err := archive.Get("a", 4, 2); err == nil || !strings.Contains(err.Error(), "must honour ranges") {
		t.Errorf("from the middle: %q, %v", got, err)
	}
}

func TestAPartOfAnObjectPassesUnlessItNamesAnotherStart(t *testing.T) {
	for named, passes := range map[string]bool{"bytes 4-5/10": true, "": true, "bytes 0-1/10": false, "bytes 40-41/50": false} {
		archive, err := openBucket(*serveBucket(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Last-Modified", someDate)
			w.Header().Set("Content-Range", named)
			w.WriteHeader(http.StatusPartialContent)
			io.WriteString(w, "45")
		})), defaultPatience)
		must(t, err)
		if got, err := archive.Get("a", 4, 2); (err == nil) != passes || passes && string(got) != "45" {
			t.Errorf("with Content-Range %q: %q, %v", named, got, err)
		}
	}
}

func TestABucketThatIsOverItsQuotaIsFull(t *testing.T) {
	archive, err := openBucket(*serveBucket(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "<Error><Code>QuotaExceeded</Code></Error>", http.StatusForbidden)
	})), defaultPatience)
	must(t, err)
	if err := archive.Put("a", []byte("x")); !errors.Is(err, store.ErrNoSpace) {
		t.Errorf("got %v", err)
	}
}

func TestADeniedReadNamesTheRightsAndIsNotAMissingObject(t *testing.T) {
	archive, err := openBucket(*serveBucket(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
	})), defaultPatience)
	must(t, err)
	if _, err := archive.Get("a", 0, 1); err == nil || errors.Is(err, store.ErrNotFound) || !strings.Contains(err.Error(), "s3:ListBucket") {
		t.Errorf("got %v", err)
	}
}

func TestTheBucketIsNamedWhereTheConfigSays(t *testing.T) {
	for addressing, want := range map[config.Addressing]string{
		"": "localhost:1/log/a", config.PathStyle: "localhost:1/log/a", config.VirtualHosted: "log.localhost:1/a",
	} {
		settings := config.S3{Endpoint: "http://localhost:1", Region: "here", Bucket: "log", Addressing: addressing, AccessKey: "a", SecretKey: "s"}
		archive, err := openBucket(settings, defaultPatience)
		must(t, err)
		address, err := archive.(*bucket).client.PresignedGetObject(t.Context(), "log", "a", time.Minute, nil) // This sends nothing.
		if must(t, err); address.Host+address.Path != want {
			t.Errorf("%q gives %v", addressing, address)
		}
	}
}

type brokenProvider struct{ credentials.Static }

func (*brokenProvider) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return credentials.Value{}, errors.New("the role has expired")
}

func TestCredentialsFailAloud(t *testing.T) {
	readWith := func(providers ...credentials.Provider) error {
		_, err := bucketOver(t, new(slowLink), credentials.New(&credentialChain{providers: providers})).Get("a", 0, 0)
		return err
	}
	if err := readWith(new(credentials.Static), new(brokenProvider)); err == nil || !strings.Contains(err.Error(), "the role has expired") {
		t.Errorf("with no keys: %v", err)
	}
	must(t, readWith(new(brokenProvider), &credentials.Static{Value: credentials.Value{AccessKeyID: "a", SecretAccessKey: "s"}}))
}

func TestABucketIsFullThoughItsStoreHasAnotherWordForThat(t *testing.T) {
	bug := knownbug.Expect(t, "H90b")
	isFull := func(code string) bool {
		return errors.Is(new(bucket).explain("a", minio.ErrorResponse{StatusCode: http.StatusInsufficientStorage, Code: code}), store.ErrNoSpace)
	}
	if !isFull("InsufficientStorage") {
		t.Fatal("not even the usual word is understood")
	}
	if !isFull("OutOfSpace") {
		bug.Errorf("status 507 with another code is not taken for a full archive, so no room is made")
	}
}
