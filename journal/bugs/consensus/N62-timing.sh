#!/bin/bash
# Times the three commit rules in turn. Run it in a copy of 59dc9c7f that has this file and the patch in journal/.
#   N62-timing.sh build
#   N62-timing.sh DIR RATE SECONDS    harrowgate.toml at that rate, with all five up and with one follower down
set -e
if [ "$1" = build ]; then
	build() { CGO_ENABLED=0 go build -trimpath -o "bin/$1/tideline" ./cmd/tideline; }
	build before
	patch -sp1 <journal/bugs/consensus/N62-all-written-or-most-sealed.patch
	build either
	patch -Rsp1 <journal/bugs/consensus/N62-all-written-or-most-sealed.patch
	sed -i.old '/AcknowledgesUnsealed:/d' internal/core/replica/open.go
	build sealed
	mv internal/core/replica/open.go{.old,}
	exit
fi
sed "s/^seconds = .*/seconds = $3/; s/^warmup_seconds = .*/warmup_seconds = 2/; s/^rate = .*/rate = $2/; /^retain_mb/d" workloads/harrowgate.toml >bin/up.toml
printf '[[faults]]\nat_s = 0\ndo = "kill"\ntarget = "follower"\n' | cat bin/up.toml - >bin/down.toml
for workload in up down; do
	for rule in before either sealed; do
		rm -f bin/run.json
		"bin/$rule/tideline" bench "bin/$workload.toml" --dir "$1" --json bin/run.json >bin/run.txt 2>&1 || tail -2 bin/run.txt
		python3 -c 'import json, sys
r = json.load(open("bin/run.json"))
print(*sys.argv[1:], "audit", r["audit_ok"], "%.0f/s p50 %.2f p99 %.1f delivery %.1f" % (r["entries_per_s"], r["append"]["p50_ms"], r["append_p99_ms"], r["delivery_p99_ms"]))' "$workload" "$rule" || true
	done
done
