// Package web is the HTTP door: the log's API, and the places where an operator looks at a replica. docs/http.md says
// what clients get, and openapi.yaml says it exactly.
//
//	request ── admit ── handler ── caller.Caller ── session ── replica
//
// Each request is a short-lived client of this replica alone. Package caller decides, as it does for the Go client,
// when to try again and whether a failure is refused or unknown. A follower passes writes on to the leader.
//
// Every request passes through admit, which says who sent it. Whatever it does to the log then goes through the session
// that visit.open starts, which enforces that user's rights.
package web

import (
	"context"
	_ "embed"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"tideline/internal/core/lookback"
	"tideline/internal/core/wire"
	"tideline/internal/net/gate"
	"tideline/internal/net/socket"
	"tideline/internal/server/monitor"
	"tideline/internal/server/security"
	"tideline/internal/server/session"
)

const (
	// maxVisits bounds the requests in progress. Each may hold a small body, or one window of entries.
	maxVisits      = 4096
	maxHeaderBytes = 512 << 10 // Enough for a read that names as many streams as it may.

	headerTimeout = 10 * time.Second
	// transferTimeout is how long a client has to send each transferBytes of a body, or to take one part of a response.
	// So a slow link gets as long as it needs, but a request cannot keep its place by sending a byte now and then.
	transferTimeout = 30 * time.Second
	transferBytes   = 16 << 10
)

//go:embed openapi.yaml
var description []byte

// Options join the door to its replica.
type Options struct {
	Cluster     wire.ClusterID
	Founding    *atomic.Uint64 // The wire.Founding of the log, once the replica knows it.
	Node        wire.NodeID
	Keyring     *security.Keyring      // Nil without security.
	Hosts       []string               // Without security, the names that a request may call the replica, besides localhost and addresses.
	Idle        time.Duration          // How long a connection may wait between requests, or 0 for ever.
	IsRemoved   func(wire.NodeID) bool // Whether a replica has left the cluster. It is needed only with security.
	LatestFrame func() wire.LogID      // That of the replica's latest effects. If it is nil, no claim is ever taken for late.
	Hub         *session.Hub
	Monitor     *monitor.Monitor
	Log         *slog.Logger
}

// door is what all requests share.
type door struct {
	Options
	serving   context.Context // Ends when the server does. Nil if there is none.
	visits    tally
	memory    tally
	origins   *http.CrossOriginProtection
	keys      *lookback.Keys
	shares    sync.Map // From a user's name to its *share.
	meters    sync.Map // From a connection to its *headerMeter.
	watches   sync.Map // Of each connection that a user has logged in on, its *accountWatch.
	pipelines pipelines
	remotes   sync.Map // From a member to its *Remote.
}

// route is one operation. Its handler returns an error only if it has not begun to answer.
type route struct {
	pattern string
	openTo  audience
	handle  func(*visit) error
	terms   *terms // Nil for what is no part of the log's API.
}

// isForClients reports whether a route serves the log, or draws a balancer's clients. The others describe the node.
func (r route) isForClients() bool {
	return r.terms != nil && r.pattern != "GET /v1/status" || r.pattern == "GET /readyz"
}

func routes() []route {
	return []route{
		{"POST /v1/append", users, (*visit).appendMany, takesEntries},
		{"POST /v1/append/{stream}", users, (*visit).appendToStream, takesEntries},
		{"POST /v1/topics/{topic}", users, (*visit).appendToTopic, takesEntries},
		{"GET /v1/topics", users, (*visit).listTopics, answersJSON},
		{"GET /v1/topics/{topic}", users, (*visit).describeTopic, answersJSON},
		{"PUT /v1/topics/{topic}", users, (*visit).createTopic, answersJSON},
		{"GET /v1/topics/{topic}/keys/{key}", users, (*visit).latest, answersJSON},
		{"PATCH /v1/topics/{topic}", users, (*visit).configure, answersJSON},
		{"POST /v1/close/{name}", users, (*visit).closeStream, answersJSON},
		{"POST /v1/delete/{name}", users, (*visit).deleteStream, answersJSON},
		{"POST /v1/trim/{name}", users, (*visit).trim, answersJSON},
		{"POST /v1/erase/{name}", users, erase, answersJSON},
		{"GET /v1/erasures/{number}", users, describeErasure, answersJSON},
		{"POST /v1/clients", users, (*visit).issueClient, answersJSON},
		{"GET /v1/clients/{id}", users, (*visit).lastSequence, answersJSON},
		{"DELETE /v1/clients/{id}", users, (*visit).retireClient, answersJSON},
		{"GET /v1/cursors", users, (*visit).listCursors, answersJSON},
		{"GET /v1/cursors/{name}", users, (*visit).describeCursor, answersJSON},
		{"PUT /v1/cursors/{name}", users, (*visit).setCursor, answersJSON},
		{"DELETE /v1/cursors/{name}", users, (*visit).deleteCursor, answersJSON},
		{"PUT /v1/groups/{group}/workers/{worker}", users, (*visit).claimShards, answersJSON},
		{"DELETE /v1/groups/{group}/workers/{worker}", users, (*visit).releaseShards, answersJSON},
		{"GET /v1/streams", users, (*visit).listStreams, answersJSON},
		{"GET /v1/read", users, (*visit).read, readsEntries},
		{"GET /v1/follow", users, (*visit).follow, followsEntries},
		{"GET /v1/end", users, (*visit).end, answersJSON},
		{"GET /v1/hash", users, (*visit).hash, answersJSON},
		{"GET /v1/status", users, (*visit).status, answersJSON},
		{"GET /v1/openapi.yaml", anyone, (*visit).describe, nil},
		{"GET /healthz", probes, (*visit).health, nil},
		{"GET /readyz", probes, (*visit).readiness, nil},
		{"GET /metrics", monitors, monitored(monitoring.metrics), nil},
		{"GET /debug/pprof/{name...}", admins, (*visit).profile, nil},
		{"GET /{$}", users, monitored(monitoring.asset), nil},
		{"GET /live/{name}", users, monitored(monitoring.asset), nil},
		{"GET /live/data/replica", usersAndPeers, monitored(monitoring.liveReplica), nil},
		{"GET /live/data/cluster", users, monitored(monitoring.liveCluster), nil},
		{"GET /live/data/catalog", users, monitored(monitoring.liveCatalog), nil},
		{"GET /live/data/stream", users, monitored(monitoring.liveStream), nil},
	}
}

// Serve serves the clients of a gate until the context ends.
func Serve(ctx context.Context, listener net.Listener, options Options) {
	d := newDoor(options)
	d.serving = ctx
	server := &http.Server{
		Handler:           d.handler(),
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ConnContext:       d.arrive,
		ConnState:         d.noteState,
		ErrorLog:          slog.NewLogLogger(options.Log.Handler(), slog.LevelDebug), // Or any stranger could fill the log.
		MaxHeaderBytes:    maxHeaderBytes,
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       options.Idle,
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	server.Serve(socket.ForHTTP(socket.Persistent(listener, options.Log), gate.Context))
}

// NewHandler is the door without a server or a gate before it. It cannot have security.
func NewHandler(options Options) http.Handler { return newDoor(options).handler() }

func newDoor(options Options) *door {
	return &door{Options: options, origins: http.NewCrossOriginProtection(), keys: lookback.NewKeys(new(sync.Mutex), lookback.UsualKeys)}
}

func (d *door) handler() http.Handler {
	mux := http.NewServeMux()
	for _, route := range routes() {
		mux.HandleFunc(route.pattern, func(response http.ResponseWriter, request *http.Request) {
			d.serve(route, response, request)
		})
	}
	unrouted := route{openTo: anyone, handle: func(v *visit) error { return v.refuseUnrouted(mux) }}
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if isRouted(mux, request) {
			mux.ServeHTTP(response, request)
		} else {
			d.serve(unrouted, response, request)
		}
	})
}

func (d *door) serve(route route, response http.ResponseWriter, request *http.Request) {
	v := newVisit(d, response, request)
	defer v.releaseMemory()
	defer v.outlastHangUp()()
	err := v.admit(route.openTo)
	if err == nil {
		err = v.handle(route)
	}
	if err != nil {
		v.fail(err)
	}
}

// handle charges the user for a request, and serves it. Health checks and metrics are brief and take no place, so they
// are answered whatever else is in progress.
func (v *visit) handle(route route) error {
	v.share = v.shareOf(v.user.Name)
	if meter, found := v.meters.Load(v.connection()); found {
		meter.(*headerMeter).reset(true, v.share)
	}
	if err := v.hold(headerBytes(v.request)); err != nil {
		return err
	}
	if route.isForClients() && !v.Cluster.Serves(v.expected.Cluster) {
		return refuse(wire.WrongCluster, "this is a rehearsal, which serves only requests with the header %s: %v", clusterHeader, v.Cluster)
	}
	if route.openTo == probes || route.openTo == monitors {
		return route.handle(v)
	}
	if !v.share.visits.take(1) {
		return refuse(wire.Busy, "this replica serves %d requests at once, and with security at most %d for one user: try another",
			maxVisits, userVisits)
	}
	defer v.share.visits.release(1)
	if err := v.checkTerms(route.terms); err != nil {
		return err
	}
	err := route.handle(v)
	if err != nil && v.pause > 0 {
		v.releaseMemory()
		time.Sleep(v.pause)
	}
	return err
}

func (v *visit) describe() error { return v.send(http.StatusOK, "application/yaml", description) }
