package web

import (
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/getkin/kin-openapi/openapi3"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/net/queue"
	"tideline/internal/server/monitor"
	"tideline/internal/server/security"
	"tideline/internal/server/session"
)

// testHosts has the name that httptest gives its requests.
var testHosts = []string{"example.com"}

// The tests on real processes hold each answer to the description. This one sees that nothing is missing from either.
func TestTheDescriptionListsExactlyTheRoutes(t *testing.T) {
	loaded, err := openapi3.NewLoader().LoadFromData(description)
	if err != nil {
		t.Fatal(err)
	}
	var described, served []string
	for path, item := range loaded.Paths.Map() {
		for method := range item.Operations() {
			described = append(described, method+" "+path)
		}
	}
	for _, route := range routes() {
		if !strings.Contains(route.pattern, " /live/") && route.pattern != "GET /{$}" && route.openTo != admins {
			served = append(served, route.pattern)
		}
	}
	slices.Sort(described)
	if slices.Sort(served); !slices.Equal(described, served) {
		t.Errorf("described: %q\nserved: %q", described, served)
	}
}

// These are habits of openapi-generator. Its Python clients send a body as JSON if any of its types is like that, and for each
// operation its clients have further methods, whose names must not be another operation's.
func TestTheDescriptionMisleadsNoGenerator(t *testing.T) {
	loaded, err := openapi3.NewLoader().LoadFromData(description)
	if err != nil {
		t.Fatal(err)
	}
	for _, item := range loaded.Paths.Map() {
		for _, operation := range item.Operations() {
			for _, suffix := range []string{"Raw", "Call", "Async", "WithHttpInfo", "RequestOpts"} {
				if strings.HasSuffix(operation.OperationID, suffix) {
					t.Errorf("%s may be the name of a generated method", operation.OperationID)
				}
			}
			if body := operation.RequestBody; body != nil && body.Value.Content["application/octet-stream"] != nil {
				for contentType := range body.Value.Content {
					if strings.Contains(contentType, "json") {
						t.Errorf("the bytes of %s may be sent as %s", operation.OperationID, contentType)
					}
				}
			}
		}
	}
}

// This door has no replica, so a request that got as far as a session would panic.
func TestLargeBodiesShareBoundedMemoryAndGiveItBack(t *testing.T) {
	d := newDoor(Options{Hosts: testHosts, Monitor: monitor.New(), Hub: startStandIn(t.Context())})
	post := func(bytes int) int {
		response, body := httptest.NewRecorder(), strings.NewReader(strings.Repeat("x", bytes))
		request := httptest.NewRequest("POST", "/v1/append", body)
		request.ContentLength = -1
		d.handler().ServeHTTP(response, request)
		return response.Code
	}
	if got := post(maxBodyBytes + 1); got != 413 {
		t.Errorf("a body of unstated length that is over the limit got %d", got)
	}
	if d.memory.held != 0 {
		t.Fatal("that request kept some memory")
	}
	d.memory.held = memoryBytes
	if large, small := post(1<<20), post(8<<10); large != 503 || small != 400 {
		t.Errorf("with all memory taken, a large body got %d, and a small one that is not JSON got %d", large, small)
	}
}

func TestWithoutSecurityOnlyThisMachineGetsProfiles(t *testing.T) {
	for sender, want := range map[string]int{"127.0.0.1:1": 200, "[::1]:1": 200, "192.0.2.1:1": 403} {
		response, request := httptest.NewRecorder(), httptest.NewRequest("GET", "/debug/pprof/heap", nil)
		request.RemoteAddr = sender
		newDoor(Options{Hosts: testHosts, Monitor: monitor.New(), Hub: startStandIn(t.Context())}).handler().ServeHTTP(response, request)
		if response.Code != want {
			t.Errorf("%s got %d", sender, response.Code)
		}
	}
}

func TestRepliesInARequestsHandsCountTowardTheHubsLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := session.DefaultLimits()
		limits.Unsent = 1 << 20
		hub := session.NewHub(limits, session.NewInbox(queue.NewBell()))
		v := newVisit(newDoor(Options{Hub: hub}), httptest.NewRecorder(), httptest.NewRequest("GET", "/", nil))
		v.user = security.Anyone
		l := v.open()
		defer l.close()
		large := []replica.ToClient{{Connection: 1, Message: &wire.Entries{Data: make([]byte, 600<<10)}}}
		hub.Deliver(large)
		<-l.replies
		synctest.Wait()
		hub.Deliver(large)
		<-l.replies
		if last, _ := (<-l.replies)[0].(*wire.Result); last == nil || last.Code != wire.Busy {
			t.Errorf("a request that was still sending its last replies was given more, beyond the limit")
		}
	})
}
