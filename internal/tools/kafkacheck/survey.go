// Package kafkacheck reads a Kafka cluster's topics, settings, ACLs, quotas and groups, and says what Tideline would refuse or do
// differently. It sends only requests that describe, and judges by the code that a replica uses.
package kafkacheck

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// Survey is what was read of a cluster.
type Survey struct {
	Topics []Topic
	Broker map[string]string // Some of one broker's settings.
	ACLs   []kmsg.CreateACLsRequestCreation
	Quotas []kmsg.DescribeClientQuotasResponseEntry
	Groups []kmsg.ListGroupsResponseGroup
	Unread []Finding
}

// Topic has its own settings, and those that it gets from its brokers.
type Topic struct {
	Name                 string
	Partitions, Replicas int
	Own, Inherited       wire.Settings
}

// Read fails only if the topics cannot be listed. Any other part that cannot be read is noted in the survey.
func Read(ctx context.Context, kafka *kgo.Client) (*Survey, error) {
	metadata, err := kmsg.NewPtrMetadataRequest().RequestWith(ctx, kafka)
	if err != nil {
		return nil, err
	}
	s := new(Survey)
	for _, topic := range metadata.Topics {
		name := protocol.Text(topic.Topic)
		if wire.IsKafkasOwnTopic(name) || !s.couldRead("topic "+name, kerr.ErrorForCode(topic.ErrorCode)) {
			continue
		}
		found := Topic{Name: name, Partitions: len(topic.Partitions)}
		for _, partition := range topic.Partitions {
			found.Replicas = max(found.Replicas, len(partition.Replicas))
		}
		s.Topics = append(s.Topics, found)
	}
	const topicsAtOnce = 500
	for some := range slices.Chunk(s.Topics, topicsAtOnce) {
		s.couldRead("topics' settings", s.readSettings(ctx, kafka, some))
	}
	if len(metadata.Brokers) > 0 {
		s.couldRead("the brokers' settings", s.readBroker(ctx, kafka, metadata.Brokers[0].NodeID))
	}
	s.couldRead("ACLs", s.readACLs(ctx, kafka))
	s.couldRead("quotas", s.readQuotas(ctx, kafka))
	s.couldRead("groups", s.readGroups(ctx, kafka))
	return s, nil
}

func (s *Survey) couldRead(subject string, err error) bool {
	if err != nil {
		s.Unread = append(s.Unread, Finding{Verdict: Unread, Subjects: []string{subject}, Detail: err.Error()})
	}
	return err == nil
}

func (s *Survey) readSettings(ctx context.Context, kafka *kgo.Client, topics []Topic) error {
	request, byName := kmsg.NewPtrDescribeConfigsRequest(), map[string]*Topic{}
	for i, topic := range topics {
		byName[topic.Name] = &topics[i]
		request.Resources = append(request.Resources, kmsg.DescribeConfigsRequestResource{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: topic.Name})
	}
	response, err := request.RequestWith(ctx, kafka)
	if err != nil {
		return err
	}
	for _, resource := range response.Resources {
		topic := byName[resource.ResourceName]
		if topic == nil || !s.couldRead("the settings of topic "+topic.Name, kerr.ErrorForCode(resource.ErrorCode)) {
			continue
		}
		for _, config := range resource.Configs {
			list := &topic.Inherited
			if config.Source == kmsg.ConfigSourceDynamicTopicConfig {
				list = &topic.Own
			}
			if config.Value != nil {
				*list = append(*list, wire.Setting{Name: config.Name, Value: *config.Value})
			}
		}
	}
	return nil
}

func (s *Survey) readBroker(ctx context.Context, kafka *kgo.Client, id int32) error {
	request := kmsg.NewPtrDescribeConfigsRequest()
	request.Resources = []kmsg.DescribeConfigsRequestResource{{
		ResourceType: kmsg.ConfigResourceTypeBroker, ResourceName: strconv.Itoa(int(id)), ConfigNames: []string{autoCreation, usualPartitions},
	}}
	response, err := request.RequestWith(ctx, kafka)
	if err != nil {
		return err
	}
	s.Broker = map[string]string{}
	for _, resource := range response.Resources {
		err = errors.Join(err, kerr.ErrorForCode(resource.ErrorCode))
		for _, config := range resource.Configs {
			s.Broker[config.Name] = protocol.Text(config.Value)
		}
	}
	return err
}

func (s *Survey) readACLs(ctx context.Context, kafka *kgo.Client) error {
	response, err := (&kmsg.DescribeACLsRequest{
		ResourceType: kmsg.ACLResourceTypeAny, ResourcePatternType: kmsg.ACLResourcePatternTypeAny,
		Operation: kmsg.ACLOperationAny, PermissionType: kmsg.ACLPermissionTypeAny,
	}).RequestWith(ctx, kafka)
	if err != nil || response.ErrorCode == kerr.SecurityDisabled.Code {
		return err
	}
	for _, resource := range response.Resources {
		for _, acl := range resource.ACLs {
			s.ACLs = append(s.ACLs, kmsg.CreateACLsRequestCreation{
				ResourceType: resource.ResourceType, ResourceName: resource.ResourceName, ResourcePatternType: resource.ResourcePatternType,
				Principal: acl.Principal, Host: acl.Host, Operation: acl.Operation, PermissionType: acl.PermissionType,
			})
		}
	}
	return kerr.ErrorForCode(response.ErrorCode)
}

func (s *Survey) readQuotas(ctx context.Context, kafka *kgo.Client) error {
	response, err := kmsg.NewPtrDescribeClientQuotasRequest().RequestWith(ctx, kafka)
	if err != nil {
		return err
	}
	s.Quotas = response.Entries
	return kerr.ErrorForCode(response.ErrorCode)
}

// readGroups asks each broker, since one that fails must not pass for one with no groups.
func (s *Survey) readGroups(ctx context.Context, kafka *kgo.Client) (failures error) {
	for _, shard := range kafka.RequestSharded(ctx, kmsg.NewPtrListGroupsRequest()) {
		err := shard.Err
		if response, answered := shard.Resp.(*kmsg.ListGroupsResponse); answered && err == nil {
			s.Groups, err = append(s.Groups, response.Groups...), kerr.ErrorForCode(response.ErrorCode)
		}
		if err != nil && failures == nil {
			failures = fmt.Errorf("broker %d: %w", shard.Meta.NodeID, err)
		}
	}
	return failures
}
