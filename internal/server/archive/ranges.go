package archive

import (
	"fmt"
	"net/http"
	"strings"
)

// rangeGuard refuses other bytes than a read asked for, which would pass for damage. A server may ignore a range and send the whole
// object, and that will do only for a read from the start. minio-go does not tell its caller the status that shows this.
type rangeGuard struct{ http.RoundTripper }

func (g rangeGuard) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := g.RoundTripper.RoundTrip(request)
	start, _, isRanged := strings.Cut(strings.TrimPrefix(request.Header.Get("Range"), "bytes="), "-")
	if err != nil || !isRanged || response.StatusCode >= http.StatusMultipleChoices {
		return response, err
	}
	named := response.Header.Get("Content-Range")
	if response.StatusCode != http.StatusPartialContent && start != "0" || named != "" && !strings.HasPrefix(named, "bytes "+start+"-") {
		response.Body.Close()
		return nil, fmt.Errorf("a read from byte %s was answered with status %d and Content-Range %q: the store, and any proxy before it, "+
			"must honour ranges", start, response.StatusCode, named)
	}
	return response, nil
}
