package archive

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"tideline/internal/core/storage/store"
)

const folder = "000000000000000c/"

// openGuarded opens a bucket whose requests first go to a guard, which reports whether it has answered.
func openGuarded(t *testing.T, isVersioned bool, guard func(http.ResponseWriter, *http.Request) bool) (store.Archive, *s3mem.Backend) {
	backend := s3mem.New()
	if must(t, backend.CreateBucket("log")); isVersioned {
		must(t, backend.SetVersioningConfiguration("log", gofakes3.VersioningConfiguration{Status: gofakes3.VersioningEnabled}))
	}
	honest := gofakes3.New(backend).Server()
	archive, err := openBucket(*serveBucket(t, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if guard == nil || !guard(response, request) {
			honest.ServeHTTP(response, request)
		}
	})), defaultPatience)
	must(t, err)
	return archive, backend
}

func TestShredLeavesNoVersionOfItsNameAndAllOfOthers(t *testing.T) {
	archive, backend := openGuarded(t, true, nil)
	for _, name := range []string{"a", "a", "a.signature", "a.signature", "b"} {
		must(t, archive.Put(folder+name, []byte(name)))
	}
	must(t, archive.Remove(folder+"a"))
	if names, err := archive.ListRemains(folder, "", 2); err != nil || !slices.Equal(names, []string{folder + "a", folder + "a.signature"}) {
		t.Fatalf("it lists %q: %v", names, err)
	}
	must(t, archive.Shred(folder+"a"))
	left, err := backend.ListBucketVersions("log", &gofakes3.Prefix{}, &gofakes3.ListBucketVersionsPage{})
	if must(t, err); len(left.Versions) != 3 {
		t.Errorf("%d versions are left", len(left.Versions))
	}
	if names, err := archive.ListRemains(folder, "", 9); err != nil || !slices.Equal(names, []string{folder + "a.signature", folder + "b"}) {
		t.Errorf("it then lists %q: %v", names, err)
	}
}

func TestAStoreThatIgnoresTheQuestionHasNoVersions(t *testing.T) {
	archive, _ := openGuarded(t, false, func(_ http.ResponseWriter, request *http.Request) bool {
		query := request.URL.Query()
		query.Del("versions")
		request.URL.RawQuery = query.Encode()
		return false
	})
	must(t, archive.Put(folder+"a", []byte("secret")))
	if names, err := archive.ListRemains(folder, "", 9); err != nil || !slices.Equal(names, []string{folder + "a"}) {
		t.Fatalf("it lists %q: %v", names, err)
	}
	must(t, archive.Shred(folder+"a"))
	if names, err := archive.ListRemains(folder, "", 9); err != nil || len(names) > 0 {
		t.Errorf("it then lists %q: %v", names, err)
	}
}

func TestVersionsThatStayAreNeverTakenForGone(t *testing.T) {
	for _, row := range []struct {
		isVersioned bool
		parameter   string // Of the requests that are not served.
		status      int
		code, want  string
	}{
		{false, "versions", 403, "AccessDenied", ""},
		{false, "versions", 501, "NotImplemented", ""},
		{false, "versionId", 403, "AccessDenied", ""},
		{true, "versions", 403, "AccessDenied", "s3:ListBucketVersions"},
		{true, "versionId", 403, "AccessDenied", "object lock"},
		{true, "versionId", 204, "", "still lists"},
		{true, "versions", 200, "a proxy's page", "something else"},
	} {
		archive, _ := openGuarded(t, row.isVersioned, func(response http.ResponseWriter, request *http.Request) bool {
			if !request.URL.Query().Has(row.parameter) {
				return false
			}
			response.WriteHeader(row.status)
			fmt.Fprintf(response, "<Error><Code>%s</Code></Error>", row.code)
			return true
		})
		must(t, archive.Put(folder+"a", []byte("secret")))
		must(t, archive.Remove(folder+"a"))
		names, err := archive.ListRemains(folder, "", 9)
		for _, name := range names {
			err = archive.Shred(name)
		}
		if (err == nil) != (row.want == "") || err != nil && !strings.Contains(err.Error(), row.want) {
			t.Errorf("%+v got %v", row, err)
		}
	}
}

func TestShredOlderLeavesOnlyTheLatestVersion(t *testing.T) {
	for _, isVersioned := range []bool{false, true} {
		archive, backend := openGuarded(t, isVersioned, nil)
		for _, content := range []string{"first", "second", "last"} {
			must(t, archive.Put(folder+"a", []byte(content)))
		}
		must(t, archive.ShredOlder(folder+"a"))
		left, err := backend.ListBucketVersions("log", &gofakes3.Prefix{}, &gofakes3.ListBucketVersionsPage{})
		must(t, err)
		if content, err := archive.Get(folder+"a", 0, 9); string(content) != "last" || len(left.Versions) != 1 {
			t.Errorf("%d versions are left, and the latest has %q: %v", len(left.Versions), content, err)
		}
	}
}
