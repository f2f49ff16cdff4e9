package bench

import (
	"bufio"
	"context"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"tideline/internal/core/wire"
)

// exposition is one node's metrics, by their names with their labels.
type exposition map[string]float64

// scrapeAll asks each replica and relay for its metrics. One that does not answer is left out.
func (n *native) scrapeAll(ctx context.Context) map[wire.NodeID]exposition {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	all := make(map[wire.NodeID]exposition)
	var mutex sync.Mutex
	var asking sync.WaitGroup
	for id, addr := range n.httpDoors {
		asking.Go(func() {
			if metrics := n.scrape(ctx, addr); len(metrics) > 0 {
				mutex.Lock()
				defer mutex.Unlock()
				all[id] = metrics
			}
		})
	}
	asking.Wait()
	return all
}

func (n *native) scrape(ctx context.Context, addr string) exposition {
	scheme := "http://"
	if n.config.TLS != nil {
		scheme = "https://"
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, scheme+addr+"/metrics", nil)
	if err != nil {
		return nil
	}
	if n.config.User != "" {
		request.SetBasicAuth(n.config.User, n.config.Password)
	}
	response, err := (&http.Transport{TLSClientConfig: n.config.TLS, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	metrics := make(exposition)
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		name, text, _ := strings.Cut(lines.Text(), " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil {
			metrics[name] = value
		}
	}
	return metrics
}
