package security

import (
	"crypto/tls"
	"io"
	"net/http"
	"strings"
	"testing"

	"tideline/internal/tools/local/localtest"
)

func (c *cluster) browser(trust *tls.Config) *http.Client {
	transport := &http.Transport{TLSClientConfig: trust}
	c.t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

// call takes a line such as "GET /healthz". An empty user sends no login.
func (c *cluster) call(browser *http.Client, user, password, line string) (*http.Response, error) {
	method, path, _ := strings.Cut(line, " ")
	url := "https://" + c.Node(1).Config.HTTP + path
	var body io.Reader
	if strings.HasPrefix(path, "/v1/append") || strings.HasPrefix(line, "POST /v1/topics") {
		body = strings.NewReader(user)
	}
	request := localtest.Get(http.NewRequestWithContext(c.ctx, method, url, body))(c.t)
	if user != "" {
		request.SetBasicAuth(user, password)
	}
	return browser.Do(request)
}

func (c *cluster) answers(browser *http.Client, user, password, line string, want int) {
	c.t.Helper()
	response := localtest.Get(c.call(browser, user, password, line))(c.t)
	defer response.Body.Close()
	if body := localtest.Get(io.ReadAll(response.Body))(c.t); response.StatusCode != want {
		c.t.Errorf("%s as %q: got %d, want %d: %.200s", line, user, response.StatusCode, want, body)
	}
}

func TestHTTPDoorTurnsStrangersAway(t *testing.T) {
	c := startCluster(t)
	browser, password := c.browser(c.Admin().TLS), c.passwords["alice"]
	for _, line := range []string{
		"POST /v1/append/a.1", "GET /v1/read?stream=a.1", "GET /v1/end", "GET /v1/status", "POST /v1/clients",
	} {
		for _, stranger := range [][2]string{{}, {"alice", c.passwords["bob"]}, {"mallory", password}} {
			// This leaves a connection open that has been admitted, which must count for nothing.
			c.answers(browser, "alice", password, "GET /v1/status", http.StatusOK)
			c.answers(browser, stranger[0], stranger[1], line, http.StatusUnauthorized)
		}
		c.answers(c.browser(c.presenting(c.Node(2).Config)), "", "", line, http.StatusUnauthorized)
		c.answers(browser, "alice", password, line, http.StatusOK)
	}
	c.answers(browser, "", "", "GET /healthz", http.StatusOK)
	if _, err := c.call(c.browser(c.trustingAnother()), "", "", "GET /healthz"); err == nil || !strings.Contains(err.Error(), "x509") {
		t.Errorf("a client took a certificate that it does not trust: %v", err)
	}
	if response, err := browser.Post("http://alice:"+password+"@"+c.Node(1).Config.HTTP+"/v1/append/a.1", "", nil); err == nil {
		if response.Body.Close(); response.StatusCode != http.StatusBadRequest {
			t.Errorf("without TLS: got %d", response.StatusCode)
		}
	}
	c.holds("a.1=alice")
}

func TestHTTPDoorEnforcesRights(t *testing.T) {
	c := startCluster(t)
	browser := c.browser(c.Admin().TLS)
	for _, line := range []string{
		"POST /v1/append/b.1", "GET /v1/read?stream=b.1", "GET /v1/read?stream=shared", "GET /v1/read",
		"GET /v1/end?stream=b.1", "GET /v1/hash?until=1",
	} {
		c.answers(browser, "alice", c.passwords["alice"], line, http.StatusForbidden)
		c.answers(browser, "admin", c.passwords["admin"], line, http.StatusOK)
	}
	c.answers(browser, "alice", c.passwords["alice"], "GET /v1/follow?stream=b.1", http.StatusForbidden)

	// A user's client ID is the same one at every door, and nobody else's at any.
	localtest.Must(t, errorOf(c.as("alice", "named").Append(c.ctx, record("shared", "native"))))
	c.answers(browser, "bob", c.passwords["bob"], "POST /v1/append/shared?client=named&sequence=2", http.StatusConflict)
	c.answers(browser, "bob", c.passwords["bob"], "DELETE /v1/clients/named", http.StatusOK)
	c.answers(browser, "bob", c.passwords["bob"], "DELETE /v1/clients/~1@alice", http.StatusForbidden)
	c.answers(browser, "alice", c.passwords["alice"], "POST /v1/append/shared?client=named&sequence=2", http.StatusOK)
	c.holds("b.1=admin shared=native shared=alice")
}

func TestTopicsNeedRightsAndIdempotencyKeysArePrivate(t *testing.T) {
	c := startCluster(t)
	browser := c.browser(c.Admin().TLS)
	for _, line := range []string{"POST /v1/topics/b.1?key=k", "GET /v1/read?topic=b.1", "GET /v1/follow?topic=b.1&partition=0"} {
		c.answers(browser, "alice", c.passwords["alice"], line, http.StatusForbidden)
	}
	browser.Transport = withKey{browser.Transport}
	for _, user := range []string{"alice", "bob", "alice", "bob"} {
		c.answers(browser, user, c.passwords[user], "POST /v1/topics/shared", http.StatusOK)
	}
	c.holds("shared=alice shared=bob")
}

type withKey struct{ http.RoundTripper }

func (w withKey) RoundTrip(request *http.Request) (*http.Response, error) {
	request.Header.Set("Idempotency-Key", "the same")
	return w.RoundTripper.RoundTrip(request)
}
