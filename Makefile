# `make test` is the whole check, and its parts can be run alone. It installs the programs that it needs besides Go, or
# says what to install. `go test ./...` needs only Go.
#
# test/queue runs the parts, and decides which jobs share the machine. So make runs one target at a time, even under -j.
.NOTPARALLEL:

.PHONY: build test quick tools client-tools browser-tools deploy-tools lint unit race sweep clients ecosystem browser deploy dist installs
.PHONY: mutants mutant-replay mutant-seeds fuzz fuzzers cost forget-known-bugs promises soak turnover

# RUN takes only the jobs whose names match a regular expression. SEEDS and NEW_SEEDS, as in 1..500, replace the sweep's own.
QUEUE = go run ./test/queue $(if $(value RUN),-run '$(value RUN)') $(if $(SEEDS),-seeds $(SEEDS)) $(if $(NEW_SEEDS),-new-seeds $(NEW_SEEDS))

build:
	CGO_ENABLED=0 go build -trimpath -o bin/tideline ./cmd/tideline

# The tests of open bugs are expected to fail, and what they saw is printed last. See internal/check/knownbug.
test: export KNOWN_BUGS_SEEN := $(CURDIR)/bin/known-bugs.txt
test: forget-known-bugs build
	$(QUEUE)
	@sort -u "$$KNOWN_BUGS_SEEN"

# The packages that start no replicas.
PURE = $(shell go list -f '{{.ImportPath}} {{.TestImports}} {{.XTestImports}}' ./... | grep -v ' .*/localtest' | cut -d ' ' -f 1)

# A few minutes, before each push: the rules, the short tests, 200 seeds, and one real cluster that loses its leader.
quick: build lint
	@go test -short $(PURE)
	bin/tideline sim --seeds 1..200
	go test -run '^TestLeaderFailsUnderLoad$$' ./test

forget-known-bugs:
	@mkdir -p bin && : >bin/known-bugs.txt

# The queue makes these while it compiles the tests, and stops at once if a program is missing.
tools: client-tools browser-tools deploy-tools

client-tools:
	@test/need 'javac -version' default-jdk-headless 'mvn -version' maven 'python3 -m pip --version' python3-pip \
		'npm --version' npm 'kcat -V' kcat 'curl --version' curl 'bash --version' bash \
		'haproxy -v || /usr/sbin/haproxy -v' haproxy
	test/kafka/clients/install
	test/languages/install
	test/languages/generated/install

browser-tools:
	@test/need 'command -v chromium || command -v chromium-browser || command -v google-chrome || \
		test -d "/Applications/Google Chrome.app"' chromium

deploy-tools:
	@test/need 'systemd-analyze --version' systemd 'umoci --version' umoci 'git --version' git \
		'docker compose version || docker-compose version' docker-compose 'haproxy -v || /usr/sbin/haproxy -v' haproxy

lint:
	@unformatted=$$(gofmt -l client cmd compare examples internal test); \
	if [ -n "$$unformatted" ]; then echo "run gofmt -w on:" $$unformatted; exit 1; fi
	go vet -tags browser,clients ./...
	GOOS=darwin go vet ./...
	go vet -C test/promises ./...
	go tool staticcheck ./...
	staticcheck=$$(go tool -n staticcheck) && cd test/promises && "$$staticcheck" ./...

#   unit     Every test, those on real processes and the repository's own rules in internal/check/lint included.
#   race     The short ones again with the race detector, which the replicas then have too.
#   clients  Kafka clients in Java, Python, Node and C, Kafka's own tools, franz-go's own tests, our own clients in other languages,
#            and the README's commands.
#   browser  The live page and the simulator's page, in Chrome or Chromium.
#   sweep    The simulator's seeds, in all four modes.
unit race clients browser sweep: build
	$(QUEUE) $@

# Sweeps fresh seeds on idle cores until it is interrupted, and saves the plan of each that fails in failures/.
soak: build
	bin/tideline sim soak

# Half an hour of load while the archive turns over, with erasures and kills. It is no part of `make test`.
turnover: build
	go run ./test/turnover $(FLAGS)

# The largest sizes, on real processes: 2 TiB on five voters, 2^32 entries, and a follower that is 90 million behind. The first takes
# hours, and needs root or fusermount. They are no part of `make test`.
.PHONY: terabytes billions behind
terabytes billions behind: build
	go run ./test/large $(FLAGS) $@

# The black-box check of test/promises/promises.md, on real processes. It needs root, and is no part of `make test`.
ROUNDS ?= doctored all
promises: build
	test/promises/run $(ROUNDS)

# The model under overload on fresh seeds, and with bugs planted in the policy. 200 seeds take about two hours of processor time.
OVERLOAD_SEEDS ?= 200
overload:
	TIDELINE_OVERLOAD_SEEDS=1 TIDELINE_OVERLOAD_BUGS=1 go test -count 1 -run '^TestTheModelCatchesBugsInThePolicy$$' ./internal/tools/perf
	TIDELINE_OVERLOAD_SEEDS=$(OVERLOAD_SEEDS) TIDELINE_OVERLOAD_FIRST=$$(date +%s) go test -count 1 -timeout 3h \
		-run "^($$(sed -n 's/^func \(Test[A-Za-z]*\).*/\1/p' internal/tools/perf/overload_test.go | paste -sd '|' -))$$" ./internal/tools/perf

# The slow tests of known outages and of a hostile user. They need root, four idle cores, 5 GB and 20,000 open files, and are no
# part of `make test`.
.PHONY: outages attack overload
outages:
	TIDELINE_OUTAGES=1 go test -count 1 -v -run '^TestAReaderCatchesUpOnBusyDisks$$' ./internal/tools/perf
	TIDELINE_OUTAGES=1 go test -count 1 -v -run '^(TestAFaultSetsOffNoStormOfHandshakes|TestStarvedNodesHoldUpNoReader)$$' ./test
	TIDELINE_OUTAGES=1 go test -C test/promises -count 1 -v -timeout 30m .

attack:
	TIDELINE_ATTACK=1 go test -C test/promises -count 1 -v ./attack

# Plants bugs one at a time, and prints how soon the ordinary sweep catches each. BUGS may name some bugs or areas.
mutants:
	go run ./internal/sim/mutants $(BUGS)

# Tries each bug's recorded seed, and searches again if a change has made that stale.
mutant-replay:
	go run ./internal/sim/mutants -replay $(BUGS)

mutant-seeds:
	go run ./internal/sim/mutants -replay -record $(BUGS)

# Debezium on PostgreSQL, Spring, check-kafka, the guide to moving from Kafka, and the same jobs on Apache Kafka. They take minutes, so `test` leaves them out.
ecosystem: client-tools
	@test/need 'ls /usr/lib/postgresql/*/bin/initdb' postgresql
	test/kafka/ecosystem/install
	go test -tags clients -count 1 -timeout 20m -run '^TestEcosystem' ./test/kafka

# The archive against a real S3 server, which is killed under load. It needs micromamba, and is no part of `make test`.
.PHONY: s3
s3:
	test/seaweed/install
	go test -tags clients -count 1 -run '^TestSeaweed' ./test

# Runs each fuzz test for FUZZTIME. The script says how to share them out among machines that have no Go.
FUZZTIME ?= 10s
fuzz: fuzzers cost
	test/fuzz/run bin/fuzz $(FUZZTIME)

# Searches each door for requests that cost far more than their bytes, from a fresh seed. See test/cost.
cost:
	go build -cover -covermode=atomic -coverpkg=tideline/... -o bin/cost-search ./test/cost/search
	mkdir -p bin/cost-counters
	for door in native kafka http; do \
		GOCOVERDIR=bin/cost-counters bin/cost-search -door $$door -seed $$(date +%s) -mutations 600 -time $(FUZZTIME) || exit; \
	done

fuzzers:
	test/fuzz/run build bin/fuzz

# The systemd unit, the alert rules, the compose file and the chart, each with its own tool.
deploy: deploy-tools build
	deploy/check

# Archives, Debian packages and OCI images, in dist/. TARGETS may name fewer, as in TARGETS=linux/arm64.
dist: deploy-tools
	deploy/dist $(TARGETS)

# Installs the program from the package, the image and a git URL, and runs the README's tour with each.
installs: deploy-tools client-tools
	deploy/check-installs
