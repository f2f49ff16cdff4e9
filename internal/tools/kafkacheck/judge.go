package kafkacheck

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/kafka/useradmin"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/topicconfig"
	"tideline/internal/core/wire"
)

// Verdict is the kind of a Finding.
type Verdict string

// The verdicts.
const (
	Refused Verdict = "refused"
	Unread  Verdict = "unread"
	Differs Verdict = "differs"
)

// Finding is one thing to know before a move, and all that it is true of.
type Finding struct {
	Verdict  Verdict  `json:"verdict"`
	Detail   string   `json:"detail"`
	Subjects []string `json:"subjects"`
}

const autoCreation, usualPartitions = "auto.create.topics.enable", "num.partitions"

type judge struct {
	replicas int
	subjects map[ruling][]string
}

type ruling struct {
	verdict Verdict
	detail  string
}

// Judge goes by a cluster of so many replicas, with its settings at their defaults. The gravest findings come first.
func Judge(s *Survey, replicas int) []Finding {
	j := &judge{replicas, map[ruling][]string{}}
	partitions := 0
	for _, topic := range s.Topics {
		j.topic(topic)
		partitions += topic.Partitions
	}
	if own := quota.Defaults().Default.Partitions; partitions > wire.MaxAllPartitions {
		j.note(Refused, "the cluster", "its topics have %d partitions, and the limit is %d", partitions, wire.MaxAllPartitions)
	} else if int64(partitions) > own {
		j.note(Differs, "the cluster", "its topics have %d partitions, and one user may create %d: raise quotas.partitions", partitions, own)
	}
	if count := s.Broker[usualPartitions]; count != "" && count != "1" {
		j.note(Differs, "the brokers", "%s=%s: put topic_partitions = %[2]s in each node's config", usualPartitions, count)
	}
	if s.Broker[autoCreation] == "false" {
		j.note(Differs, "the brokers", "%s=false: put create_topics = false in each node's config", autoCreation)
	}
	for i, refusal := range useradmin.JudgeACLs(s.ACLs) {
		if a := s.ACLs[i]; refusal != nil {
			j.note(Refused, fmt.Sprintf("ACL %v %s %v of %v %s", a.PermissionType, a.Principal, a.Operation, a.ResourceType, a.ResourceName), "%s", refusal.Detail)
		}
	}
	for _, entry := range s.Quotas {
		j.quota(entry)
	}
	for _, group := range s.Groups {
		j.group(group)
	}
	for _, unread := range s.Unread {
		j.note(Unread, unread.Subjects[0], "%s", unread.Detail)
	}
	return j.findings()
}

func (j *judge) note(verdict Verdict, subject, format string, arguments ...any) {
	key := ruling{verdict, fmt.Sprintf(format, arguments...)}
	j.subjects[key] = append(j.subjects[key], subject)
}

func (j *judge) findings() []Finding {
	gravity := func(r ruling) int { return slices.Index([]Verdict{Refused, Unread, Differs}, r.verdict) }
	findings := []Finding{}
	for _, r := range slices.SortedFunc(maps.Keys(j.subjects), func(a, b ruling) int {
		return cmp.Or(gravity(a)-gravity(b), cmp.Compare(a.detail, b.detail))
	}) {
		findings = append(findings, Finding{r.verdict, r.detail, slices.Compact(slices.Sorted(slices.Values(j.subjects[r])))})
	}
	return findings
}

func (j *judge) topic(topic Topic) {
	subject := "topic " + topic.Name
	if !wire.IsTopicName(topic.Name) {
		j.note(Refused, subject, "that name stands for the whole log")
	}
	if topic.Partitions > wire.MaxPartitions {
		j.note(Refused, subject, "a topic has at most %d partitions", wire.MaxPartitions)
	}
	if topic.Replicas > j.replicas {
		j.note(Refused, subject, "a replication factor is at most the number of replicas, %d", j.replicas)
	}
	for _, setting := range topic.Own {
		j.setting(subject, setting, Refused)
	}
	for _, setting := range topic.Inherited {
		// Nobody sends these to Tideline, so they matter only if they have an effect.
		key, _ := topicconfig.Find(setting.Name)
		isUsualSize := key.Name == topicconfig.MaxMessageBytes && setting.Value == strconv.Itoa(topicconfig.KafkasLargestBatch)
		if key.HasEffect() && setting.Value != key.Default && !isUsualSize { // Tideline's default takes all that Kafka's does.
			if j.setting(subject, setting, Differs) {
				j.note(Differs, subject, "%s is %s by the brokers' default, and %s by Tideline's: run 'tideline configure _all %[1]s=%[2]s'", key.Name, setting.Value, key.Default)
			}
		} else if key.Name == topicconfig.CompressionType || key.Name == topicconfig.MinInSyncReplicas {
			j.setting(subject, setting, Differs)
		}
	}
}

// setting reports whether Tideline takes it.
func (j *judge) setting(subject string, setting wire.Setting, ifNot Verdict) (isTaken bool) {
	_, err := topicconfig.Change(nil, []wire.SettingChange{{Setting: setting}})
	if err == nil && setting.Name == topicconfig.MinInSyncReplicas {
		err = topicconfig.CheckInSync(setting.Value, j.replicas)
	}
	if err != nil {
		j.note(ifNot, subject, "%v", err)
		return false
	}
	differs := func(how string) { j.note(Differs, subject, "%s=%s: %s", setting.Name, setting.Value, how) }
	switch number, _ := strconv.Atoi(setting.Value); {
	case setting.Name == topicconfig.CompressionType && setting.Value != "producer":
		differs("batches are stored as their producers sent them, so set the codec there")
	case setting.Name == topicconfig.MaxMessageBytes && number > wire.MaxAppendBytes:
		differs("8 MiB applies, and counts a batch once it is expanded")
	case setting.Name == "unclean.leader.election.enable" && setting.Value == "true":
		differs("no replica that lacks a saved record leads, so appends wait for a majority")
	case setting.Name == "remote.storage.enable" && setting.Value == "true":
		differs("the whole log moves to the archive together, if the cluster has one")
	}
	return true
}

func (j *judge) quota(entry kmsg.DescribeClientQuotasResponseEntry) {
	var asked kmsg.AlterClientQuotasRequestEntry
	var names []string
	for _, entity := range entry.Entity {
		asked.Entity = append(asked.Entity, kmsg.AlterClientQuotasRequestEntryEntity{Type: entity.Type, Name: entity.Name})
		names = append(names, entity.Type+" "+cmp.Or(protocol.Text(entity.Name), "(default)"))
	}
	for _, value := range entry.Values {
		asked.Ops = []kmsg.AlterClientQuotasRequestEntryOp{{Key: value.Key, Value: value.Value}}
		if refusal := useradmin.JudgeQuota(asked); refusal != nil {
			j.note(Refused, "the quota of "+strings.Join(names, ", "), "%s", refusal.Detail)
		}
	}
}

func (j *judge) group(group kmsg.ListGroupsResponseGroup) {
	subject := "group " + group.Group
	switch kind := strings.ToLower(group.GroupType); kind {
	case "share":
		j.note(Refused, subject, "Tideline has no share groups")
	case "streams":
		j.note(Refused, subject, "Tideline lacks group.protocol=streams: use classic")
	}
	if err := wire.CheckGroupName(group.Group); err != nil {
		j.note(Refused, subject, "%v", err)
	}
}
