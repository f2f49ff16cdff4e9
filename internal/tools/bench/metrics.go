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
	"tideline/internal/tools/local"
)

// usages asks each replica and relay what it has used, through its metrics. One that does not say is left out.
func (n *native) usages(ctx context.Context) map[wire.NodeID]local.Usage {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	usages := make(map[wire.NodeID]local.Usage)
	var mutex sync.Mutex
	var asking sync.WaitGroup
	for id, addr := range n.httpDoors {
		asking.Go(func() {
			metrics := n.scrape(ctx, addr)
			if seconds, told := metrics["process_cpu_seconds_total"]; told {
				mutex.Lock()
				defer mutex.Unlock()
				usages[id] = local.Usage{
					CPU: time.Duration(seconds * 1e9), PeakBytes: int64(metrics["process_resident_memory_bytes"]),
				}
			}
		})
	}
	asking.Wait()
	return usages
}

func (n *native) scrape(ctx context.Context, addr string) map[string]float64 {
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
	metrics := make(map[string]float64)
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		name, text, _ := strings.Cut(lines.Text(), " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil {
			metrics[name] = value
		}
	}
	return metrics
}
