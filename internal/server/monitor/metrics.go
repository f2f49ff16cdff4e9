package monitor

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tideline/internal/core/wire"
	"tideline/internal/server/session"
)

// Metrics is every metric, with the replica's as of this status and tally. Without a certificate, the
// expiry is zero.
func (m *Monitor) Metrics(status *wire.Status, tally session.Tally, expiry time.Time) prometheus.Gatherer {
	moment := prometheus.NewRegistry()
	moment.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		sink(out).status(status)
		sink(out).archive(status)
		sink(out).removal(status)
		sink(out).room(status.Room)
		sink(out).tally(&tally)
		sink(out).stages()
		if !expiry.IsZero() {
			sink(out).gauge("certificate_expiry_timestamp_seconds", "When the replica's certificate, or its authority's, runs out.",
				uint64(expiry.Unix()), nil)
		}
	}))
	return prometheus.Gatherers{m.registry, moment}
}

type sink chan<- prometheus.Metric

func describe(name, help string, labels prometheus.Labels) *prometheus.Desc {
	return prometheus.NewDesc("tideline_"+name, help, nil, labels)
}

func (s sink) gauge(name, help string, value uint64, labels prometheus.Labels) {
	s <- prometheus.MustNewConstMetric(describe(name, help, labels), prometheus.GaugeValue, float64(value))
}

func (s sink) counter(name, help string, value uint64, labels prometheus.Labels) {
	s <- prometheus.MustNewConstMetric(describe(name, help, labels), prometheus.CounterValue, float64(value))
}

func oneIf(condition bool) uint64 {
	if condition {
		return 1
	}
	return 0
}

// status gives what the log implies as gauges, even if it only grows: a replica that restarts climbs back to where it
// was, which the rate of a counter would show as a flood.
func (s sink) status(status *wire.Status) {
	s.gauge("replica_info", "The replica's cluster and ID. Always 1.", 1,
		prometheus.Labels{"cluster_id": status.Cluster.String(), "replica": fmt.Sprint(status.Node)})
	for role := wire.Follower; role <= wire.Relay; role++ {
		s.gauge("role", "1 for what the replica is doing in the protocol.", oneIf(role == status.Role),
			prometheus.Labels{"role": role.String()})
	}
	for standing := wire.Lost; standing <= wire.Proven && !status.Node.IsGateway(); standing++ {
		s.gauge("standing", "1 for how far the replica's disk is trusted.", oneIf(standing == status.Standing),
			prometheus.Labels{"standing": standing.String()})
	}
	voters := wire.Membership{Members: status.Members}.Seats()
	s.gauge("has_leader", "1 if the replica is in touch with a leader.", oneIf(status.Leader != 0), nil)
	s.gauge("term", "The latest election term that the replica knows of.", uint64(status.Term), nil)
	s.gauge("voters", "The number of votes in the cluster.", uint64(len(voters)), nil)
	s.gauge("absent_voters", "The voters that the replica is not in touch with.", uint64(len(status.Absent)), nil)
	for cause := wire.NoMajority; cause <= wire.LostDiskHeldMore; cause++ {
		s.gauge("waiting", "1 for why the replica has no leader that can commit.", oneIf(cause == status.Wait.Cause),
			prometheus.Labels{"cause": cause.String()})
	}
	s.gauge("relays", "The relays that have lately been heard of.", status.Population, nil)
	s.gauge("relay_source", "The ID of the node that a relay copies from, or 0.", uint64(status.Source), nil)
	lag := describe("relay_lag_seconds", "A relay has all that was committed until this long ago. +Inf if it cannot tell, and 0 on a replica.", nil)
	seconds := status.Lag.Seconds()
	if status.LagIsUnknown {
		seconds = math.Inf(1)
	}
	s <- prometheus.MustNewConstMetric(lag, prometheus.GaugeValue, seconds)
	if !status.Node.IsGateway() { // It would seem to be behind.
		s.gauge("entries", "Committed entries that the replica knows of.", uint64(status.Entries), nil)
	}
	s.gauge("streams", "Streams in the log.", status.Streams, nil)
	s.gauge("client_ids", "Client IDs that the log remembers.", status.Clients, nil)
	s.gauge("missing_bytes", "Older log that the replica has yet to fill in or repair.", status.MissingBytes, nil)
	s.gauge("disk_full", "1 if the replica's disk has no room.", oneIf(status.DiskFull), nil)
	s.gauge("disk_rationed", "1 if it has in the last minute refused a user for its share of the disks.", oneIf(status.DiskRationed), nil)
	s.gauge("current_segment", "The segment that the committed log ends in.", uint64(status.Commit.Segment()), nil)
	s.gauge("first_local_segment", "The oldest segment on the replica's disk.", uint64(status.FirstLocal), nil)
	s.gauge("archived_segments", "Segments that the archive holds.", uint64(status.Archived), nil)
	s.gauge("unconfirmed_resumes", "Times that the cluster has resumed without proof that no disk was rolled back.",
		status.Unconfirmed, nil)
}

func (s sink) room(room wire.DiskRoom) {
	if !room.IsMeasured {
		return
	}
	s.gauge("disk_free_bytes", "What the node's disk has left.", room.FreeBytes, nil)
	s.gauge("disk_low", "1 if that lasts under an hour, or would hold under four segments.", oneIf(room.IsLow), nil)
	lasts := describe("disk_lasts_seconds", "How long that lasts at the pace at which it has lately fallen. +Inf if it is not falling.", nil)
	s <- prometheus.MustNewConstMetric(lasts, prometheus.GaugeValue, cmp.Or(float64(room.LastsSeconds), math.Inf(1)))
}

func (s sink) tally(tally *session.Tally) {
	s.gauge("sessions", "Client connections and HTTP requests that are open.", uint64(tally.Sessions), nil)
	for outcome, count := range map[string]uint64{"saved": tally.Saved, "refused": tally.Refused, "unknown": tally.Unknown} {
		s.counter("appends_total", "Tries of appends that the replica has answered itself, by outcome.", count,
			prometheus.Labels{"outcome": outcome})
	}
	for stage, waited := range map[string]time.Duration{
		"proxy_queue": tally.InProxyQueues, "leader_queue": tally.InLeaderQueue, "disks": tally.OnDisks,
	} {
		s.seconds("append_stage_wait_seconds_total", "How long saved appends have waited at each stage.", waited.Seconds(),
			prometheus.Labels{"stage": stage})
	}
	buckets, within := map[float64]uint64{}, uint64(0)
	for i, bound := range session.WaitBounds {
		within += tally.Waits[i]
		buckets[bound.Seconds()] = within
	}
	s <- prometheus.MustNewConstHistogram(
		describe("append_wait_seconds", "Time from the arrival of an append to its being saved.", nil),
		tally.Saved, tally.Waited.Seconds(), buckets)
}
