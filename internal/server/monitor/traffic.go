package monitor

import (
	"strings"
	"unicode/utf8"

	"github.com/prometheus/client_golang/prometheus"

	"tideline/internal/core/access"
	"tideline/internal/server/traffic"
)

// TrafficMetrics is a node's bytes and errors as one user may see them: the topics that it has some right to, and other users'
// names only if it may read or administer everything.
func TrafficMetrics(table *traffic.Table, viewer string, rights *access.Rights) prometheus.Gatherer {
	moment := prometheus.NewRegistry()
	counter := func(name, help string, labels ...string) func(uint64, ...string) {
		vector := prometheus.NewCounterVec(prometheus.CounterOpts{Name: "tideline_" + name, Help: help}, labels)
		moment.MustRegister(vector)
		return func(count uint64, values ...string) { vector.WithLabelValues(values...).Add(float64(count)) }
	}
	received := counter("received_bytes_total", "Bytes of the batches that clients sent to be appended.", "user", "protocol")
	sent := counter("sent_bytes_total", "Bytes of the batches that readers were given.", "user", "protocol")
	failed := counter("errors_total", "Requests that were refused, or whose outcome is unknown.", "user", "protocol", "reason")
	topicReceived := counter("topic_received_bytes_total", "Bytes of the batches that clients sent to a topic.", "topic")
	topicSent := counter("topic_sent_bytes_total", "Bytes of a topic's batches that readers were given.", "topic")
	topicFailed := counter("topic_errors_total", "Appends to a topic that failed, and reads of it that were denied.", "topic")

	callers, topics := table.Snapshot()
	for caller, usage := range callers {
		user, protocol := caller.User, string(caller.Protocol)
		if user != viewer && !rights.Read.CoverEverything() && !rights.Admin.CoverEverything() {
			user = traffic.Other
		}
		received(usage.Bytes[traffic.Received], user, protocol)
		sent(usage.Bytes[traffic.Sent], user, protocol)
		for reason, count := range usage.Errors {
			failed(count, user, protocol, strings.ReplaceAll(reason, " ", "_"))
		}
	}
	for topic, usage := range topics {
		if topic != traffic.Other && !rights.SeesTopic(topic) || !utf8.ValidString(topic) {
			continue
		}
		topicReceived(usage.Bytes[traffic.Received], topic)
		topicSent(usage.Bytes[traffic.Sent], topic)
		topicFailed(0, topic)
		for _, count := range usage.Errors {
			topicFailed(count, topic)
		}
	}
	return moment
}
