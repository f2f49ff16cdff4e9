package archive

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
)

// slow lists a name each second.
type slow struct {
	hung
	names int
}

func (s slow) List(prefix string) ([]string, error) {
	return s.listFirst(prefix, "", everything, func() {})
}

func (s slow) listFirst(_, _ string, _ int, advanced func()) ([]string, error) {
	for range s.names {
		time.Sleep(time.Second)
		advanced()
	}
	return make([]string, s.names), nil
}

func TestAListingThatAdvancesIsNeverGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		names, err := withTimeouts(slow{names: 3600}, defaultPatience).List("")
		if err != nil || len(names) != 3600 {
			t.Errorf("a listing of an hour gave %d names: %v", len(names), err)
		}
	})
}

// slowPages is a bucket that takes a second for each page of one name.
type slowPages struct{ left int }

func (s *slowPages) RoundTrip(request *http.Request) (*http.Response, error) {
	select {
	case <-time.After(time.Second):
	case <-request.Context().Done():
		return nil, request.Context().Err()
	}
	s.left--
	page := httptest.NewRecorder()
	fmt.Fprintf(page, "<ListBucketResult><IsTruncated>%t</IsTruncated><NextContinuationToken>next</NextContinuationToken>"+
		"<Contents><Key>%d</Key></Contents></ListBucketResult>", s.left > 0, s.left)
	return page.Result(), nil
}

func TestABucketsListingThatAdvancesIsNeverGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, err := minio.NewCore("bucket.invalid", &minio.Options{Region: "here", Transport: &slowPages{left: 1500}})
		must(t, err)
		names, err := (&bucket{client: *client, name: "logs", patience: defaultPatience}).List("")
		if err != nil || len(names) != 1500 {
			t.Errorf("1,500 pages gave %d names: %v", len(names), err)
		}
	})
}

func TestAPageOfNamesThatAreOutOfOrderIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, err := minio.NewCore("bucket.invalid", &minio.Options{Region: "here", Transport: &slowPages{left: 9}})
		must(t, err)
		if names, err := (&bucket{client: *client, name: "logs", patience: defaultPatience}).ListAfter("", "", 3); err == nil {
			t.Errorf("%q pass for the first three", names)
		}
	})
}

func TestADirectoryIsListedAPageAtATime(t *testing.T) {
	archive, names := directory{root: t.TempDir()}, []string(nil)
	for i := range 50 {
		names = append(names, fmt.Sprintf("folder/%02d", i))
		must(t, archive.Put(names[i], []byte("x")))
	}
	must(t, errors.Join(archive.Remove(names[49]), archive.Remove(names[49])))
	for after, want := range map[string][]string{"": names[:4], names[20]: names[21:25], names[46]: names[47:49], names[48]: nil} {
		if got, err := archive.ListAfter("folder/", after, 4); err != nil || !slices.Equal(got, want) {
			t.Errorf("after %q come %q: %v", after, got, err)
		}
	}
}
