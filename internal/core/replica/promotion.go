package replica

import "time"

// promote lets light connections go first in each front line whose first write arrived by a moment.
func (q *queue) promote(arrivedBy time.Duration) {
	for _, u := range q.turns {
		if !u.front.empty() && u.front.first().arrivedAt <= arrivedBy {
			u.promoteLight()
		}
	}
}

// promoteLight moves to the head of the front line the connections that have one write waiting, or far fewer than most.
// The other writes stay together in their bundles.
func (u *userQueue) promoteLight() {
	const lightShare = 8
	waiting := u.front.waiting()
	counts := make(map[origin]int)
	for _, s := range waiting {
		for _, sender := range s.bundle.Senders[s.from:s.to] {
			counts[origin{Connection(sender.Connection), s.via}]++
		}
	}
	most := max((u.front.joined-u.front.served)/len(counts)/lightShare, 1)
	var light, heavy line
	for _, s := range waiting {
		for w := range s.singly {
			if from := w.origin(); counts[from] <= most && u.lines[from] == nil {
				light.push(w)
			} else {
				heavy.push(w)
			}
		}
	}
	u.front.writes, u.front.head = append(light.writes, heavy.writes...), 0
	for _, l := range u.turns {
		if l.afterFront > u.front.served {
			l.afterFront = min(l.afterFront+light.joined, u.front.joined)
		}
	}
}
