package web

import (
	"net/http"
	"slices"
	"strings"

	"github.com/munnerz/goautoneg"

	"tideline/internal/core/wire"
)

const (
	idempotencyHeader = "Idempotency-Key"
	lastEventHeader   = "Last-Event-Id"

	typeJSON   = "application/json"
	typeNDJSON = "application/x-ndjson"
	typeText   = "text/plain"
	typeEvents = "text/event-stream"
)

const useOffsets = "nothing here has an ETag or a date: make an append conditional with if_next_offset, or with \"if\" in JSON"

// unmetHeaders would change what a request means, and no route can honour them. Headers that are not named anywhere in this
// package describe the client or the path, as every proxy adds some, or are preferences that HTTP lets a server pass over.
var unmetHeaders = []struct {
	name   string
	status int
	advice string
	// metByReads says that a whole, fresh answer is what the header asks for when nothing matches it.
	metByReads bool
}{
	{"If-Match", http.StatusPreconditionFailed, useOffsets, false},
	{"If-Unmodified-Since", http.StatusPreconditionFailed, useOffsets, false},
	{"If-None-Match", http.StatusPreconditionFailed, useOffsets, true},
	{"If-Modified-Since", http.StatusPreconditionFailed, useOffsets, true},
	{"If-Range", http.StatusPreconditionFailed, useOffsets, true},
	{"If", http.StatusPreconditionFailed, useOffsets, false},
	{"Range", http.StatusBadRequest, "ask for a part of the log with from, until and limit", false},
	{"Content-Range", http.StatusBadRequest, "send an append whole, in one request", false},
	{"X-Http-Method-Override", http.StatusBadRequest, "use the method itself", false},
	{"X-Idempotency-Key", http.StatusBadRequest, "call it " + idempotencyHeader, true},
}

// terms are what a route of the API makes of a request, apart from its parameters.
type terms struct {
	offers  []string // The media types of its answers. The first is the default.
	appends bool     // It takes a body and an Idempotency-Key.
	resumes bool     // It takes a Last-Event-ID.
}

var (
	answersJSON    = &terms{offers: []string{typeJSON}}
	takesEntries   = &terms{offers: []string{typeJSON}, appends: true}
	readsEntries   = &terms{offers: []string{typeJSON, typeNDJSON, typeText}}
	followsEntries = &terms{offers: []string{typeEvents}, resumes: true}
)

// checkTerms refuses a request that says anything in its headers or its body which its route would pass over.
func (v *visit) checkTerms(route *terms) error {
	if route == nil {
		return nil
	}
	header, isRead := v.request.Header, v.request.Method == http.MethodGet || v.request.Method == http.MethodHead
	for _, unmet := range unmetHeaders {
		if len(header[unmet.name]) > 0 && !(isRead && unmet.metByReads) {
			return unsupported(unmet.status, "the header %s cannot be honoured: %s", unmet.name, unmet.advice)
		}
	}
	for _, coding := range listIn(header, "Content-Transfer-Encoding") {
		if !slices.Contains([]string{"binary", "8bit", "7bit"}, strings.ToLower(coding)) { // These leave the bytes as they are.
			return unsupported(http.StatusUnsupportedMediaType,
				"the Content-Transfer-Encoding %.64q cannot be decoded: send the bytes themselves, or value_base64 in JSON", coding)
		}
	}
	for _, name := range []string{clusterHeader, idempotencyHeader, lastEventHeader, "Content-Type"} {
		if slices.ContainsFunc(header[name], func(value string) bool { return value != header[name][0] }) {
			return refuse(wire.Invalid, "the header %s is given twice, with different values", name)
		}
	}
	for name := range header {
		if strings.HasPrefix(name, "Tideline-") && name != clusterHeader {
			return refuse(wire.Invalid, "there is no header %.64s: see /v1/openapi.yaml", name)
		}
	}
	if v.answerType = negotiate(listIn(header, "Accept"), route.offers); v.answerType == "" {
		return unsupported(http.StatusNotAcceptable, "Accept allows none of %s", strings.Join(route.offers, ", "))
	}
	if forbidsIdentity(listIn(header, "Accept-Encoding")) {
		return unsupported(http.StatusNotAcceptable, "answers are not compressed, so Accept-Encoding must allow identity")
	}
	switch {
	case header.Get(lastEventHeader) != "" && !route.resumes:
		return refuse(wire.Invalid, "only /v1/follow takes a Last-Event-ID")
	case len(header[idempotencyHeader]) > 0 && !route.appends && v.request.Method == http.MethodPost: // The others are idempotent.
		return refuse(wire.Invalid, "only an append takes an Idempotency-Key")
	case !route.appends:
		return v.refuseBody()
	}
	return nil
}

// listIn is the items of a field that is a list, however many lines it is spread over.
func listIn(fields http.Header, name string) (items []string) {
	for item := range strings.SplitSeq(strings.Join(fields[name], ","), ",") {
		if item = strings.TrimSpace(item); item != "" {
			items = append(items, item)
		}
	}
	return items
}

// negotiate returns the first of the offers that the client likes best, or "" if it takes none. Many libraries name every
// type that they can parse, so among equals the client's order says nothing.
func negotiate(accepted, offers []string) (best string) {
	clauses := goautoneg.ParseAccept(strings.ToLower(strings.Join(accepted, ",")))
	if len(clauses) == 0 {
		return offers[0]
	}
	bestQuality := 0.0
	for _, offer := range offers {
		kind, _, _ := strings.Cut(offer, "/")
		for _, pattern := range []string{offer, kind + "/*", "*/*"} { // The most specific clause decides.
			at := slices.IndexFunc(clauses, func(clause goautoneg.Accept) bool { return clause.Type+"/"+clause.SubType == pattern })
			if at < 0 {
				continue
			}
			if clauses[at].Q > bestQuality {
				best, bestQuality = offer, clauses[at].Q
			}
			break
		}
	}
	return best
}

// forbidsIdentity reports whether an Accept-Encoding gives the weight 0 to an answer without a coding.
func forbidsIdentity(accepted []string) (forbidden bool) {
	for _, item := range accepted {
		name, weight, weighted := strings.Cut(strings.ToLower(strings.ReplaceAll(item, " ", "")), ";q=")
		isZero := weighted && strings.Trim(weight, "0.") == ""
		if name == "identity" {
			return isZero
		}
		forbidden = forbidden || name == "*" && isZero
	}
	return forbidden
}
