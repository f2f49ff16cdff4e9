package archive

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"tideline/internal/core/storage/store"
)

var (
	ownNames = []string{
		".anchors/000000000000000c-1", ".foundings/000000000000000c/log", ".successions/0000000001",
		"000000000000000c/0000000000.segment", "identity/0000000000000001",
	}
	strangersNames = []string{
		"lost+found/#12", ".snapshot/hourly/000000000000000c/0000000000.segment", "000000000000000c/@eaDir/0000000000.state",
		"000000000000000c/._0000000000.state",
	}
)

func TestADirectoryIsListedWithoutWhatOthersPutThere(t *testing.T) {
	archive := directory{root: t.TempDir()}
	for _, name := range slices.Concat(ownNames, strangersNames) {
		must(t, archive.Put(name, []byte("x")))
	}
	if got, err := archive.List(""); err != nil || !slices.Equal(got, ownNames) {
		t.Errorf("the listing is %q: %v", got, err)
	}
	// Root may open any folder, so the test cannot lock one.
	must(t, archive.walk("", ".", func(name string) {
		if strings.HasPrefix(name, "lost+found/") {
			t.Errorf("the listing came upon %s", name)
		}
	}))
}

func TestABucketIsListedWithoutWhatOthersPutThere(t *testing.T) {
	backend := s3mem.New()
	must(t, backend.CreateBucket("log"))
	names := slices.Concat(ownNames, strangersNames, []string{"", "000000000000000c/", "identity/"})
	for i := range 10 * pageNames {
		names = append(names, fmt.Sprint("albums/", i))
	}
	for _, name := range names {
		content := strings.NewReader("")
		if strings.HasSuffix(name, ".segment") {
			content.Reset("x") // An empty one is only a claim.
		}
		_, err := backend.PutObject("log", "pre/"+name, nil, content, content.Size(), nil)
		must(t, err)
	}
	var requests atomic.Int32
	server := gofakes3.New(backend).Server()
	archive := bucketAt(t, defaultPatience, func(w http.ResponseWriter, r *http.Request) {
		requests.Add(1)
		server.ServeHTTP(w, r)
	})
	if got, err := archive.List(""); err != nil || !slices.Equal(got, ownNames) || requests.Load() > 3 {
		t.Errorf("%d requests listed %d names: %v", requests.Load(), len(got), err)
	}
	if got, err := archive.ListAfter("identity/", "", 1); err != nil || !slices.Equal(got, ownNames[4:]) {
		t.Errorf("the first marker is %q: %v", got, err)
	}
}

func bucketAt(t *testing.T, patience patience, handler http.HandlerFunc) store.Archive {
	archive, err := openBucket(*serveBucket(t, handler), patience)
	must(t, err)
	return archive
}

func TestAProxysOwnAnswerDoesNotPassForAbsence(t *testing.T) {
	for _, status := range []int{http.StatusOK, http.StatusNotFound} {
		archive := bucketAt(t, defaultPatience, func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(status)
			io.WriteString(w, "<html><body>Back soon</body></html>")
		})
		_, listErr := archive.List("identity/")
		_, getErr := archive.Get("identity/1", 0, 1)
		if listErr == nil || errors.Is(getErr, store.ErrNotFound) {
			t.Errorf("with status %d a listing gave %v, and a read %v", status, listErr, getErr)
		}
	}
}

func TestEmptyPagesAreProgressOnlyWhileTheyAdvance(t *testing.T) {
	for step, ends := range map[int]bool{1: true, 0: false} {
		archive := bucketAt(t, patience(2*time.Second), func(w http.ResponseWriter, r *http.Request) {
			time.Sleep(50 * time.Millisecond)
			page, _ := strconv.Atoi(r.FormValue("continuation-token"))
			fmt.Fprintf(w, "<ListBucketResult><IsTruncated>%t</IsTruncated><NextContinuationToken>%d</NextContinuationToken>"+
				"</ListBucketResult>", page < 50, page+step)
		})
		if _, err := archive.List(""); (err == nil) != ends {
			t.Errorf("pages that advance by %d gave %v", step, err)
		}
	}
}

// This store lists folder by folder, and ignores start-after.
func TestAForeignFolderThatCannotBeSkippedIsListedThrough(t *testing.T) {
	names := slices.Clone(ownNames[:4])
	for i := range pageNames + 100 {
		names = append(names, fmt.Sprintf("albums/%05d", i))
	}
	names = append(names, "albums-old/a", ownNames[4])
	archive := bucketAt(t, defaultPatience, func(w http.ResponseWriter, _ *http.Request) {
		io.WriteString(w, "<ListBucketResult><IsTruncated>false</IsTruncated>")
		for _, name := range names {
			fmt.Fprintf(w, "<Contents><Key>pre/%s</Key></Contents>", name)
		}
		io.WriteString(w, "</ListBucketResult>")
	})
	if got, err := archive.List(""); err != nil || !slices.Equal(got, ownNames) {
		t.Errorf("the listing is %q: %v", got, err)
	}
}
