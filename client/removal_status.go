package client

import (
	"fmt"
	"time"

	"tideline/internal/core/wire"
)

// RemovalStatus is how the freeing of the log is getting on, as the leader sees it.
type RemovalStatus struct {
	// A collection has been through PassedBytes of the log, and has LeftBytes to go, which at its pace so far take LeftSeconds.
	PassedBytes uint64 `json:"collection_passed_bytes"`
	LeftBytes   uint64 `json:"collection_left_bytes"`
	LeftSeconds uint64 `json:"collection_left_seconds"`
	// CollectionWait is what it waits for, unless it is copying.
	CollectionWait string `json:"collection_waits_for,omitempty"`

	// Blanking says that those four describe erasures which are being carried out where their bytes lie, and no collection.
	Blanking bool `json:"blanking,omitempty"`

	// So many erasures have not ended. The oldest is at least ErasureSeconds old, and waits for ErasureWait. Only [Client.Status] gives that.
	Erasures       uint64 `json:"unfinished_erasures"`
	ErasureSeconds uint64 `json:"oldest_erasure_seconds"`
	ErasureWait    string `json:"erasure_waits_for,omitempty"`

	// OverdueBytes is what the archive's retention would have deleted, but for the topics that outlive it.
	OverdueBytes uint64 `json:"overdue_bytes"`
	// RetentionWait is what the archive's retention or delete_old waits for, if it does.
	RetentionWait string `json:"retention_waits_for,omitempty"`
}

func removalStatusOf(s *wire.Status) RemovalStatus {
	own, collection := &s.Removal, &s.Removal.Collection
	return RemovalStatus{
		PassedBytes: collection.PassedBytes, LeftBytes: collection.LeftBytes, LeftSeconds: collection.LeftSeconds, CollectionWait: collection.Wait,
		Blanking: own.IsBlanking, Erasures: s.Erasures.Hidden - s.Erasures.Erased, ErasureSeconds: own.ErasureSeconds,
		OverdueBytes: own.OverdueBytes, RetentionWait: own.RetentionWait,
	}
}

// Work names what Collection describes.
func (s RemovalStatus) Work() string {
	if s.Blanking {
		return "the blanking"
	}
	return "the collection"
}

// Collection describes the collection or the blanking that is under way or held up. It is empty if there is none.
func (s RemovalStatus) Collection() string {
	total := s.PassedBytes + s.LeftBytes
	switch {
	case s.CollectionWait != "":
		return "waits for " + s.CollectionWait
	case s.PassedBytes == 0:
		return ""
	}
	return fmt.Sprintf("has been through %d%% of %.1f GB, and needs about %v more",
		100*s.PassedBytes/total, float64(total)/1e9, time.Duration(s.LeftSeconds+1)*time.Second)
}

func (s *Status) noteRemoval() {
	for _, node := range s.Nodes {
		if node.ID == s.Leader && node.Status != nil {
			if s.Removal = node.Status.Removal; s.Removal.Erasures > 0 {
				s.Removal.ErasureWait = s.awaitedBy(node.Status.Erasures.Erased + 1)
			}
		}
	}
}
