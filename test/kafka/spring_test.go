//go:build clients

package kafka

import (
	"strconv"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"tideline/internal/tools/local/localtest"
)

func TestEcosystemSpringRetriesAndTransacts(t *testing.T) { runSpring(newSite(startCluster(t))) }

// runSpring kills the leader in each round of jobs. One job in a hundred ends as a dead letter, and each must be billed once.
func runSpring(s *site) {
	const rounds, each = 3, 200
	for _, topic := range []string{"jobs", "done", "invoices"} {
		s.createTopic(topic, 2)
	}
	s.launch(java("-cp", installed("spring")+"/*:"+installed("spring"), "Spring", s.bootstrap())...)
	producer, invoices, done, dead := s.franz(), s.followerOf("invoices"), s.followerOf("done"), s.followerOf("jobs-dlt")
	distinct := func(records []*kgo.Record) int {
		seen := map[string]bool{}
		for _, record := range records {
			seen[string(record.Value)] = true
		}
		return len(seen)
	}
	for round := range rounds {
		var jobs []*kgo.Record
		for job := range each {
			name := []byte(strconv.Itoa(1000 + round*each + job))
			jobs = append(jobs, &kgo.Record{Topic: "jobs", Key: name, Value: name})
		}
		localtest.Must(s.t, producer.ProduceSync(s.ctx, jobs...).FirstErr())
		s.await("this round is being billed", func() bool { return len(invoices()) > round*each })
		s.killLeader()
	}
	const all, failing = rounds * each, rounds * each / 100
	s.await("every job has ended", func() bool {
		return distinct(invoices()) == all && distinct(done()) == all-failing && distinct(dead()) == failing
	})
	if billed := len(invoices()); billed != all {
		s.t.Errorf("%d jobs have %d invoices", all, billed)
	}
}
