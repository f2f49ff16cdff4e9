package monitor

import "tideline/internal/core/wire"

func (s sink) removal(status *wire.Status) {
	if status.Role != wire.Leader {
		return
	}
	own := &status.Removal
	s.gauge("erasures_unfinished", "Only at the leader: erasures whose bytes may still be on a replica or in the archive.",
		status.Erasures.Hidden-status.Erasures.Erased, nil)
	s.gauge("erasure_oldest_seconds", "Only at the leader: at least how old the oldest of those is.", own.ErasureSeconds, nil)
	s.gauge("collection_left_bytes", "Only at the leader: how much of the log the cleaner has yet to go through.", own.Collection.LeftBytes, nil)
	s.gauge("retention_overdue_bytes", "Only at the leader: what the archive keeps until the topics that outlive it are copied.", own.OverdueBytes, nil)
	s.gauge("retention_waiting", "Only at the leader: 1 if the archive's retention or delete_old is held back.", oneIf(own.RetentionWait != ""), nil)
}
