package config

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"tideline/internal/core/wire"
)

// Listener is another way in to some of a node's doors, with addresses and a login of its own. It gives every node's addresses,
// so one block serves in all of their files. See journal/decisions/security/listeners.md.
type Listener struct {
	Name   string `toml:"name"`
	Login  Login  `toml:"login,omitempty"`
	Native *Port  `toml:"native,omitempty"`
	Kafka  *Port  `toml:"kafka,omitempty"`
	HTTP   *Port  `toml:"http,omitempty"`
}

// Login is how a listener's clients prove who they are.
type Login string

// The default is ByPassword, which takes tokens too.
const (
	ByPassword    Login = "password"
	ByCertificate Login = "certificate"
)

// Port is one door of a listener. In its addresses {id} stands for a node's ID, and {9000+id} for that sum.
type Port struct {
	// Advertise is where clients dial each replica.
	Advertise string `toml:"advertise,omitempty"`
	// Nodes, by ID, override that. A relay has the port only if it is here.
	Nodes map[string]string `toml:"nodes,omitempty"`
	// Bind is where to listen, if that is not what the advertised address and the node's own bind give.
	Bind string `toml:"bind,omitempty"`
}

const maxListeners = 8

var (
	idPattern    = regexp.MustCompile(`\{(?:(\d{1,5})\+)?id\}`)
	listenerName = regexp.MustCompile(`^[A-Za-z0-9_-]{1,32}$`)
)

func withID(address string, id wire.NodeID) string {
	return idPattern.ReplaceAllStringFunc(address, func(found string) string {
		base, _ := strconv.Atoi(idPattern.FindStringSubmatch(found)[1])
		return strconv.Itoa(base + int(id))
	})
}

// Of is a node's advertised address, or "" if it has none. The port may be nil.
func (p *Port) Of(id wire.NodeID) string {
	if p == nil || id == 0 {
		return ""
	}
	if address, isListed := p.Nodes[strconv.Itoa(int(id))]; isListed || id.IsRelay() {
		return withID(address, id)
	}
	return withID(p.Advertise, id)
}

// Member is a node as the listener's clients are told of it.
func (l *Listener) Member(node wire.Member) wire.Member {
	node.Addr, node.Kafka, node.HTTP = l.Native.Of(node.ID), l.Kafka.Of(node.ID), l.HTTP.Of(node.ID)
	return node
}

// Members is a copy. It leaves out the relays that are not on the listener, and the listener may be nil.
func (l *Listener) Members(nodes []wire.Member) (told []wire.Member) {
	if l == nil {
		return nodes
	}
	for _, node := range nodes {
		if node = l.Member(node); !node.ID.IsRelay() || node.Addr+node.Kafka+node.HTTP != "" {
			told = append(told, node)
		}
	}
	return told
}

// TakesCertificates is false of nil, which stands for a node's own ports.
func (l *Listener) TakesCertificates() bool { return l != nil && l.Login == ByCertificate }

// Binding is where this node listens for a port, or "" if it does not.
func (c Config) Binding(port *Port) string {
	if advertised := port.Of(c.ID); advertised == "" || port.Bind == "" {
		return c.Listening(advertised)
	}
	return withID(port.Bind, c.ID)
}

func (l *Listener) ports() map[string]*Port {
	ports := map[string]*Port{"native": l.Native, "kafka": l.Kafka, "http": l.HTTP}
	maps.DeleteFunc(ports, func(_ string, port *Port) bool { return port == nil })
	return ports
}

func (c Config) listenerHosts(addressOf func(*Port) string) (hosts []string) {
	for _, listener := range c.Listeners {
		for _, port := range listener.ports() {
			if host, _, err := net.SplitHostPort(addressOf(port)); err == nil {
				hosts = append(hosts, host)
			}
		}
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

// AdvertisedHosts are the names by which listeners' clients call this node.
func (c Config) AdvertisedHosts() []string {
	return c.listenerHosts(func(port *Port) string { return port.Of(c.ID) })
}

func (c Config) checkListeners() error {
	if len(c.Listeners) > maxListeners {
		return fmt.Errorf("a node has at most %d [[listeners]]", maxListeners)
	}
	bound := map[string]string{}
	for key, address := range map[string]string{"addr": c.Addr, "peer": c.Peer, "kafka": c.Kafka, "http": c.HTTP} {
		bound[c.Listening(address)] = "the key " + key
	}
	for i, listener := range c.Listeners {
		if !listenerName.MatchString(listener.Name) || slices.ContainsFunc(c.Listeners[:i], func(l Listener) bool { return l.Name == listener.Name }) {
			return fmt.Errorf("[[listeners]] number %d needs a name of its own, of up to 32 letters, digits, - and _", i+1)
		}
		if err := c.checkListener(listener, bound); err != nil {
			return fmt.Errorf("listener %q: %w", listener.Name, err)
		}
	}
	return nil
}

func (c Config) checkListener(l Listener, bound map[string]string) error {
	ports := l.ports()
	switch {
	case len(ports) == 0:
		return errors.New("it needs at least one of native, kafka and http")
	case l.Login != "" && l.Login != ByPassword && l.Login != ByCertificate:
		return fmt.Errorf("login is %q or %q, not %q", ByPassword, ByCertificate, l.Login)
	case l.Login != "" && c.Security == nil:
		return errors.New("login needs [security]")
	case l.TakesCertificates() && c.Security.Certificates == nil:
		return errors.New("login by certificate needs [security.certificates], with the authority of the clients")
	case l.Kafka.Of(c.ID) != "" && c.Kafka == "":
		return errors.New("kafka needs the node's own kafka address too, at the top of the file")
	}
	for _, door := range slices.Sorted(maps.Keys(ports)) {
		if err := c.checkPort(door, ports[door], l.TakesCertificates()); err != nil {
			return err
		}
		binding := c.Binding(ports[door])
		if other, isTaken := bound[binding]; isTaken && binding != "" {
			return fmt.Errorf("%s would listen at %s, as %s does", door, binding, other)
		}
		bound[binding] = fmt.Sprintf("%s of listener %q", door, l.Name)
	}
	return nil
}

func (c Config) checkPort(door string, port *Port, takesCertificates bool) error {
	var ids []wire.NodeID
	for _, member := range c.Members {
		ids = append(ids, member.ID)
	}
	if !c.ID.IsRelay() {
		ids = append(ids, c.ID)
	}
	for key := range port.Nodes {
		id, err := strconv.ParseUint(key, 10, 32)
		if err != nil || id == 0 || strconv.FormatUint(id, 10) != key {
			return fmt.Errorf("the keys of %s.nodes are nodes' IDs, unlike %q", door, key)
		}
		if ids = append(ids, wire.NodeID(id)); takesCertificates && wire.NodeID(id).IsRelay() {
			return fmt.Errorf("node %d is no replica, and so cannot take certificates: it could not prove such a login to the leader", id)
		}
	}
	slices.Sort(ids)
	taken := map[string]wire.NodeID{}
	for _, id := range slices.Compact(ids) {
		address := port.Of(id)
		if err := checkAddress(fmt.Sprintf("%s.advertise, for node %d,", door, id), address); err != nil {
			return err
		}
		if strings.ContainsAny(address, "{} ") {
			return fmt.Errorf("%s has %q: only {id} and such as {9000+id} are filled in", door, address)
		}
		if other, isTaken := taken[address]; isTaken {
			return fmt.Errorf("%s gives nodes %d and %d the address %s: put {id} in it, or list them under nodes", door, other, id, address)
		}
		taken[address] = id
	}
	if _, number, err := net.SplitHostPort(c.Binding(port)); port.Of(c.ID) != "" && (err != nil || checkAddress("", "host:"+number) != nil) {
		return fmt.Errorf("the key %s.bind needs a host:port, not %q", door, port.Bind)
	}
	return nil
}

// Certificates says whose client certificates are logins, and for which users.
type Certificates struct {
	CA string `toml:"ca"`
	// UserFrom is the part of a certificate that names its user. The default is CommonName.
	UserFrom NamePart `toml:"user_from,omitempty"`
	// Pattern, if it is set, must match all of that. Its one group, if it has any, is then the name.
	Pattern string `toml:"pattern,omitempty"`
}

// NamePart is a part of a certificate.
type NamePart string

// The parts. A subject is written as in RFC 2253.
const (
	CommonName NamePart = "common_name"
	Subject    NamePart = "subject"
	URI        NamePart = "uri"
)

// Rule is the Pattern, with one group.
func (c *Certificates) Rule() (*regexp.Regexp, error) {
	if c.Pattern == "" {
		return regexp.Compile(`^(.+)$`)
	}
	alone, err := regexp.Compile(c.Pattern)
	switch {
	case err != nil:
		return nil, fmt.Errorf("security.certificates.pattern: %w", err)
	case alone.NumSubexp() > 1:
		return nil, errors.New("security.certificates.pattern has at most one group, for the user's name: write any other as (?:...)")
	case alone.NumSubexp() == 0:
		return regexp.Compile(`^(` + c.Pattern + `)$`)
	}
	return regexp.Compile(`^(?:` + c.Pattern + `)$`)
}

func (c *Certificates) check() error {
	switch {
	case c == nil:
		return nil
	case c.CA == "":
		return errors.New("[security.certificates] needs ca, the authority of the clients' certificates")
	case !slices.Contains([]NamePart{"", CommonName, Subject, URI}, c.UserFrom):
		return fmt.Errorf("security.certificates.user_from is %q, %q or %q, not %q", CommonName, Subject, URI, c.UserFrom)
	}
	_, err := c.Rule()
	return err
}
