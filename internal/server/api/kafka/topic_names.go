package kafka

import (
	"strings"
	"sync"
	"sync/atomic"

	"tideline/internal/core/kafka/broker"
)

// topicNames is the door's broker.TopicNames.
type topicNames struct {
	mutex   sync.RWMutex
	byHash  map[[8]byte]string
	tooMany atomic.Bool
}

func (n *topicNames) Find(hash [8]byte) string {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	return n.byHash[hash]
}

// Note begins afresh once it has more than one search can add, since most may then be of topics that are gone.
func (n *topicNames) Note(hash [8]byte, name string) {
	if n.Find(hash) == name {
		return
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.byHash == nil || len(n.byHash) > broker.MostSearchedTopics+broker.MostSearchedTopics/8 {
		n.byHash = make(map[[8]byte]string)
	}
	n.byHash[hash] = strings.Clone(name)
}

func (n *topicNames) AreTooMany() bool { return n.tooMany.Load() }

func (n *topicNames) NoteTooMany() { n.tooMany.Store(true) }
