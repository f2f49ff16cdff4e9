# `make test` is the whole check, and its parts can be run alone. It installs the programs that it needs besides Go, or
# says what to install. `go test ./...` needs only Go.
#
# Make runs the parts one after another, even under -j. Only side-by-side knows which may share the machine.
.NOTPARALLEL:

.PHONY: build test quick tools client-tools browser-tools deploy-tools lint unit race sweep clients ecosystem browser deploy dist installs
.PHONY: mutants mutant-replay mutant-seeds fuzz fuzzers cost forget-known-bugs promises side-by-side compile

CORES := $(shell nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)

# The fixed seeds. They are few on a small machine: a hundred for each core.
SEEDS ?= 1..$(shell echo $$((100 * $(CORES))))

# Each commit also tries 64 seeds of its own. Outside a repository they are derived from the source instead.
REVISION = git rev-parse HEAD 2>/dev/null || find client cmd internal -name '*.go' | LC_ALL=C sort | xargs cat
NEW_SEEDS ?= $(shell ($(REVISION)) | cksum | { read -r sum _; echo $$((sum * 64 + 1))..$$((sum * 64 + 64)); })

build:
	CGO_ENABLED=0 go build -trimpath -o bin/tideline ./cmd/tideline

# The tests of open bugs are expected to fail, and what they saw is printed last. See internal/check/knownbug.
test: export KNOWN_BUGS_SEEN := $(CURDIR)/bin/known-bugs.txt
test: forget-known-bugs tools side-by-side
	@sort -u "$$KNOWN_BUGS_SEEN"

# A few minutes, before each push: the rules, the short tests, 200 seeds, and one real cluster that loses its leader.
quick: build lint
	@go test -short $(PURE)
	bin/tideline sim --seeds 1..200
	go test -run '^TestLeaderFailsUnderLoad$$' ./test

forget-known-bugs:
	@mkdir -p bin && : >bin/known-bugs.txt

# These come first, so that a missing program is found in seconds.
tools: client-tools browser-tools deploy-tools

client-tools:
	@test/need 'javac -version' default-jdk-headless 'mvn -version' maven 'python3 -m pip --version' python3-pip \
		'npm --version' npm 'kcat -V' kcat 'curl --version' curl 'bash --version' bash \
		'haproxy -v || /usr/sbin/haproxy -v' haproxy
	test/kafka/clients/install

browser-tools:
	@test/need 'command -v chromium || command -v chromium-browser || command -v google-chrome || \
		test -d "/Applications/Google Chrome.app"' chromium

deploy-tools:
	@test/need 'systemd-analyze --version' systemd 'umoci --version' umoci 'git --version' git \
		'docker compose version || docker-compose version' docker-compose

lint:
	@unformatted=$$(gofmt -l client cmd compare examples internal test); \
	if [ -n "$$unformatted" ]; then echo "run gofmt -w on:" $$unformatted; exit 1; fi
	go vet -tags browser,clients ./...
	GOOS=darwin go vet ./...
	go vet -C test/promises ./...
	go tool staticcheck ./...
	staticcheck=$$(go tool -n staticcheck) && cd test/promises && "$$staticcheck" ./...

# Every package is in exactly one of four groups, by how much of the machine it can share:
#   virtual  The tests in virtual time, which a busy machine cannot change. test/cost counts work, and times nothing.
#   small    Real replicas, in few clusters at a time.
#   real     The other packages that start real replicas. Each runs a test on each core.
#   timed    The rest. They are short, and some wait on real sockets, disks and clocks.
PACKAGES = go list -f '{{.ImportPath}} {{.TestImports}} {{.XTestImports}}' ./...
PURE = $(shell $(PACKAGES) | grep -v ' .*/localtest' | cut -d ' ' -f 1)
REAL = $(shell $(PACKAGES) | grep ' .*/localtest' | cut -d ' ' -f 1)
IN_VIRTUAL_TIME = $(addprefix tideline/internal/,core/% sim sim/% tools/perf tools/perf/%) tideline/test/cost

packages-virtual = $(filter $(IN_VIRTUAL_TIME),$(PURE))
packages-timed = $(filter-out $(IN_VIRTUAL_TIME),$(PURE))
packages-small = $(addprefix tideline/,internal/tools/bench test/releases test/streams)
packages-real = $(filter-out $(packages-small),$(REAL))
flags-small = -p 1
flags-real = -p 1
# Those in virtual time get only the cycles that the others leave, so the clock says little of whether one is stuck.
timeout = $(if $(filter virtual,$*),80m,30m)

UNIT = unit-timed unit-virtual unit-small unit-real
RACE = race-timed race-virtual race-small race-real
.PHONY: $(UNIT) $(RACE)

# This includes the tests on real processes in test/, and the repository's own rules in internal/check/lint.
unit: $(UNIT)
$(UNIT): unit-%:
	go test -timeout $(timeout) $(flags-$*) $(packages-$*)

# Of the packages in virtual time only these start a goroutine. The race detector would just make the rest ten times as slow.
WITH_GOROUTINES = $(addprefix tideline/,internal/core/state internal/sim/shrink internal/sim/sweep test/cost)
ONE_GOROUTINE = $(filter-out $(WITH_GOROUTINES),$(packages-virtual))

# The tests on real processes then run replicas that have the race detector too. By default it maps its records afresh
# for each large buffer, and the page faults that follow took a third of a VM's working time. It also sleeps for a second
# at each exit, and the tests run hundreds of commands.
race: $(RACE)
$(RACE) race-promises: export GORACE += clear_shadow_mmap_threshold=134217728 atexit_sleep_ms=0
$(RACE): race-%:
ifeq ($(shell go env CGO_ENABLED),1)
	go test -race -short -timeout $(timeout) $(flags-$*) $(filter-out $(ONE_GOROUTINE),$(packages-$*))
else
	@echo "NOT RUN: the race detector needs a C compiler"
endif

# The tests in real time leave most cycles unused, and those in virtual time take them.
# The seeds are passed on, since a job that sees fewer cores would choose fewer.
side-by-side: build compile
	@test/side-by-side 'unit-small unit-promises race-small race-promises' 'unit-timed race-timed unit-real race-real clients installs browser' \
		'lint deploy' unit-virtual race-virtual 'sweep SEEDS=$(SEEDS)' mutant-replay

# This only fills Go's cache. Otherwise several jobs would compile the same packages, and -p 1 would do so one at a time.
compile:
	go test -c -o /dev/null $(REAL)
ifeq ($(shell go env CGO_ENABLED),1)
	go test -c -o /dev/null -race $(REAL)
endif

# The longest is last, since the end of each leaves cores idle unless other jobs are still running.
sweep: build
	bin/tideline sim --seeds $(NEW_SEEDS)
	bin/tideline sim --seeds $(NEW_SEEDS) --kafka
	bin/tideline sim --seeds 1..200 --mistakes
	bin/tideline sim --seeds $(SEEDS)
	bin/tideline sim --seeds $(SEEDS) --kafka

# The part of the black-box check that needs no root. It is a module of its own, which ./... leaves out.
.PHONY: unit-promises race-promises
unit: unit-promises
unit-promises:
	go test -C test/promises ./...
race: race-promises
race-promises:
ifeq ($(shell go env CGO_ENABLED),1)
	go test -C test/promises -race -short ./...
endif

# The black-box check of test/promises/promises.md, on real processes. It needs root, and is no part of `make test`.
ROUNDS ?= doctored all
promises: build
	test/promises/run $(ROUNDS)

# The slow tests of known outages and of a hostile user. They need root, four idle cores, 5 GB and 20,000 open files, and are no
# part of `make test`.
.PHONY: outages attack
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

# Kafka clients in Java, Python, Node and C, Kafka's own tools, franz-go's own tests, and the README's commands.
clients: client-tools
	go test -tags clients -count 1 -timeout 15m -run '^TestClient' ./test/kafka
	go test -tags clients -count 1 -run '^TestClientsOfOtherLanguages' ./test/security
	go test -tags clients -count 1 -run '^TestReadme' ./test

# Debezium on PostgreSQL, the guide to moving from Kafka, and the same jobs on Apache Kafka. They take minutes, so `test` leaves them out.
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

# The live page and the simulator's page, in Chrome or Chromium.
browser: browser-tools
	go test -tags browser -count 1 -run '^TestLivePage' ./test
	go test -tags browser -count 1 -run InBrowser ./internal/sim/diagram

# The systemd unit, the alert rules, the compose file and the chart, each with its own tool.
deploy: deploy-tools build
	deploy/check

# Archives, Debian packages and OCI images, in dist/. TARGETS may name fewer, as in TARGETS=linux/arm64.
dist: deploy-tools
	deploy/dist $(TARGETS)

# Installs the program from the package, the image and a git URL, and runs the README's tour with each.
installs: deploy-tools client-tools
	deploy/check-installs
