package web

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
)

// maxRemoteBytes is far more than any answer that a Remote asks for.
const maxRemoteBytes = 1 << 20

// direct ignores any proxy that the environment names, which is there for an archive and not for replicas.
var direct = &http.Client{Transport: &http.Transport{IdleConnTimeout: 0}}

// Remote is the only way in which the program calls on a replica's HTTP door: for the live page, and to verify.
type Remote struct {
	Cluster string // The only history to accept.
}

// Get decodes the answer of the door at host:port.
func (r Remote) Get(ctx context.Context, address, path string, into any) error {
	if address == "" {
		return fmt.Errorf("it has no HTTP door: give it the key http")
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+path, nil)
	if err != nil {
		return err
	}
	request.Header.Set(clusterHeader, r.Cluster)
	response, err := direct.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	decoder := json.NewDecoder(io.LimitReader(response.Body, maxRemoteBytes))
	if response.StatusCode == http.StatusOK {
		return decoder.Decode(into)
	}
	if failure := new(problem); decoder.Decode(failure) == nil {
		return failure
	}
	return fmt.Errorf("it answered %s", response.Status)
}
