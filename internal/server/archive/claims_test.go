package archive

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/johannesboyne/gofakes3"

	"tideline/internal/core/storage/store"
	"tideline/internal/server/config"
	"tideline/internal/server/disk"
)

const segment = folder + "0000000007.segment"

func TestAnUploadThatIsHeldUpLandsOnlyIfNoPurgeHasCome(t *testing.T) {
	for _, isVersioned := range []bool{false, true} {
		for _, isPurged := range []bool{false, true} {
			var held *http.Request
			archive, backend := openGuarded(t, isVersioned, func(response http.ResponseWriter, request *http.Request) bool {
				body, _ := io.ReadAll(request.Body)
				if request.Body = io.NopCloser(bytes.NewReader(body)); !bytes.Contains(body, []byte("secret")) {
					return false
				}
				held = request.Clone(t.Context())
				response.WriteHeader(http.StatusBadRequest)
				return true
			})
			if archive.PutChecked(segment, unchecked, []byte("secret")) == nil {
				t.Fatal("the upload was not held up")
			}
			if names, err := archive.List(folder); err != nil || len(names) > 0 {
				t.Errorf("a listing shows %q: %v", names, err)
			}
			names, err := archive.ListRemains(folder, "", 9)
			if must(t, err); isPurged {
				must(t, archive.Shred(names[0]))
			}
			gofakes3.New(backend).Server().ServeHTTP(httptest.NewRecorder(), held)
			if data, _ := archive.Get(segment, 0, 99); (string(data) == "secret") == isPurged {
				t.Errorf("with versions %v and a purge %v, the object has %q", isVersioned, isPurged, data)
			}
		}
	}
}

func TestNothingIsStoredThatItsCheckRefuses(t *testing.T) {
	inBucket, _ := openGuarded(t, false, nil)
	inDirectory, err := Open(config.Archive{Dir: t.TempDir()}, disk.ObjectsBeside(t.TempDir(), new(disk.Scheduler).Lane(disk.Archiving)))
	must(t, err)
	for _, archive := range []store.Archive{inBucket, inDirectory} {
		err := archive.PutChecked(segment, func() error {
			remains, _ := archive.ListRemains(folder, "", 9)
			if partials, _ := archive.List(folder + store.PartialPrefix); len(remains)+len(partials) != 1 {
				t.Errorf("a purge would find %q and %q", remains, partials)
			}
			return store.ErrPurged
		}, []byte("secret"))
		if data, _ := archive.Get(segment, 0, 99); !errors.Is(err, store.ErrPurged) || len(data) > 0 {
			t.Errorf("it got %v, and the object has %q", err, data)
		}
	}
}

func TestAStoreThatCannotDoIfMatchStillTakesSegments(t *testing.T) {
	for _, status := range []int{http.StatusPreconditionFailed, http.StatusNotImplemented} {
		archive, _ := openGuarded(t, false, func(response http.ResponseWriter, request *http.Request) bool {
			isConditional := request.Header.Get("If-Match") != ""
			if isConditional {
				response.WriteHeader(status)
			}
			return isConditional
		})
		must(t, archive.PutChecked(segment, unchecked, []byte("entries")))
		if data, err := archive.Get(segment, 0, 99); string(data) != "entries" {
			t.Errorf("after status %d the object has %q: %v", status, data, err)
		}
	}
}
