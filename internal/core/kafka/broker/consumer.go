package broker

import (
	"errors"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

const (
	// A subscription's topics are looked up again after these times. A pattern takes a listing of all topics.
	namesLife, patternLife = time.Second, 5 * time.Second
	// maxPatternSteps bounds the work of matching one character.
	maxPatternSteps = 2048
)

// subscriber is the member of a KIP-848 group that last sent a heartbeat on this connection.
type subscriber struct {
	group, member string
	protocol.Subscription
	lookUpAt time.Duration
	bytes    int
}

func (s *subscriber) note(subscription protocol.Subscription) {
	if s.Equals(subscription) {
		return
	}
	const bytesEach = 16
	s.Subscription, s.lookUpAt, s.bytes = subscription, 0, len(subscription.Pattern)
	for _, name := range s.Names {
		s.bytes += bytesEach + len(name)
	}
}

// consumerHeartbeat gives a heartbeat to the coordinator, and now and then with it the topics that its subscription matches.
func (c *groupDesk) consumerHeartbeat(x *exchange, request *kmsg.ConsumerGroupHeartbeatRequest) {
	refuse := func(code protocol.Code, detail string) {
		response := x.response.(*kmsg.ConsumerGroupHeartbeatResponse)
		response.ErrorCode, response.ErrorMessage = code, protocol.Nullable(detail)
	}
	if c.barred(request.Group) {
		refuse(protocol.GroupAuthorizationFailed, "")
		return
	}
	if len(request.Group) > wire.MaxGroupNameBytes ||
		max(len(request.MemberID), len(protocol.Text(request.InstanceID)), len(protocol.Text(request.RackID))) > wire.MaxNameBytes {
		refuse(protocol.InvalidRequest, "the name of a group, member, instance or rack is too long")
		return
	}
	s, resolved := &c.subscriber, &protocol.ResolvedHeartbeat{ConsumerGroupHeartbeatRequest: request}
	if s.group != request.Group || s.member != request.MemberID || request.MemberEpoch == 0 {
		*s = subscriber{group: request.Group, member: request.MemberID}
	}
	if resolved.Of = s.Subscription; request.SubscribedTopicNames != nil {
		slices.Sort(request.SubscribedTopicNames)
		request.SubscribedTopicNames = slices.Compact(request.SubscribedTopicNames)
		resolved.Of.Names = request.SubscribedTopicNames
	}
	if request.SubscribedTopicRegex != nil {
		resolved.Of.Pattern = *request.SubscribedTopicRegex
	}
	passOn := func() {
		x.Body, x.amend = resolved, func() {
			if answer, isMember := x.response.(*protocol.HeartbeatAnswer); isMember {
				s.note(answer.Subscription)
			} else {
				s.lookUpAt = 0 // The coordinator has not taken the topics in.
			}
		}
		c.coordinate(x)
	}
	if s.note(resolved.Of); c.now < s.lookUpAt || request.MemberEpoch < 0 {
		passOn()
		return
	}
	pattern, err := compilePattern(s.Pattern)
	if err != nil {
		refuse(protocol.InvalidRegularExpression, err.Error())
		return
	}
	c.match(x, s.Names, pattern, func(matches []protocol.SizedTopic, denied bool) {
		if denied {
			refuse(protocol.TopicAuthorizationFailed, "this user has no right to one of the topics")
			return
		}
		if resolved.Matches, s.lookUpAt = matches, c.now+namesLife; pattern != nil {
			s.lookUpAt = c.now + patternLife
		}
		passOn()
	})
}

// compilePattern returns nil for an empty one. Any other must match a whole name.
func compilePattern(pattern string) (*regexp.Regexp, error) {
	if pattern == "" {
		return nil, nil
	}
	errLong := errors.New("the pattern is too long")
	if len(pattern) > maxPatternSteps {
		return nil, errLong
	}
	parsed, err := syntax.Parse(pattern, syntax.Perl)
	if err != nil {
		return nil, err
	}
	if stepsOf(parsed) > maxPatternSteps {
		return nil, errLong
	}
	return regexp.Compile("^(?:" + pattern + ")$")
}

// stepsOf is about the size of an expression once its repetitions are written out.
func stepsOf(expression *syntax.Regexp) int {
	steps := 1
	if expression.Op == syntax.OpLiteral {
		steps = len(expression.Rune)
	}
	for _, part := range expression.Sub {
		steps += max(1, expression.Min, expression.Max) * stepsOf(part)
	}
	return steps
}

// match finds the topics that exist and are named or fit the pattern, which may be nil.
func (c *groupDesk) match(x *exchange, names []string, pattern *regexp.Regexp, then func(matches []protocol.SizedTopic, denied bool)) {
	matches, denied := []protocol.SizedTopic{}, false
	add := func(view *wire.TopicView) {
		if denied = denied || view.Denied; view.Partitions > 0 {
			matches = append(matches, protocol.SizedTopic{Name: view.Name, Partitions: view.Partitions, Birth: view.Birth})
		}
	}
	finish := func() {
		slices.SortFunc(matches, func(a, b protocol.SizedTopic) int { return strings.Compare(a.Name, b.Name) })
		then(slices.CompactFunc(matches, func(a, b protocol.SizedTopic) bool { return a.Name == b.Name }), denied)
	}
	c.consult(x, &wire.CatalogRequest{Topics: names}, func(catalog *wire.Catalog) {
		for i := range catalog.Topics {
			add(&catalog.Topics[i])
		}
		if pattern == nil {
			finish()
			return
		}
		c.eachTopic(x, "", finish, func(view *wire.TopicView) bool {
			if !view.Denied && pattern.MatchString(view.Name) {
				add(view)
			}
			return len(matches) <= wire.MaxGroupOffsets // The coordinator refuses that many.
		})
	})
}

func (c *groupDesk) censorConsumers(groups []kmsg.ConsumerGroupDescribeResponseGroup) {
	isHidden := func(topic kmsg.AssignmentTopicPartition) bool { return c.hidden(topic.Topic) }
	for _, group := range groups {
		for i := range group.Members {
			m := &group.Members[i]
			m.SubscribedTopics = slices.DeleteFunc(slices.Clone(m.SubscribedTopics), c.hidden)
			m.Assignment.TopicPartitions = slices.DeleteFunc(m.Assignment.TopicPartitions, isHidden)
			m.TargetAssignment.TopicPartitions = slices.DeleteFunc(m.TargetAssignment.TopicPartitions, isHidden)
		}
	}
}
