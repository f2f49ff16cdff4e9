package main

import (
	"cmp"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"tideline/internal/core/wire"
	"tideline/internal/server/config"
	"tideline/internal/server/security"
)

// A replica's ports lie as they do under the dev command.
const defaultPort, peerOffset, kafkaOffset, httpOffset = 7100, 20, 40, 60

const defaultDataDir, defaultAnchorDir = "/var/lib/tideline", "/var/lib/tideline-anchor"

// setup is the directory in which an operator keeps a cluster's authority, users and configurations.
type setup struct {
	dir, dataDir, anchorDir string
	oneDevice               bool
	balancer                balancer
	zones                   map[wire.NodeID]string
}

// addFlags takes the words in which the help describes the two defaults.
func (s *setup) addFlags(command *cobra.Command, dataDefault, anchorDefault string) {
	command.Flags().StringVar(&s.dir, "dir", "tideline-setup", "where the cluster's files are kept")
	command.Flags().StringVar(&s.dataDir, "data-dir", "", "where the hosts keep data, each in node-N (default: "+dataDefault+")")
	command.Flags().StringVar(&s.anchorDir, "anchor-dir", "", "where the hosts keep anchors, on another device than the data "+
		"(default: "+anchorDefault+", or with --data-dir, each replica chooses)")
	// Lets a host with one disk serve. Off, since a snapshot would roll back the anchor with the data. Use it for trials.
	// See journal/bugs/recovery/C9-an-anchor-on-the-datas-device.md.
	command.Flags().BoolVar(&s.oneDevice, "one-device", false, "let the data and the anchor share a device, on hosts that have only one")
}

// placeLike fills in the directories from those of another replica, if that has its files as init names them.
func (s *setup) placeLike(other config.Config) {
	if s.dataDir != "" {
		return
	}
	s.dataDir = defaultDataDir
	if filepath.Base(other.DataDir) == nodeName(other.ID) {
		s.dataDir = filepath.Dir(other.DataDir)
	}
	if s.anchorDir == "" && filepath.Base(other.AnchorFile) == nodeName(other.ID)+".anchor" {
		s.anchorDir = filepath.Dir(other.AnchorFile)
	}
}

// anchorFile is empty if the replica is to choose.
func (s *setup) anchorFile(id wire.NodeID) string {
	directory := s.anchorDir
	if directory == "" && s.dataDir == defaultDataDir {
		directory = defaultAnchorDir
	}
	if directory == "" || id.IsRelay() {
		return ""
	}
	return filepath.Join(directory, nodeName(id)+".anchor")
}

// explainAnchors cannot see the hosts' devices. The commands that run there can.
func (s *setup) explainAnchors() string {
	if file := s.anchorFile(1); file != "" {
		return fmt.Sprintf("Each replica keeps its anchor, by which it notices a rolled-back disk, in %s. The replica's\n"+
			"user must be able to write there. 'found' and 'status' say if it shares a device with the data.", filepath.Dir(file))
	}
	return "Each replica's anchor, by which it notices a rolled-back disk, goes to another device than its data if it finds one.\n" +
		"Otherwise it shares a device with the data, and 'found' and 'status' say so.\n" + sharedAnchorAdvice
}

func newInitCommand() *cobra.Command {
	s := setup{zones: map[wire.NodeID]string{}}
	var relays []string
	var front string
	command := &cobra.Command{
		Use:   "init HOST[:PORT][@ZONE]... [--relays HOST,...] [--balancer HOST[:PORT]] [--dir D]",
		Short: "Write the configurations, certificates and first user of a new cluster",
		Long: `Write the configurations, certificates and first user of a new cluster, and say what to do with them.
It touches no host. Five hosts survive the loss of two.

Give each host by the name or address at which clients and the other replicas will reach it. Native clients use PORT,
which is 7100 unless given, replicas PORT+20, Kafka clients PORT+40 and HTTP clients PORT+60.
If the hosts are in several zones, name each one's after an @.`,
		Example: `  tideline init 10.0.0.1 10.0.0.2 10.0.0.3 10.0.0.4 10.0.0.5
  tideline init localhost:7100 localhost:7101 localhost:7102 --dir trial --data-dir .`,
		Args: cobra.RangeArgs(1, wire.MaxMembers),
		RunE: func(command *cobra.Command, hosts []string) (err error) {
			if s.balancer, err = parseBalancer(front); err != nil {
				return err
			}
			return s.init(hosts, relays, command.OutOrStdout())
		},
	}
	// None by default: see add-host's --relay for what they gain and when to have them, and journal/decisions/reads/relays.md.
	command.Flags().StringSliceVar(&relays, "relays", nil, "hosts for relays: copies that serve readers and have no vote")
	// Default Kafka clients then leave a silent host in about 2 s, and not 20 to 60. Off, since it needs a host that init cannot know.
	// Use it for Kafka's clients whose timeouts you cannot set. See journal/bugs/kafka/H8b-default-clients.md.
	command.Flags().StringVar(&front, "balancer", "", "where Kafka's clients reach the replicas, from port 9092 on; its haproxy.cfg is written too")
	s.addFlags(command, defaultDataDir, defaultAnchorDir)
	return command
}

func newAddHostCommand() *cobra.Command {
	s := setup{zones: map[wire.NodeID]string{}}
	var relay, gateway, edge bool
	command := &cobra.Command{
		Use:     "add-host HOST[:PORT][@ZONE] [--relay | --edge] [--dir D]",
		Short:   "Write the configuration and certificate of one more replica or relay, where init wrote the others",
		Example: "  tideline add-host 10.0.0.6\n  tideline add-host 10.0.1.1 --relay",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, hosts []string) error {
			first := wire.NodeID(1)
			switch {
			case edge:
				first = wire.FirstEdge
			case gateway:
				first = wire.FirstGateway
			case relay:
				first = wire.FirstRelay
			}
			return s.addHost(hosts[0], first, command.OutOrStdout())
		},
	}
	// A relay adds capacity for reads, and no work for a commit. Off, since it adds no safety. Use it when readers fill the
	// followers' links. The flag has no figure of its own. See journal/decisions/reads/relays.md.
	command.Flags().BoolVar(&relay, "relay", false, "make it a relay, which serves readers and has no vote")
	// An edge takes writes, and serves readers with only their streams, so it needs no disk and less of a link. Off, since it keeps no
	// copy. Use it when writes fill the relays' links, or for more readers than a few dozen relays can serve. See journal/decisions/reads/edges.md.
	command.Flags().BoolVar(&edge, "edge", false, "make it an edge, which takes writes and serves readers, and keeps no log")
	// A gateway is an edge that serves no readers. The flag is for scripts that have it. See journal/decisions/reads/teams.md.
	command.Flags().BoolVar(&gateway, "gateway", false, "make it an edge that serves no readers")
	command.Flags().Lookup("gateway").Hidden = true
	command.MarkFlagsMutuallyExclusive("relay", "gateway", "edge")
	s.addFlags(command, "as the newest replica does", "as the newest replica does")
	return command
}

func newCertifyCommand() *cobra.Command {
	var dir string
	command := withConfig(&cobra.Command{
		Use:   "certify --config FILE [--authority DIR]",
		Short: "Give a replica a new key and certificate",
		Long: "Write a new key and certificate where the configuration's [security] says that they are, for its cluster,\n" +
			"ID and hosts. Copy them to the replica, which takes them in within seconds and needs no restart.",
		Example: "  tideline certify --config tideline-setup/node-2.toml",
	}, func(command *cobra.Command, settings config.Config) error {
		if settings.Security == nil {
			return usageErrorf("that configuration has no [security]: see docs/security.md")
		}
		if err := security.Certify(cmp.Or(dir, filepath.Dir(settings.Security.CA)), settings); err != nil {
			return err
		}
		_, err := fmt.Fprintf(command.OutOrStdout(), "Copy %s and %s to replica %d.\n",
			settings.Security.Cert, settings.Security.Key, settings.ID)
		return err
	})
	command.Flags().StringVar(&dir, "authority", "", "the directory with ca.crt and ca.key (default: that of security.ca)")
	return command
}

// memberOn also notes the host's zone.
func (s *setup) memberOn(host string, id wire.NodeID) (config.Member, error) {
	host, s.zones[id], _ = strings.Cut(host, "@")
	host, port, err := splitHost(host, defaultPort)
	if err != nil {
		return config.Member{}, err
	}
	at := func(offset int) string { return net.JoinHostPort(host, strconv.Itoa(port+offset)) }
	member := config.Member{ID: id, Addr: at(0), Peer: at(peerOffset), HTTP: at(httpOffset)}
	if !id.IsRelay() { // Kafka's clients log in wherever they are sent, so only the operator may send them to a relay.
		if member.Kafka = at(kafkaOffset); s.balancer.host != "" {
			member.Kafka = s.balancer.frontOf(id)
		}
	}
	return member, nil
}

func nodeName(id wire.NodeID) string { return fmt.Sprintf("node-%d", id) }

// settle gives one replica the cluster's common settings.
func (s *setup) settle(common config.Config, member config.Member) config.Config {
	common.Member, common.DataDir = member, filepath.Join(s.dataDir, nodeName(member.ID))
	common.AnchorFile, common.Zone = s.anchorFile(member.ID), s.zones[member.ID]
	if s.balancer.host != "" {
		common.Bind = hostOf(member.Addr)
	}
	common.OneDevice = s.oneDevice // It describes one host, so a new one does not inherit it.
	common.AnchorApart = common.AnchorApart && !s.oneDevice && common.AnchorFile != ""
	return common
}

func (s *setup) init(hosts, relayHosts []string, out io.Writer) error {
	s.dataDir = cmp.Or(s.dataDir, defaultDataDir)
	var everyone []config.Member
	for i, host := range slices.Concat(hosts, relayHosts) {
		id := wire.NodeID(i + 1)
		if i >= len(hosts) {
			id = wire.FirstRelay + wire.NodeID(i-len(hosts))
		}
		member, err := s.memberOn(host, id)
		if err != nil {
			return err
		}
		everyone = append(everyone, member)
	}
	common := config.Default()
	common.Prewarm = true
	common.AnchorApart = filepath.Dir(s.anchorFile(1)) == defaultAnchorDir
	common.Cluster, common.Members = config.NewClusterID(), everyone[:len(hosts)]
	// A mistake in the hosts must be found before there is an authority, which would stand in the way of a second try.
	for _, member := range everyone {
		trial := s.settle(common, member)
		trial.Insecure = true
		if err := trial.Check(); err != nil {
			return exitError{exitUsage, err}
		}
	}
	if files, _ := os.ReadDir(s.dir); len(files) > 0 {
		return usageErrorf("%s is not empty: choose another --dir, or see 'tideline add-host'", s.dir)
	}
	if err := security.Establish(s.dir); err != nil {
		return err
	}
	for _, member := range everyone {
		if err := security.Enrol(s.dir, nodeName(member.ID), s.settle(common, member)); err != nil {
			return err
		}
	}
	if err := s.writeBalancer(common.Members, out); err != nil {
		return err
	}
	var zones []string
	for _, voter := range common.Members {
		zones = append(zones, s.zones[voter.ID])
	}
	if warning := placementWarning(zones); warning != "" {
		fmt.Fprintf(out, "%s\n\n", warning)
	}
	return s.explainInit(common, everyone, out)
}

func (s *setup) explainInit(common config.Config, everyone []config.Member, out io.Writer) error {
	placing, home := s.placement(everyone...)
	dir, err := filepath.Abs(s.dir)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(out, `Wrote cluster %v to %[2]s. Keep that directory private: its ca.key can make a replica,
and its admin.password has every right. Neither belongs on the hosts.

1. %[3]s

2. On each host, with its own number for N, run the first of these once, and the second from then on:
     tideline found --config %[5]s/node-N.toml
     tideline serve --config %[5]s/node-N.toml
   A relay, whose number is over 1000, needs only the second.
   For systemd, the unit tideline@.service has these steps. docs/install.md has those for containers.

3. Look at the cluster from here:
     export TIDELINE_CA=%[2]s/ca.crt TIDELINE_USER=admin TIDELINE_PASSWORD_FILE=%[2]s/admin.password
     tideline status --addr %[4]s
   'tideline context add' saves those four under a name.

4. Give each service a user of its own:
     tideline user add billing --addr %[4]s --append invoices. --read orders. > billing.password

%[6]s
`, common.Cluster, dir, placing, common.Members[0].Addr, home, s.explainAnchors())
	return err
}

// placement says how the members' files get to their hosts, and in which directory they then are.
func (s *setup) placement(members ...config.Member) (advice, home string) {
	advice, home = "Copy each host's files to a directory that the replica's user can read:", "/etc/tideline"
	remote := false
	for _, member := range members {
		host := member.Addr[:strings.LastIndexByte(member.Addr, ':')]
		remote = remote || !config.IsLoopback(strings.Trim(host, "[]"))
		advice += fmt.Sprintf("\n     scp %s/{%s.*,ca.crt,users.toml} %s:%s/", s.dir, nodeName(member.ID), host, home)
	}
	if !remote {
		return "Leave the files where they are, since the host is this machine.", s.dir
	}
	return advice, home
}

// addHost takes the next ID of the same kind as the first, and the other settings from the newest replica.
func (s *setup) addHost(host string, first wire.NodeID, out io.Writer) error {
	paths, _ := filepath.Glob(filepath.Join(s.dir, "node-*.toml"))
	var known []config.Config
	id := first
	for _, path := range paths {
		settings, err := config.LoadAsWritten(path)
		if err != nil {
			return err
		}
		if settings.ID.IsRelay() == first.IsRelay() && settings.ID.IsGateway() == first.IsGateway() && settings.ID.IsEdge() == first.IsEdge() {
			id = max(id, settings.ID+1)
		}
		if !settings.ID.IsRelay() {
			known = append(known, settings)
		}
	}
	if len(known) == 0 {
		return usageErrorf("%s has no replica's configuration: give the --dir that 'tideline init' wrote", s.dir)
	}
	for slices.Contains(paths, filepath.Join(s.dir, nodeName(id)+".toml")) {
		id++ // A standby that has become a voter keeps the files of its old number.
	}
	slices.SortFunc(known, func(a, b config.Config) int { return cmp.Compare(b.ID, a.ID) })
	common := known[0]
	common.AnchorApart = slices.ContainsFunc(known, func(other config.Config) bool { return other.AnchorApart })
	s.placeLike(common)
	s.balancer = balancerOf(common)
	member, err := s.memberOn(host, id)
	if err != nil {
		return err
	}
	common.Members = nil
	taken := map[string]bool{member.Addr: true} // A replacement may have the address of the replica that it replaces.
	for _, other := range known {
		if !taken[other.Addr] && len(common.Members) < wire.MaxMembers {
			taken[other.Addr], common.Members = true, append(common.Members, other.Member)
		}
	}
	if err := security.Enrol(s.dir, nodeName(member.ID), s.settle(common, member)); err != nil {
		return err
	}
	if !id.IsRelay() {
		if err := s.writeBalancer(append(common.Members, member), out); err != nil {
			return err
		}
	}
	return s.explainHost(member, out)
}

func (s *setup) writeBalancer(members []config.Member, out io.Writer) error {
	if s.balancer.host == "" {
		return nil
	}
	fmt.Fprintf(out, "Kafka's clients reach the replicas at %s. Run HAProxy there with %s.\n\n", s.balancer.host, filepath.Join(s.dir, balancerFile))
	return s.balancer.write(s.dir, members)
}

func (s *setup) explainHost(member config.Member, out io.Writer) error {
	placing, home := s.placement(member)
	kind, last := "replica", fmt.Sprintf(`As an admin, add it, or put it in the place of another with 'member replace ID':
     tideline member add --config %s/%s.toml
   Without a context or TIDELINE_ADDR, give that the --addr of some running replicas.`, s.dir, nodeName(member.ID))
	if member.ID.IsRelay() {
		kind, last = "relay", "That is all. It finds a source, and readers find it."
	}
	if member.ID.IsGateway() {
		kind, last = "gateway", "That is all. It finds the leader, and writers find it."
	}
	if member.ID.IsEdge() {
		kind, last = "edge", "That is all. It finds a source, and readers and writers find it."
	}
	if member.ID.IsRelay() {
		last += "\n   It sees their passwords, so Go clients need TrustRelays. Kafka's go only to a relay whose config you give a kafka address."
	}
	_, err := fmt.Fprintf(out, `Wrote the files of %s %d.

1. %s

2. Start it there, without 'tideline found':
     tideline serve --config %s/%s.toml

3. %s
`, kind, member.ID, placing, home, nodeName(member.ID), last)
	return err
}
