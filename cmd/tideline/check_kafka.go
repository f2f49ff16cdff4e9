package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"tideline/internal/core/wire"
	"tideline/internal/tools/kafkacheck"
)

// kafkaLogin is how to reach a cluster that is not Tideline's. None of it comes from a context, whose secrets are for another.
type kafkaLogin struct {
	bootstrap                      []string
	usesTLS                        bool
	ca, cert, key, user, mechanism string
}

func newCheckKafkaCommand() *cobra.Command {
	var (
		login    kafkaLogin
		replicas int
		timeout  time.Duration
		asJSON   bool
	)
	command := &cobra.Command{
		Use:   "check-kafka --bootstrap ADDRESS",
		Short: "List what Tideline would refuse or do differently, of a Kafka cluster's topics, settings and ACLs",
		Long: "Read a Kafka cluster's topics, settings, ACLs, quotas and groups, and list what Tideline would refuse or do differently.\n" +
			"It changes nothing, and reads no records. Kafka hides the topics and groups that the user may not describe, so log in as an administrator.\n\n" +
			"The exit code is 3 if anything would be refused, and otherwise 4 if some part could not be read.",
		Example: "  tideline check-kafka --bootstrap kafka-1:9092\n" +
			"  KAFKA_PASSWORD=... tideline check-kafka --bootstrap kafka-1:9093 --ca kafka-ca.pem --user admin --json",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if replicas < 1 || replicas > wire.MaxMembers {
				return exitError{exitUsage, fmt.Errorf("--replicas is from 1 to %d", wire.MaxMembers)}
			}
			kafka, err := login.open()
			if err != nil {
				return exitError{exitUsage, err}
			}
			defer kafka.Close()
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			survey, err := kafkacheck.Read(ctx, kafka)
			if err != nil {
				return fmt.Errorf("cannot list the topics of %s: %w", strings.Join(login.bootstrap, ","), err)
			}
			return reportFindings(command.OutOrStdout(), survey, kafkacheck.Judge(survey, replicas), asJSON)
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&login.bootstrap, "bootstrap", nil, "some of Kafka's brokers, as host:port,host:port")
	flags.BoolVar(&login.usesTLS, "tls", false, "use TLS, and trust this machine's authorities")
	flags.StringVar(&login.ca, "ca", "", "use TLS, and trust the authorities in this PEM file")
	flags.StringVar(&login.cert, "cert", "", "use TLS, and show the certificate in this PEM file")
	flags.StringVar(&login.key, "key", "", "the PEM file with that certificate's key (default: the same file)")
	flags.StringVar(&login.user, "user", "", "log in by SASL as this user, with the password in KAFKA_PASSWORD")
	flags.StringVar(&login.mechanism, "mechanism", "SCRAM-SHA-512", "that, SCRAM-SHA-256 or PLAIN")
	flags.IntVar(&replicas, "replicas", 5, "how many replicas the Tideline cluster will have")
	flags.DurationVar(&timeout, "timeout", time.Minute, "how long to try")
	flags.BoolVar(&asJSON, "json", false, "print the findings as JSON, each with all that it is true of")
	return command
}

func (l *kafkaLogin) open() (*kgo.Client, error) {
	if len(l.bootstrap) == 0 {
		return nil, errors.New("--bootstrap is required")
	}
	options := []kgo.Opt{kgo.SeedBrokers(l.bootstrap...), kgo.ClientID("tideline-check-kafka")}
	if l.usesTLS || l.ca != "" || l.cert != "" {
		config, err := l.tlsConfig()
		if err != nil {
			return nil, err
		}
		options = append(options, kgo.DialTLSConfig(config))
	}
	if l.user != "" {
		password := os.Getenv("KAFKA_PASSWORD")
		mechanism := map[string]sasl.Mechanism{
			"PLAIN":         plain.Auth{User: l.user, Pass: password}.AsMechanism(),
			"SCRAM-SHA-256": scram.Auth{User: l.user, Pass: password}.AsSha256Mechanism(),
			"SCRAM-SHA-512": scram.Auth{User: l.user, Pass: password}.AsSha512Mechanism(),
		}[strings.ToUpper(l.mechanism)]
		if mechanism == nil || password == "" {
			return nil, errors.New("--user needs a password in KAFKA_PASSWORD, and a --mechanism of SCRAM-SHA-512, SCRAM-SHA-256 or PLAIN")
		}
		options = append(options, kgo.SASL(mechanism))
	}
	return kgo.NewClient(options...)
}

func (l *kafkaLogin) tlsConfig() (*tls.Config, error) {
	config := new(tls.Config)
	if l.ca != "" {
		authorities, err := os.ReadFile(l.ca)
		if err != nil {
			return nil, err
		}
		if config.RootCAs = x509.NewCertPool(); !config.RootCAs.AppendCertsFromPEM(authorities) {
			return nil, fmt.Errorf("%s has no certificate in PEM", l.ca)
		}
	}
	if l.cert != "" {
		own, err := tls.LoadX509KeyPair(l.cert, cmp.Or(l.key, l.cert))
		if err != nil {
			return nil, err
		}
		config.Certificates = []tls.Certificate{own}
	}
	return config, nil
}

func reportFindings(out io.Writer, survey *kafkacheck.Survey, findings []kafkacheck.Finding, asJSON bool) error {
	const mostSubjects = 10
	var text strings.Builder
	counts := map[kafkacheck.Verdict]int{}
	for _, finding := range findings {
		counts[finding.Verdict]++
		subjects := strings.Join(finding.Subjects[:min(len(finding.Subjects), mostSubjects)], ", ")
		if more := len(finding.Subjects) - mostSubjects; more > 0 {
			subjects += fmt.Sprintf(", and %d more, which --json lists", more)
		}
		fmt.Fprintf(&text, "%-8s %s\n         %s\n", finding.Verdict, finding.Detail, subjects)
	}
	fmt.Fprintf(&text, "Of %d topics, %d ACLs, %d quotas and %d groups: %d refused, %d unread, %d different. docs/kafka.md has what differs for every cluster.\n",
		len(survey.Topics), len(survey.ACLs), len(survey.Quotas), len(survey.Groups), counts[kafkacheck.Refused], counts[kafkacheck.Unread], counts[kafkacheck.Differs])
	var err error
	if asJSON {
		err = json.NewEncoder(out).Encode(findings)
	} else {
		_, err = io.WriteString(out, text.String())
	}
	switch {
	case err != nil:
		return err
	case counts[kafkacheck.Refused] > 0:
		return exitError{exitRefused, errors.New("Tideline would refuse some of this")}
	case counts[kafkacheck.Unread] > 0:
		return exitError{exitUnknown, errors.New("some of the cluster could not be read")}
	}
	return nil
}
