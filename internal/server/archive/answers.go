package archive

import (
	"bytes"
	"context"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"slices"
)

// answerGuard refuses what a proxy says in the store's place, where that would pass for absence. minio-go takes any 404 for a
// missing object, and any XML or HTML for an empty listing.
type answerGuard struct{ http.RoundTripper }

// largestDocument is far more than a page of the longest names.
const largestDocument = 16 << 20

func (g answerGuard) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := g.RoundTripper.RoundTrip(request)
	switch query := request.URL.Query(); {
	case err != nil:
	case response.StatusCode == http.StatusNotFound && request.Method != http.MethodHead:
		_, err = readDocument(response, "Error")
	case response.StatusCode < http.StatusMultipleChoices && query.Has("list-type"):
		_, err = readDocument(response, "ListBucketResult")
		if listing, isPaged := request.Context().Value(pagesKey{}).(*pages); isPaged && err == nil {
			listing.note(query.Get("continuation-token"))
		}
	case response.StatusCode < http.StatusMultipleChoices && query.Has("versions"):
		// The others are some imitations' names for it.
		var listing document
		listing, err = readDocument(response, "ListVersionsResult", "ListBucketVersionsResult", "ListBucketResult")
		if listing.XMLName.Local == "ListBucketResult" && len(listing.Version)+len(listing.DeleteMarker) == 0 {
			// A store that knows nothing of versions ignores the question. minio-go cannot parse its plain listing as one of versions.
			response.StatusCode, response.Body = http.StatusNotImplemented, http.NoBody
		}
	}
	if err != nil {
		return nil, err
	}
	return response, nil
}

// document is what the guard needs to know of an answer.
type document struct {
	XMLName               xml.Name
	Version, DeleteMarker []struct{}
}

// readDocument requires that a response is XML with one of these roots. It leaves the body to be read again.
func readDocument(response *http.Response, roots ...string) (found document, _ error) {
	body, err := io.ReadAll(io.LimitReader(response.Body, largestDocument))
	response.Body.Close()
	if err != nil {
		return found, err
	}
	if xml.Unmarshal(body, &found) != nil || !slices.Contains(roots, found.XMLName.Local) {
		return found, fmt.Errorf("status %d came with %.80q, and not with S3's %s: something else may be answering for the store",
			response.StatusCode, body, roots[0])
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return found, nil
}

// pages counts each new page of a listing as progress. A page may be empty, as over a run of delete markers, and minio-go tells
// its caller only of names.
type pages struct {
	progress *progress
	token    string
}

type pagesKey struct{}

func withPages(ctx context.Context, progress *progress) context.Context {
	return context.WithValue(ctx, pagesKey{}, &pages{progress: progress})
}

func (p *pages) note(token string) {
	if token != p.token {
		p.token = token
		p.progress.note()
	}
}
