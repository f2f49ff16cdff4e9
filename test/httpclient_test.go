package test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/gorillamux"

	"tideline/internal/net/socket"
	"tideline/internal/tools/local"
)

// api is a client of the HTTP door that holds every answer to the description which the door serves.
type api struct {
	t      *testing.T
	router routers.Router
	client *http.Client
	user   socket.Credentials
}

func (c cluster) api() api {
	c.t.Helper()
	a := api{t: c.t, client: &http.Client{Transport: &http.Transport{TLSClientConfig: c.Admin().TLS}}, user: c.Admin()}
	c.t.Cleanup(a.client.CloseIdleConnections)
	response, err := a.client.Do(a.request(c.t.Context(), c.Node(1), "GET /v1/openapi.yaml", ""))
	must(c.t, err)
	defer response.Body.Close()
	description, err := openapi3.NewLoader().LoadFromIoReader(response.Body)
	must(c.t, err)
	must(c.t, description.Validate(c.t.Context()))
	a.router, err = gorillamux.NewRouter(description)
	must(c.t, err)
	return a
}

func urlOf(node *local.Node, path string) string { return "http://" + node.Config.HTTP + path }

// answer has the status 0 if the connection failed.
type answer struct {
	t      *testing.T
	status int
	body   string
}

// call makes a request such as "GET /v1/end". Headers are pairs of a name and a value.
func (a api) call(node *local.Node, line, body string, headers ...string) answer {
	a.t.Helper()
	request := a.request(a.t.Context(), node, line, body, headers...)
	response, err := a.client.Do(request)
	if err != nil {
		return answer{a.t, 0, err.Error()}
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err != nil {
		return answer{a.t, 0, err.Error()}
	}
	if err := a.conforms(a.request(a.t.Context(), node, line, body, headers...), response, data); err != nil {
		a.t.Errorf("%s departs from the description: %v", line, err)
	}
	return answer{a.t, response.StatusCode, string(data)}
}

func (a api) request(ctx context.Context, node *local.Node, line, body string, headers ...string) *http.Request {
	method, path, _ := strings.Cut(line, " ")
	request, _ := http.NewRequestWithContext(ctx, method, urlOf(node, path), strings.NewReader(body))
	if a.user.TLS != nil {
		request.URL.Scheme = "https"
		request.SetBasicAuth(a.user.User, a.user.Password)
	}
	request.Header.Set("Content-Type", "application/json")
	if strings.HasPrefix(path, "/v1/append/") {
		request.Header.Set("Content-Type", "application/octet-stream")
	}
	for ; len(headers) > 0; headers = headers[2:] {
		request.Header.Set(headers[0], headers[1])
	}
	return request
}

// The library checks base64 with a regular expression. Under the race detector that takes most of a second for one large
// entry, and a writer that spent it there would be counted as waiting for the cluster.
func init() {
	openapi3.DefineStringFormatValidator("byte", openapi3.NewCallbackValidator(checkBase64))
}

var errNotBase64 = errors.New("not base64")

// checkBase64 accepts exactly what openapi3.FormatOfStringByte matches.
func checkBase64(text string) error {
	const alphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/-_"
	if rest := strings.TrimLeft(strings.TrimRight(text, "="), alphabet); rest != "" {
		return fmt.Errorf("%w from %.20q on", errNotBase64, rest)
	}
	return nil
}

func TestBase64IsCheckedAsStrictlyAsByTheLibrary(t *testing.T) {
	library := regexp.MustCompile(openapi3.FormatOfStringByte)
	schema := openapi3.NewBytesSchema()
	for _, before := range []string{"", "a", "=", "a="} {
		for _, after := range []string{"", "a", "=", "=="} {
			for char := range rune(300) {
				text := before + string(char) + after
				if err := schema.VisitJSON(text); (err == nil) != library.MatchString(text) {
					t.Errorf("%q is judged otherwise than by the library: %v", text, err)
				}
			}
		}
	}
}

// A format has one validator, and the error shows whose it is. To time the check instead would fail on a busy machine.
func TestBase64IsNotCheckedByTheLibrarysRegularExpression(t *testing.T) {
	if err := openapi3.NewBytesSchema().VisitJSON("a!"); !errors.Is(err, errNotBase64) {
		t.Errorf("the plain scan is not in use: %v", err)
	}
}

// conforms checks the response, and also the request if the door accepted it.
func (a api) conforms(request *http.Request, response *http.Response, body []byte) error {
	if !strings.HasPrefix(request.URL.Path, "/v1/") && strings.Count(request.URL.Path, "/") > 1 {
		return nil // The live page's data and the profiles are no part of the API.
	}
	route, path, err := a.router.FindRoute(request)
	if err != nil {
		return err
	}
	asked := &openapi3filter.RequestValidationInput{Request: request, PathParams: path, Route: route,
		Options: &openapi3filter.Options{AuthenticationFunc: openapi3filter.NoopAuthenticationFunc}}
	if response.StatusCode == http.StatusOK {
		if err := openapi3filter.ValidateRequest(request.Context(), asked); err != nil {
			return err
		}
	}
	return openapi3filter.ValidateResponse(request.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: asked, Status: response.StatusCode, Header: response.Header,
		Body: io.NopCloser(bytes.NewReader(body)), Options: &openapi3filter.Options{IncludeResponseStatus: true},
	})
}

// is requires a status, and a body with all of these phrases.
func (a answer) is(status int, phrases ...string) answer {
	a.t.Helper()
	for _, phrase := range append(phrases, "") {
		if a.status != status || !strings.Contains(a.body, phrase) {
			a.t.Fatalf("want status %d and %q, got %d and %.2000s", status, phrases, a.status, a.body)
		}
	}
	return a
}

func (a answer) decode(into any) {
	a.t.Helper()
	if err := json.Unmarshal([]byte(a.body), into); err != nil {
		a.t.Errorf("%v in %.2000s", err, a.body)
	}
}

// event is one server-sent event. One that only gives a place has neither kind nor data here.
type event struct{ id, kind, data string }

func eventOf(fields map[string]string) event {
	if fields["event"] == "place" {
		return event{id: fields["id"]}
	}
	return event{fields["id"], fields["event"], fields["data"]}
}

// events yields whole events until the stream ends for any reason. Like npm's eventsource, it drops any that has no data.
func (a api) events(ctx context.Context, node *local.Node, query, lastID string) func(func(event) bool) {
	return func(yield func(event) bool) {
		response, err := a.client.Do(a.request(ctx, node, "GET /v1/follow?"+query, "", "Last-Event-ID", lastID))
		if err != nil {
			return
		}
		defer response.Body.Close()
		fields := map[string]string{}
		for lines := bufio.NewReader(response.Body); response.StatusCode == http.StatusOK; {
			line, err := lines.ReadString('\n')
			if name, value, _ := strings.Cut(strings.TrimSuffix(line, "\n"), ": "); line != "\n" {
				fields[name] = value
			} else if fields["data"] != "" && !yield(eventOf(fields)) {
				return
			} else {
				clear(fields)
			}
			if err != nil {
				return
			}
		}
	}
}
