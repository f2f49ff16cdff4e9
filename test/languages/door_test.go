package languages

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// These test what the HTTP door does for those clients, and need only Go.

func urlOf(node *local.Node) string { return "http://" + node.Config.HTTP }

// ask returns the answer's body. A request that has one of its own is in CBOR.
func ask(t testing.TB, node *local.Node, path string, body []byte) string {
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, urlOf(node)+path, bytes.NewReader(body))
	if body != nil {
		request.Method = http.MethodPost
		request.Header.Set("Content-Type", "application/cbor")
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	said, _ := io.ReadAll(response.Body)
	return string(said)
}

type fields = map[string]any

func appendOf(entries ...fields) []byte {
	body, _ := cbor.Marshal(fields{"entries": entries})
	return body
}

func TestAnAppendInCBORIsAsStrictAsOneInJSON(t *testing.T) {
	node := localtest.Start(t, local.Options{Replicas: 1}).Node(1)
	good := appendOf(fields{"stream": "s", "key": "tëxt", "value": []byte{0xff}})
	headers := slices.Repeat([]fields{{}}, 1024)
	for name, example := range map[string]struct {
		body []byte
		want string
	}{
		"a misspelt field":        {appendOf(fields{"stream": "s", "vaule": "x"}), "invalid"},
		"a misspelt condition":    {slices.Concat([]byte("\xa2\x63iff\x80"), good[1:]), "invalid"},
		"a field twice":           {slices.Concat([]byte{0xa2}, good[1:], good[1:]), "invalid"},
		"a number for a value":    {appendOf(fields{"stream": "s", "value": 7}), "invalid"},
		"text that is not UTF-8":  {appendOf(fields{"stream": "s", "value": "\xff"}), "invalid"},
		"a body cut short":        {good[:len(good)-1], "invalid"},
		"more after the body":     {slices.Concat(good, good), "invalid"},
		"no body":                 {[]byte{}, "invalid"},
		"too many headers":        {appendOf(fields{"stream": "s", "headers": append(headers, fields{})}), "too_large"},
		"too many headers in all": {appendOf(slices.Repeat([]fields{{"headers": headers}}, 300)...), "too_large"},
		"too many entries":        {appendOf(slices.Repeat([]fields{{}}, 300_000)...), "too_large"},
	} {
		if said := ask(t, node, "/v1/append", example.body); !strings.Contains(said, `"outcome":"refused","reason":"`+example.want) {
			t.Errorf("%s got %s", name, said)
		}
	}
	ask(t, node, "/v1/append", good)
	if said := ask(t, node, "/v1/read?linearizable", nil); !strings.Contains(said, `"key":"tëxt","value_base64":"/w=="}`+"\n"+`],"next":1,`) {
		t.Errorf("the log is %s", said)
	}
}

func TestAReadWaitsForAnEntryOfItsOwn(t *testing.T) {
	node := localtest.Start(t, local.Options{Replicas: 1}).Node(1)
	ask(t, node, "/v1/append", appendOf(fields{"stream": "other", "value": "x"}))
	if said := ask(t, node, "/v1/read?stream=own&linearizable&wait=50ms", nil); !strings.HasSuffix(said, "[\n"+`],"next":1,"end":1}`+"\n") {
		t.Errorf("a read that waited in vain got %s", said)
	}
	for _, start := range []string{"", "&from_end"} {
		answered := make(chan string)
		go func() { answered <- ask(t, node, "/v1/read?prefix=own&text&limit=1&wait=5m"+start, nil) }()
		for rounds, said := 0, "pending"; said != "awaited\n"; rounds++ {
			select {
			case said = <-answered:
				if said != "awaited\n" {
					t.Fatalf("a read that should have waited got %q", said)
				}
			default:
				stream := []string{"other", "own"}[min(rounds/100, 1)]
				ask(t, node, "/v1/append", appendOf(fields{"stream": stream, "value": map[string]string{"own": "awaited"}[stream]}))
			}
		}
	}
}

func TestNumberedAppendsThatMayWaitAreSavedInOrder(t *testing.T) {
	cluster := localtest.Start(t, local.Options{Replicas: 3})
	send := func(node *local.Node, sequence int, terms string) string {
		return ask(t, node, fmt.Sprintf("/v1/append/s?client=c&sequence=%d&%s", sequence, terms), []byte("x"))
	}
	if answer := send(cluster.Node(1), 2, "wait=50ms"); !strings.Contains(answer, `"busy"`) {
		t.Errorf("an append whose turn never came got %s", answer)
	}
	var sending sync.WaitGroup
	for sequence := 5; sequence > 0; sequence-- {
		sending.Go(func() {
			want := fmt.Sprintf(`"saved","index":%d,`, sequence-1)
			if answer := send(cluster.Nodes()[sequence/2], sequence, "wait=2m&timeout=5m"); !strings.Contains(answer, want) {
				t.Errorf("number %d got %s", sequence, answer)
			}
		})
	}
	sending.Wait()
}
