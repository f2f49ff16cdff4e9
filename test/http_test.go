package test

import (
	"fmt"
	"iter"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"tideline/client"
	"tideline/internal/core/wire"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// slowly keeps a busy machine from turning a request into a timeout.
const slowly = "timeout=2m"

func TestHTTPAppendsAndReadsOnAnyReplica(t *testing.T) {
	c := startCluster(t)
	a, nodes := c.api(), c.roles()
	leader, follower := nodes[0], nodes[1]
	a.call(leader, "POST /v1/append/orders?key=k&client=a&sequence=1", "a <b> é").is(200, `"index":0,"offset":0`)
	a.call(follower, "POST /v1/append/a%2Fb?client=a&sequence=2", "\xff\x00").is(200, `"index":1,"offset":0`)
	a.call(follower, "POST /v1/append/orders?lines=true&client=a&sequence=3", "x\n\ny\n").is(200, `"index":2,"offset":1`)
	a.call(nodes[2], "POST /v1/append", `{"client":"a","sequence":4,"if":[{"stream":"orders","next_offset":4}],"entries":[
		{"stream":"orders","time":4102444800000,"key_base64":"/w==","headers":[{"name":"h","value":"\ud83d\ude00"}]},
		{"stream":"invoices","time":7,"key":"","value":""}]}`).is(200, `"index":5,"offset":4`)

	for _, node := range nodes {
		a.call(node, "GET /v1/read?linearizable=true", "").is(200, `"key":"k","value":"a <b> é"}`,
			`"stream":"a/b"`, `"value_base64":"/wA="`, `"time":7,"key":"","value":""}`, `"next":7,"end":7`,
			`"time":4102444800000,"key_base64":"/w==","headers":[{"name":"h","value":"😀"}]}`)
	}
	for query, want := range map[string]string{
		"stream=orders&limit=2":                        "a <b> é\nx\n",
		"stream=orders&from_offset=1&until=5":          "x\n\ny\n",
		"stream=a/b&stream=invoices":                   "\xff\x00\n\n",
		"from=4&until=99":                              "y\n\n\n",
		"stream=orders&from_time=2099-01-01T00:00:00Z": "\n",
		"from_time=2099-01-01T00:00:00Z":               "",
		"from_end=true":                                "",
		"until=0":                                      "",
	} {
		if got := a.call(follower, "GET /v1/read?text=true&"+query, "").is(200).body; got != want {
			t.Errorf("%s gave %q, want %q", query, got, want)
		}
	}
	a.call(follower, "GET /v1/read?stream=orders&limit=2", "").is(200, `"next":3,"end":7`)
	a.call(follower, "GET /v1/read?from=8", "").is(416, `"end":7`)
	a.call(follower, "GET /v1/end?stream=orders&stream=none", "").is(200, `{"end":7,"next_offsets":{"none":0,"orders":5},"revision":"`)
	a.call(follower, "GET /v1/status", "").is(200, `"role":"follower"`, fmt.Sprintf(`"leader":%d`, leader.ID()))
	a.call(follower, "GET /v1/hash?until=7", "").is(200, `"from":0,"until":7`)
	a.call(follower, "GET /healthz", "").is(200)
	a.call(follower, "GET /readyz", "").is(200)
	if got := c.command("", "read", "--stream", "a/b", "--linearizable").done(); got != "\xff\x00\n" {
		t.Errorf("the native door read %q", got)
	}
}

func TestHTTPClientIDsAndConditions(t *testing.T) {
	c := startCluster(t)
	a, follower := c.api(), c.roles()[1]
	var issued struct{ Client string }
	a.call(follower, "POST /v1/clients", "").is(200, `"last_sequence":0`).decode(&issued)
	for number, id := range []string{issued.Client, "billing"} {
		send := func(node *local.Node, sequence int, more string) answer {
			return a.call(node, fmt.Sprintf("POST /v1/append/s%d?client=%s&sequence=%d%s", number, id, sequence, more), "v")
		}
		for sequence := 1; sequence <= wire.MinKeep+1; sequence++ {
			first := send(follower, sequence, fmt.Sprint("&if_next_offset=", sequence-1)).is(200, `"index"`)
			place := strings.TrimSuffix(strings.TrimRight(first.body, "}\n"), `,"repeat":true`)
			send(c.Node(5), sequence, "").is(200, place+`,"repeat":true}`)
			send(c.Node(5), sequence, "&key=other").is(409, `"outcome":"refused"`, `"reason":"sequence_conflict"`)
		}
		send(follower, 1, "").is(504, `{"outcome":"unknown","reason":"unchecked"`)
		send(follower, 9, "").is(409, `"reason":"sequence_gap"`, `"last_sequence":6`)
		send(follower, 7, "&if_next_offset=0").is(412, `"next_offset":6`)
		a.call(follower, "GET /v1/clients/"+id, "").is(200, `"last_sequence":6`)
		a.call(follower, "DELETE /v1/clients/"+id, "").is(200)
		a.call(follower, "GET /v1/clients/"+id, "").is(410, `"reason":"client_retired"`)
		send(follower, 6, "").is(504, `{"outcome":"unknown","reason":"unchecked"`)
	}
	a.call(follower, "POST /v1/append/s1?client=billing&sequence=7", "v").is(410, `"outcome":"refused"`, `"reason":"client_retired"`)
	a.call(follower, "POST /v1/append/s0?sequence=7&client="+issued.Client, "v").is(504, `"reason":"unchecked"`)
	a.call(follower, "DELETE /v1/clients/~1000", "").is(400, `"reason":"not_issued"`)
	a.call(follower, "GET /v1/end", "").is(200, `"end":12`)
}

func TestHTTPRefusesBadRequestsBeforeTheLog(t *testing.T) {
	c := startCluster(t)
	a, node := c.api(), c.roles()[1]
	// These promise much and send nothing, which must cost the others nothing.
	for range 64 {
		idler, err := net.Dial("tcp", node.Config.HTTP)
		must(t, err)
		defer idler.Close()
		fmt.Fprintf(idler, "POST /v1/append/s HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n", 16<<20)
	}
	for _, body := range []string{
		``, `{"entries":[]}`, `{"entries":[{}]}`, `{"entries":[{"stream":"s"}]} {}`,
		`{"entries":[{"stream":"s"}],"iff":[]}`, `{"entries":[{"stream":"s"}],"if":[{"stream":"s"}]}`,
		`{"entries":[{"stream":"s"}],"client":"c"}`, `{"entries":[{"stream":"s","value":"","value_base64":""}]}`,
		`{"entries":[{"stream":"s","value":"\ud800"}]}`, `{"entries":[{"stream":"s","value":"\udc00"}]}`,
		"{\"entries\":[{\"stream\":\"s\",\"value\":\"\xff\"}]}",
	} {
		a.call(node, "POST /v1/append", body).is(400, `"outcome":"refused"`)
	}
	for _, query := range []string{"if_offset=1", "if_next_offset=1;x", "if_next_offset=-1", "sequence=1", "timeout=0s"} {
		a.call(node, "POST /v1/append/s?"+query, "v").is(400)
	}
	a.call(node, "GET /v1/read?from=0&from_end=true", "").is(400)
	a.call(node, "POST /v1/append/s", "v", "Sec-Fetch-Site", "cross-site").is(403)
	a.call(node, "POST /v1/append/s", "v", "Tideline-Cluster", "1").is(409, "wrong_cluster")
	entry := strings.Repeat("x", client.MaxEntryBytes)
	a.call(node, "POST /v1/append/s", entry+"x").is(413)
	a.call(node, "POST /v1/append/s?lines=true", strings.Repeat(entry+"\n", 9)).is(413)
	a.call(node, "POST /v1/append/s?lines=true", strings.Repeat("\n", 1<<20)).is(413)
	a.call(node, "POST /v1/append", `{"entries":[`+strings.Repeat("{},", 1<<20)+"{}]}").is(413)
	largest := strings.Repeat(entry+"\n", 8)
	a.call(node, "POST /v1/append/s?lines=true&client=c&sequence=1&"+slowly, largest).is(200, `"index":0`)
	if a.call(node, "GET /v1/read?text=true&linearizable=true&"+slowly, "").is(200).body != largest {
		t.Error("the largest append came back changed")
	}

	// Without an ID the answer may rightly be unknown, but only if there was an election.
	tries, stream := 0, ""
	localtest.InOneReign(t, c.Cluster, func(localtest.Reign) error {
		tries++
		stream = fmt.Sprint("unnumbered-", tries)
		got := a.call(node, "POST /v1/append/"+stream+"?lines=true&"+slowly, largest)
		if got.status != http.StatusOK {
			return fmt.Errorf("the largest append, without an ID, got %d and %s", got.status, got.body)
		}
		return nil
	})
	if a.call(node, "GET /v1/read?text=true&linearizable=true&stream="+stream+"&"+slowly, "").is(200).body != largest {
		t.Error("the largest append without an ID came back changed")
	}
}

func TestHTTPKeepsRefusedAndUnknownApart(t *testing.T) {
	c := startCluster(t)
	a, nodes := c.api(), c.roles()
	leader := nodes[0]
	next, stop := iter.Pull(a.events(patient(t), leader, "timeout=1s", ""))
	defer stop()
	next()

	// The leader takes the append, which no follower can save, and then loses them. Later tries are all turned down.
	for _, node := range nodes[1:] {
		must(t, node.SlowDisk(time.Hour))
	}
	before, err := leader.Status(patient(t))
	must(t, err)
	answered := make(chan answer)
	go func() { answered <- a.call(leader, "POST /v1/append/s?client=c&sequence=1&timeout=6s", "once") }()
	until(t, leader, "writes the append", func(s *wire.Status) bool { return s.Durable > before.Durable })
	for _, node := range nodes[1:] {
		node.Kill()
	}
	(<-answered).is(504, `"outcome":"unknown"`)
	a.call(leader, "POST /v1/append/s?timeout=500ms", "never").is(503, `"outcome":"refused"`)
	a.call(leader, "GET /v1/read?linearizable=true&timeout=500ms", "").is(503)
	a.call(leader, "GET /readyz", "").is(503)
	a.call(leader, "GET /healthz", "").is(200)
	if last, _ := next(); last.kind != "problem" {
		t.Errorf("a follower of a replica without a leader got %+v", last)
	}

	c.start(nodes[1:]...)
	a.call(nodes[1], "POST /v1/append/s?client=c&sequence=1&"+slowly, "once").is(200, `"index":0`)
	a.call(nodes[2], "GET /v1/end?"+slowly, "").is(200, `"end":1,`)
}

func TestHTTPFollowerNeverResumesInARestoredHistory(t *testing.T) {
	c := startCluster(t, retainLittle)
	a := c.api()
	c.appendLines(1, 30).done()
	var lastID string
	for first := range a.events(patient(t), c.Node(1), "from=1", "") {
		lastID = first.id
		break
	}
	until(t, c.leader(), "has archived something", func(s *wire.Status) bool { return s.Archived > 0 })
	c.Kill()
	for _, node := range c.Nodes() {
		must(t, node.Wipe())
	}
	c.refound(c.salvage(c.Node(1), "restore"), c.Nodes()...)
	a.call(c.leader(), "GET /v1/read?from=1&limit=1&"+slowly, "").is(200, `"index":1,`)
	a.call(c.leader(), "GET /v1/follow", "", "Last-Event-ID", lastID).is(409, "wrong_cluster")
	a.call(c.leader(), "GET /v1/follow", "", "Last-Event-ID", "1").is(400)
}

func TestHTTPAndKafkaReadWhatTheOtherWrote(t *testing.T) {
	c := startCluster(t)
	a, node, long := c.api(), c.Node(1), strings.Repeat("compressible ", 100)
	a.call(node, "POST /v1/append?"+slowly,
		`{"entries":[{"stream":"t","key":"k","headers":[{"name":"h","value_base64":"/w=="}]}]}`).is(200)
	kafka, err := kgo.NewClient(kgo.SeedBrokers(node.Config.Kafka), kgo.ConsumeTopics("t"),
		kgo.ProducerBatchCompression(kgo.ZstdCompression()))
	must(t, err)
	defer kafka.Close()
	fetched := kafka.PollRecords(patient(t), 1)
	must(t, fetched.Err())
	if got := fetched.Records()[0]; string(got.Key) != "k" || got.Value != nil || string(got.Headers[0].Value) != "\xff" {
		t.Errorf("Kafka's client read %+v", got)
	}
	must(t, kafka.ProduceSync(patient(t),
		&kgo.Record{Topic: "t", Key: []byte(long), Headers: []kgo.RecordHeader{{Key: "null"}}}).FirstErr())
	a.call(node, "GET /v1/read?from=1&linearizable=true&"+slowly, "").is(200, long+`","headers":[{"name":"null"}]}`)
}

func TestHTTPRefusesAppendsWhileDisksAreFull(t *testing.T) {
	c := startCluster(t)
	a, follower := c.api(), c.roles()[1]
	for _, node := range c.Nodes() {
		must(t, node.FillDisk(true))
	}
	sequence := 1
	send := func() answer {
		return a.call(follower, fmt.Sprint("POST /v1/append/s?timeout=2s&client=c&sequence=", sequence), lines(1, 5))
	}
	eventually(t, "an append is refused for lack of room", func() bool {
		got := send()
		if got.status == 200 {
			sequence++
		}
		return got.status == 507
	})
	for _, node := range c.Nodes() {
		must(t, node.FillDisk(false))
	}
	eventually(t, "the same append is saved", func() bool { return send().status == 200 })
	a.call(follower, "GET /v1/end?"+slowly, "").is(200, fmt.Sprintf(`"end":%d,`, sequence))
}

func TestAnHTTPReadByTimeStartsWithinAnAppend(t *testing.T) {
	c := cluster{localtest.Start(t, local.Options{Replicas: 1}), t}
	a, node := c.api(), c.Node(1)
	a.call(node, "POST /v1/append?"+slowly, `{"client":"a","sequence":1,"entries":[{"stream":"t","value":"a","time":1000},
		{"stream":"t","value":"b","time":2000},{"stream":"t","value":"c","time":1500}]}`).is(200)
	for query, want := range map[string]string{"stream=t": "b\nc\n", "limit=1": "b\n"} {
		if got := a.call(node, "GET /v1/read?text=true&from_time=2000&"+query, "").is(200).body; got != want {
			t.Errorf("%s gave %q, want %q", query, got, want)
		}
	}
	var first string
	for event := range a.events(patient(t), node, "from_time=2000", "") {
		if first = event.data; first != "" {
			break
		}
	}
	if !strings.Contains(first, `"value":"b"`) {
		t.Errorf("a subscription began with %q", first)
	}
}
