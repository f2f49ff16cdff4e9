package host

import (
	"fmt"
	"math"
	"syscall"

	"tideline/internal/net/gate"
	"tideline/internal/server/api/web"
	"tideline/internal/server/archive"
	"tideline/internal/server/peer"
)

const (
	// reservedFiles are for the disk, uploads, the pollers and the connections that the replica dials.
	reservedFiles = 384
	fewestFiles   = 1024
)

// fileBudget shares out the open files that the process may have, so that no crowd of connections can take the disk's.
type fileBudget struct {
	strangers, webStrangers int // At each port.
	peers                   int
	clients                 int // At all doors together.
}

func budgetFiles() (fileBudget, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return fileBudget{}, err
	}
	if limit.Cur < fewestFiles {
		return fileBudget{}, fmt.Errorf("the process may open only %d files, and needs at least %d: raise 'ulimit -n' or LimitNOFILE",
			limit.Cur, fewestFiles)
	}
	const usual = 3*gate.DefaultStrangers + web.MaxStrangers + peer.MaxConnections
	free := int(min(limit.Cur, math.MaxInt32)) - reservedFiles - archive.Connections()
	notForClients := min(usual, free/2)
	fit := func(places int) int { return places * notForClients / usual }
	return fileBudget{fit(gate.DefaultStrangers), fit(web.MaxStrangers), fit(peer.MaxConnections), free - notForClients}, nil
}
