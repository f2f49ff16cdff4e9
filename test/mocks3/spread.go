package mocks3

import (
	"encoding/xml"
	"fmt"
	"hash/crc32"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
)

// Spread is one bucket over several stores, for a log that no one machine's link or memory could take. It keeps nothing itself, so each
// node can have its own, on loopback.
func Spread(stores []*url.URL) http.Handler {
	proxy := &httputil.ReverseProxy{
		Transport: &http.Transport{MaxIdleConnsPerHost: 256, ReadBufferSize: 256 << 10, WriteBufferSize: 256 << 10},
		Rewrite: func(r *httputil.ProxyRequest) {
			r.SetURL(stores[crc32.ChecksumIEEE([]byte(keyOf(r.In)))%uint32(len(stores))])
		},
	}
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if keyOf(request) != "" {
			proxy.ServeHTTP(response, request)
		} else if page, err := listAll(stores, request); err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
		} else {
			xml.NewEncoder(response).Encode(page)
		}
	})
}

// listAll can cut the joined pages to one, since each store has given the first of its own keys.
func listAll(stores []*url.URL, request *http.Request) (all listing, _ error) {
	for _, store := range stores {
		response, err := http.Get(store.String() + request.URL.RequestURI())
		if err != nil {
			return all, err
		}
		var own listing
		err = xml.NewDecoder(response.Body).Decode(&own)
		if response.Body.Close(); err != nil {
			return all, fmt.Errorf("the listing of %v: %w", store, err)
		}
		all.Contents, all.IsTruncated = slices.Concat(all.Contents, own.Contents), all.IsTruncated || own.IsTruncated
	}
	all.cut(request.URL.Query())
	return all, nil
}

func keyOf(request *http.Request) string {
	return strings.TrimPrefix(request.URL.Path, "/"+bucket+"/")
}
