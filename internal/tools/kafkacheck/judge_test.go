package kafkacheck

import (
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/wire"
)

func TestFindingsAreJoinedAndTheGravestComeFirst(t *testing.T) {
	week := wire.Settings{{Name: "retention.ms", Value: "604800000"}, {Name: "flush.ms", Value: "9"}, {Name: "a.later.setting", Value: "1"}}
	findings := Judge(&Survey{
		Topics: []Topic{
			{Name: "b", Partitions: 1, Replicas: 3, Inherited: week},
			{Name: "a", Partitions: 1025, Replicas: 4, Inherited: week, Own: wire.Settings{{Name: "confluent.placement", Value: "x"}}},
		},
		Groups: []kmsg.ListGroupsResponseGroup{{Group: "jobs", GroupType: "Share"}, {Group: "plain", GroupType: "consumer"}},
		Unread: []Finding{{Unread, "denied", []string{"ACLs"}}},
	}, 3)
	want := []Finding{
		{Refused, "no share groups", []string{"group jobs"}},
		{Refused, "replication factor", []string{"topic a"}},
		{Refused, "1024 partitions", []string{"topic a"}},
		{Refused, "confluent.placement", []string{"topic a"}},
		{Unread, "denied", []string{"ACLs"}},
		{Differs, "configure _all retention.ms=604800000", []string{"topic a", "topic b"}},
	}
	if !slices.EqualFunc(findings, want, func(got, want Finding) bool {
		return got.Verdict == want.Verdict && strings.Contains(got.Detail, want.Detail) && slices.Equal(got.Subjects, want.Subjects)
	}) {
		t.Errorf("the findings are %+v", findings)
	}
}
