package main

import (
	"bytes"
	"cmp"
	_ "embed"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"text/template"

	"tideline/internal/core/wire"
	"tideline/internal/server/config"
)

const balancerFile, defaultBalancerPort = "haproxy.cfg", 9092

//go:embed haproxy.tmpl
var balancerText string

// balancer is where Kafka's clients reach the replicas. Each has a port of its own there, and listens on that one too.
type balancer struct {
	host      string // Empty if there is none.
	firstPort int    // That of replica 1.
}

func parseBalancer(address string) (b balancer, err error) {
	b.host, b.firstPort, err = splitHost(address, defaultBalancerPort)
	return b, err
}

// balancerOf finds the one that init gave to a replica, if any.
func balancerOf(settings config.Config) balancer {
	host, port, err := splitHost(settings.Kafka, 0)
	if err != nil || settings.Bind != hostOf(settings.Addr) || host == settings.Bind {
		return balancer{}
	}
	return balancer{host, port - int(settings.ID-1)}
}

func (b balancer) frontOf(id wire.NodeID) string {
	return net.JoinHostPort(b.host, strconv.Itoa(b.firstPort+int(id-1)))
}

func splitHost(address string, defaultPort int) (host string, port int, err error) {
	host, number, err := net.SplitHostPort(address)
	if err != nil {
		return strings.Trim(address, "[]"), defaultPort, nil
	}
	if port, err = strconv.Atoi(number); err != nil {
		return "", 0, usageErrorf("%q has no port after its colon", address)
	}
	return host, port, nil
}

func hostOf(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return host
}

// write leaves HAProxy's configuration for some replicas in a directory.
func (b balancer) write(dir string, members []config.Member) error {
	type front struct {
		ID                     wire.NodeID
		Port, Server, HTTPPort string
	}
	var fronts []front
	for _, member := range members {
		_, port, _ := net.SplitHostPort(member.Kafka)
		_, httpPort, _ := net.SplitHostPort(member.HTTP)
		fronts = append(fronts, front{member.ID, port, net.JoinHostPort(hostOf(member.Addr), port), httpPort})
	}
	slices.SortFunc(fronts, func(a, b front) int { return cmp.Compare(a.ID, b.ID) })
	var text bytes.Buffer
	if err := template.Must(template.New(balancerFile).Parse(balancerText)).Execute(&text, fronts); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, balancerFile), text.Bytes(), 0o644)
}
