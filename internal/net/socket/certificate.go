package socket

import (
	"crypto/x509"
	"fmt"
	"iter"
	"net/url"

	"tideline/internal/core/wire"
)

// NodeURI is the name by which a certificate says that it is a node's.
func NodeURI(cluster wire.ClusterID, node wire.NodeID) *url.URL {
	return &url.URL{Scheme: "tideline", Host: cluster.String(), Path: fmt.Sprint("/replica/", node)}
}

// NodesOf yields the replicas and relays that a certificate names.
func NodesOf(certificate *x509.Certificate) iter.Seq2[wire.ClusterID, wire.NodeID] {
	return func(yield func(wire.ClusterID, wire.NodeID) bool) {
		for _, uri := range certificate.URIs {
			var cluster wire.ClusterID
			var node wire.NodeID
			_, err := fmt.Sscanf(uri.Path, "/replica/%d", &node)
			if err != nil || node == 0 || cluster.UnmarshalText([]byte(uri.Host)) != nil {
				continue
			}
			if uri.String() == NodeURI(cluster, node).String() && !yield(cluster, node) {
				return
			}
		}
	}
}
