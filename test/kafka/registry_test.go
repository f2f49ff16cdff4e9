//go:build clients

package kafka

import (
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"

	"tideline/internal/tools/local/localtest"
)

// No schema registry runs here, but a program that makes the same requests as Confluent's.
func TestEcosystemTheRequestsOfASchemaRegistry(t *testing.T) {
	registerSchemas(newSite(startCluster(t)))
}

func registerSchemas(s *site) {
	answers := s.writeFile("answers")
	start := func(name string) (kill func()) {
		return s.launch(java("clients/java/RegistryStandIn.java", s.bootstrap(), name, answers)...)
	}
	answered := func() string { return string(localtest.Get(os.ReadFile(answers))(s.t)) }
	awaitMoreFrom := func(name string) {
		wanted := strings.Count(answered(), name) + 30
		s.await(name+" registers schemas", func() bool { return strings.Count(answered(), name) >= wanted })
	}
	killA := start("a")
	awaitMoreFrom("a")
	soon := []kadm.AlterConfig{{Name: "segment.ms", Value: new("1000")}}
	localtest.Get(s.admin().AlterTopicConfigs(s.ctx, soon, "_schemas"))(s.t)
	killB := start("b")
	s.killLeader()
	awaitMoreFrom("a")
	killA()
	s.killLeader()
	awaitMoreFrom("b")
	s.await("the topic is compacted", func() bool { return s.Cluster == nil || s.partition("_schemas", 0)[0].Offset > 0 })
	killB()
	killC := start("c")
	awaitMoreFrom("c")
	killC()

	fields, lastID := strings.Fields(answered()), 0
	records, stored := s.followerOf("_schemas"), map[string]string{}
	s.await("the topic has been read", func() bool {
		for _, record := range records() {
			stored[string(record.Key)] = string(record.Value)
		}
		return stored[fields[len(fields)-2]] != "" || stored[fields[len(fields)-4]] != ""
	})
	for ; len(fields) > 0; fields = fields[2:] {
		schema, id := fields[0], localtest.Get(strconv.Atoi(fields[1]))(s.t)
		mayBeDeleted := id%3 == 2 && stored[schema] == ""
		if id <= lastID || stored[schema] != fields[1] && !mayBeDeleted {
			s.t.Fatalf("after the ID %d, %s was given %d, and the topic has %q", lastID, schema, id, stored[schema])
		}
		lastID = id
	}
}
