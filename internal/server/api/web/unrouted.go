package web

import (
	"net/http"
	"path"
	"strings"
)

// isRouted reports whether the mux would give a request to a route. Its own answers to the rest have no outcome, and its
// redirection of "/v1/append//a" would save the body in another stream than was named.
func isRouted(mux *http.ServeMux, request *http.Request) bool {
	escaped := request.URL.EscapedPath()
	_, pattern := mux.Handler(request)
	return pattern != "" && (!strings.HasPrefix(escaped, "/v1/") || path.Clean(escaped) == escaped)
}

func (v *visit) refuseUnrouted(mux *http.ServeMux) error {
	var allowed []string
	for _, method := range []string{http.MethodGet, http.MethodHead, http.MethodPost, http.MethodDelete} {
		if isRouted(mux, &http.Request{Method: method, URL: v.request.URL}) {
			allowed = append(allowed, method)
		}
	}
	if len(allowed) > 0 {
		v.response.Header().Set("Allow", strings.Join(allowed, ", "))
		return unsupported(http.StatusMethodNotAllowed, "this path takes only %s", strings.Join(allowed, ", "))
	}
	return &problem{
		status: http.StatusNotFound, Outcome: refused, Reason: "not_found",
		Detail: "there is no such path: see /v1/openapi.yaml, and write a slash in a stream's name as %2F",
	}
}
