package web

import (
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"tideline/internal/core/wire"
	"tideline/internal/server/monitor"
)

// health fails only if restarting the process could help: the replica's goroutine does not answer.
func (v *visit) health() error {
	if _, err := ask[*wire.Pong](v, &wire.Ping{ID: 1}); err != nil {
		return err
	}
	return v.send(http.StatusOK, "text/plain", []byte("alive\n"))
}

// readiness says whether to send clients here.
func (v *visit) readiness() error {
	pong, err := ask[*wire.Pong](v, &wire.Ping{ID: 1})
	switch {
	case err != nil:
		return err
	case pong.Wait.Cause != wire.NotWaiting:
		return refuse(wire.Unavailable, "%v", pong.Wait)
	case !pong.Reading && (!v.Node.IsGateway() || v.Node.IsEdge()):
		return refuse(wire.Unavailable, wire.NotCaughtUp)
	case pong.Leader == 0:
		return refuse(wire.Unavailable, "this replica is not in touch with a leader")
	case pong.Stalled:
		return refuse(wire.Unavailable, "this replica has stopped copying the log, or is far behind")
	}
	// This paces an orchestrator: the next node may have the last good copy of what this one lacks.
	if v.request.URL.Query().Has("filled") {
		if status, err := v.ownStatus(); err != nil {
			return err
		} else if status.MissingBytes > 0 {
			return refuse(wire.Unavailable, "this node has older log to fill in")
		}
	}
	return v.send(http.StatusOK, "text/plain", []byte("ready\n"))
}

func (v monitoring) metrics() error {
	status, err := v.ownStatus()
	if err != nil {
		return err
	}
	var expiry time.Time
	if v.Keyring != nil {
		expiry = v.Keyring.Expiry()
	}
	metrics := prometheus.Gatherers{v.Monitor.Metrics(status, v.Hub.Tally(), expiry), monitor.TrafficMetrics(&v.Hub.Traffic, v.user.Name, v.user.Rights())}
	if status.Standing == wire.Proven && !v.Node.IsGateway() {
		// A replica that cannot list its consumers now must still show the rest, which may say why.
		if cursors, err := v.listConsumers(wire.CatalogRequest{ListCursors: true}); err == nil {
			metrics = append(metrics, v.Monitor.CursorMetrics(cursors))
		}
		if groups, err := v.groupMetrics(); err == nil {
			metrics = append(metrics, groups)
		}
	}
	return v.leaveTo(promhttp.HandlerFor(metrics, promhttp.HandlerOpts{}))
}

func (v monitoring) groupMetrics() (prometheus.Gatherer, error) {
	catalog, err := v.listConsumers(wire.CatalogRequest{ListGroups: true})
	if err != nil {
		return nil, err
	}
	lags, err := v.lagsOf(catalog)
	var known []monitor.Lag
	for _, group := range lags {
		if group.Lag != nil {
			known = append(known, monitor.Lag{Name: group.Name, Entries: *group.Lag, Places: group.places})
		}
	}
	return v.Monitor.GroupMetrics(known), err
}

func (v *visit) profile() error {
	switch v.request.PathValue("name") {
	case "profile":
		return v.leaveTo(http.HandlerFunc(pprof.Profile))
	case "trace":
		return v.leaveTo(http.HandlerFunc(pprof.Trace))
	}
	return v.leaveTo(http.HandlerFunc(pprof.Index))
}

func (v *visit) leaveTo(handler http.Handler) error {
	v.control.SetWriteDeadline(time.Now().Add(longestTimeout))
	handler.ServeHTTP(v.response, v.request)
	return nil
}
