package host

import (
	"context"
	"log/slog"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/net/socket"
	"tideline/internal/server/config"
	"tideline/internal/server/disk"
	"tideline/internal/server/peer"
	"tideline/internal/server/security"
)

// awaitConversion returns once the directory may be opened, or the context has ended. See replica.Conversion. Until then the node
// changes none of its files, and opens only the port for peers, so that clients turn to other nodes at once.
func awaitConversion(ctx context.Context, settings config.Config, log *slog.Logger) error {
	directory, err := disk.Open(settings.DataDir, settings.DirectIO)
	if err != nil {
		return err
	}
	m := &machine{undo: []func() error{directory.Close}}
	defer m.close()
	conversion := replica.PendingConversion(directory, settings.ID, settings.WireMembers())
	if conversion == nil || len(conversion.Awaited(nil)) == 0 {
		return nil
	}
	if !settings.ID.IsRelay() { // Or the others would convert on the word of a node that then refuses to start.
		if err := checkAnchorApart(settings); err != nil {
			return err
		}
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	mesh, err := m.answerInquiries(ctx, settings, log)
	if err != nil {
		return err
	}
	mesh.Learn(conversion.Members)
	const askEvery, warnEvery = 50 * time.Millisecond, 10 * time.Second
	warnAt := time.Now().Add(time.Second)
	for try := 0; ctx.Err() == nil; try++ {
		awaited := conversion.Awaited(inquire(mesh, conversion.Members, try))
		if len(awaited) == 0 {
			log.Info("a majority runs this release, so the data directory is converted; the release before cannot start on it again")
			break
		}
		if time.Now().After(warnAt) {
			log.Warn("this release cannot join the one that wrote the data directory. Nothing is converted until a majority runs this one: "+
				"upgrade the others now, or start the old program here again", "not_upgraded_or_silent", awaited)
			warnAt = time.Now().Add(warnEvery)
		}
		time.Sleep(askEvery)
	}
	return nil
}

// answerInquiries starts a mesh that carries no envelopes.
func (m *machine) answerInquiries(ctx context.Context, settings config.Config, log *slog.Logger) (*peer.Mesh, error) {
	keyring, err := security.Open(settings)
	if err != nil {
		return nil, err
	}
	files, err := budgetFiles()
	if err != nil {
		return nil, err
	}
	network := socket.TCP{Direct: true}
	listener, err := m.guard(network, settings.Listening(settings.Peer), peerGate(settings, keyring, files, log))
	if err != nil {
		return nil, err
	}
	mesh := peer.NewMesh(ctx, peer.Options{
		Cluster: settings.Cluster, Node: settings.ID, Address: settings.Peer, Configured: settings.WireMembers(),
		Network: network, Keyring: keyring, Log: log,
	})
	go mesh.Serve(listener)
	return mesh, m.writePID(settings.PIDFile)
}

func inquire(mesh *peer.Mesh, members []wire.Member, try int) map[wire.NodeID]*wire.Result {
	results := make([]*wire.Result, len(members))
	together(len(members), func(i int) {
		if members[i].ID != mesh.Node {
			results[i] = mesh.Inquire(members[i].ID, try)
		}
	})
	answers := map[wire.NodeID]*wire.Result{}
	for i, member := range members {
		answers[member.ID] = results[i]
	}
	return answers
}
