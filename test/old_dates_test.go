package test

import (
	"strings"
	"testing"
	"time"

	"tideline/client"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

func TestAReadCanStartBefore1970(t *testing.T) {
	t.Parallel()
	c := cluster{localtest.Start(t, local.Options{Replicas: 1}), t}
	log := c.client(client.Config{})
	inYear := func(year int) time.Time { return time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC) }
	for _, year := range []int{1955, 1965, 1975} {
		record := client.Record{Stream: "s", Time: inYear(year), Value: []byte(inYear(year).Format("2006"))}
		localtest.Get(log.Append(patient(t), record))(t)
	}
	for parameter, streams := range map[string][]string{"": nil, "&stream=s": {"s"}} {
		reader := localtest.Get(log.Open(patient(t), client.Query{Streams: streams, From: client.AtTime(inYear(1960))}))(t)
		if first := localtest.Get(reader.Next(patient(t)))(t); string(first.Value) != "1965" {
			t.Errorf("Go's read of %q began with %s", streams, first.Value)
		}
		reader.Close()
		got := fetch(t, patient(t), "GET", c.Node(1), "/v1/read?text&from_time=1960-01-01T00:00:00Z"+parameter, "")
		if !strings.HasPrefix(got, "1965\n1975") {
			t.Errorf("HTTP's read of %q gave %q", streams, got)
		}
	}
}
