# Every target first installs what it lacks, and says so before it does.

# A Rust that setup has only just installed is not on the caller's PATH yet.
CARGO := . scripts/rust-path.sh && cargo
# Runs a command in a network of its own, from which nothing can leave.
SEALED := PATH="$$PATH:/usr/sbin:/sbin" unshare --map-root-user --net

.PHONY: build web crowd compare demo quick-test test soak fuzz bench

build:
	@scripts/setup.sh
	@$(CARGO) build --release --locked

# The browser player, in web/dist.
web:
	@scripts/setup.sh web
	@scripts/web.sh

# make demo [INPUT=match.mp4] [VIEWERS=30] [DURATION=seconds]
demo: web
	@scripts/setup.sh ffmpeg
	@$(CARGO) build --release --locked --package swarmcast
	@exec scripts/demo.sh

# The unit tests of the codec and the protocol. They need only Rust, and take under a minute from nothing.
quick-test:
	@scripts/setup.sh
	$(CARGO) test --quiet --locked --lib $(patsubst %,--package swarmcast-%,codec wire transport proto)

# make demo-hls [PORT=8080] [DURATION=seconds]: a swarm beside an ordinary HLS service.
.PHONY: demo-hls
demo-hls: web
	@scripts/setup.sh ffmpeg nginx
	@$(CARGO) build --release --locked --package swarmcast
	@exec scripts/demo-hls.sh

# Installs first, since two package managers cannot run at once. Then it builds side by side.
# The tests come last, and each stage has the machine to itself.
test:
	@scripts/setup.sh chromium engines faketime ffmpeg firefox kotlin linters namespaces nginx players prometheus \
		pebble recent-ffmpeg routers script-linters shaka-packager shaka-player strace web windows
	$(MAKE) --jobs --output-sync lint new-lint web-lint licences bindings test-programs
	+@scripts/stages.py '$(MAKE) --jobs --output-sync --keep-going simulated-test' \
		'$(MAKE) --assume-old=bindings live-test' '$(MAKE) timed-test' '$(MAKE) --assume-old=programs quick-cases' \
		'$(MAKE) --assume-old=browser-rig browser-test' '$(MAKE) --assume-old=browser-rig timed-browser-test'

# Every check that needs neither the internet nor a Mac, one after another. It needs root and an idle machine, for hours.
# It goes on after a failure, and names those that failed last.
.PHONY: test-all slow-test
ALL_CHECKS := test slow-test cases soak everyday paired audit promises saturday obs-test crowd match browser-lines fuzz \
	android-test docs 'dist dist-test' upgrade-test 'upgrade-test BASE=201cf345' 'upgrade-test BASE=545eb595' \
	'upgrade-test BASE=b1cd8a3c'
test-all:
	@for check in $(ALL_CHECKS); do $(MAKE) $$check || failed="$$failed, $$check"; done; \
	test -z "$$failed" || { echo "These failed$$(echo "$$failed" | sed s/,/:/)"; exit 1; }

# The core's tests that take minutes each.
slow-test:
	@scripts/setup.sh
	$(CARGO) test --locked --no-fail-fast --package swarmcast-proto --lib --test hostile -- --ignored

# Together these are `cargo test` and the Kotlin tests. Never run them side by side: `nice` does not keep a
# simulation off a live test's sibling hyperthread, and a shared host takes more from a guest that is wholly busy.
.PHONY: live-test timed-test simulated-test
TESTS := $(notdir $(basename $(wildcard crates/*/tests/*.rs)) $(patsubst %/main.rs,%,$(wildcard crates/*/tests/*/main.rs)))
SIMULATED := corpus hostile measuring simulated
# A live test is several processes in real time, so some cores are left for their bursts.
LIVE_JOBS ?= $(shell echo $$((($$(getconf _NPROCESSORS_ONLN) + 1) * 3 / 4)))
LIVE_TESTS := --workspace --locked --no-fail-fast --lib --bins $(addprefix --test=,$(filter-out $(SIMULATED),$(TESTS)))
# These modules of process tests hold real programs to a short time, or to a rate over one. So only a few run at once.
TIMED := backfill:: homes:: lines:: on_air:: reach:: screens:: takeovers::
TIMED_JOBS ?= $(shell echo $$((($$(getconf _NPROCESSORS_ONLN) + 3) / 4)))
timed-test:
	$(CARGO) test $(LIVE_TESTS) -- --test-threads=$(TIMED_JOBS) $(TIMED)

live-test: bindings
	$(CARGO) test $(LIVE_TESTS) -- --test-threads=$(LIVE_JOBS) $(TIMED:%=--skip %)
	$(CARGO) test --workspace --locked --doc
	$(MAKE) --assume-old=bindings kotlin-test

# With --jobs, the shorter suites take the cores that the longest leaves idle as it ends.
.PHONY: $(SIMULATED:%=suite-%)
simulated-test: $(SIMULATED:%=suite-%)
$(SIMULATED:%=suite-%): suite-%:
	. scripts/rust-path.sh && $(if $(filter simulated,$*),,nice -n 19) cargo test --workspace --locked --test=$*

# Clippy has a folder of its own, so that it does not queue for the other builds' lock.
.PHONY: lint new-lint web-lint test-programs
lint:
	@scripts/setup.sh linters namespaces windows
	$(CARGO) fmt --all --check
	scripts/spec.py --check
	scripts/links.py
	scripts/layers.py
	scripts/lists.py --check
	$(CARGO) clippy --workspace --all-targets --locked --target-dir target/lint -- -D warnings
	CHECK=1 scripts/cross.sh x86_64-pc-windows-gnu --target-dir target/lint --package swarmcast --package swarmcast-ffi

# Python and JavaScript, but for the files that scripts/lint/exempt.txt lists.
new-lint: web
	@scripts/setup.sh script-linters
	scripts/lint/check.py

web-lint: web
	cd web && npm run lint

test-programs:
	$(CARGO) test --workspace --locked --no-run

# The documents as a searchable site, in target/site. mdBook takes a minute to install, so `make test` leaves this out.
.PHONY: docs
docs:
	@scripts/setup.sh docs
	@scripts/docs.py

# Brings the specification's message tables and test vectors up to date with the code.
.PHONY: spec
spec:
	scripts/spec.py
	export UPDATE_VECTORS=1 && $(CARGO) test --quiet --locked --package swarmcast-wire --package swarmcast-transport --lib \
		-- as_its_vector as_their_vector

.PHONY: licences cargo-deny
licences: web cargo-deny
	scripts/licences.sh

cargo-deny:
	@scripts/setup.sh licences

# The Kotlin jar for this machine and the Swift source, in target/bindings.
.PHONY: bindings kotlin-test swift
bindings:
	@scripts/setup.sh kotlin
	scripts/bindings.sh

kotlin-test: bindings
	@scripts/setup.sh ffmpeg
	$(CARGO) test --workspace --locked --test processes -- --ignored kotlin::a_

# The Android library's classes and its example, in target/android. It fetches 600 MB, so `make test` leaves it out.
.PHONY: android android-test
android: bindings
	scripts/android.sh

# Real ExoPlayer plays, under Robolectric.
android-test: android browser-rig
	@scripts/setup.sh shaka-packager
	$(CARGO) test --workspace --locked --test processes -- --ignored android::
	$(SEALED) node --test web/test/exoplayer.js

# make compare-proxy [ROUNDS=3] [DURATION=180] [VIEWERS=16] [KILL=origin|swarm]: ExoPlayer alone, and through `watch --playlist`.
.PHONY: compare-proxy
compare-proxy: android browser-rig
	$(SEALED) node web/test/compare-proxy.js

# The Swift package, in target/swift. It needs a Mac.
swift:
	scripts/swift.sh

# make dist [PLATFORMS="linux-x86_64 ..."]: all that a release publishes, in dist/.
.PHONY: dist dist-test
dist: web
	@scripts/setup.sh android cross kotlin
	@. scripts/rust-path.sh && scripts/dist.py $(PLATFORMS)

# Plays from what `make dist` made: under Wine, under QEMU, on a bare Debian, and in Chromium. It needs root.
dist-test:
	@scripts/setup.sh chromium cross emulators ffmpeg kotlin namespaces pebble
	$(CARGO) test --workspace --locked --test processes -- --ignored packages::
	dpkg-deb --extract dist/swarmcast_*_$$(dpkg --print-architecture).deb target/stage/installed
	python3 -B audit/release/package.py target/stage/installed/usr/bin/swarmcast

# make upgrade-test [BASE=commit]: sets a broadcast up with 0.7 or an earlier release, by its own documents, and upgrades it by the changelog. It needs root.
.PHONY: upgrade-test
upgrade-test: web programs base-tree
	@scripts/setup.sh chromium ffmpeg namespaces nginx pebble
	$(MAKE) --directory $(BASE_TREE) build web
	python3 -B audit/release/upgrade.py target/$(PROFILE)/swarmcast $(BASE_TREE)

# These two need the internet, so `make test` leaves them to the workflows.
.PHONY: advisories minimum-rust
advisories:
	@scripts/setup.sh licences web
	$(CARGO) deny --locked check advisories
	cd web && npm audit

MINIMUM_RUST := $(shell sed -n 's/^rust-version = "\(.*\)"/\1/p' Cargo.toml)
minimum-rust:
	rustup toolchain install $(MINIMUM_RUST) --profile minimal
	$(CARGO) +$(MINIMUM_RUST) check --workspace --all-targets --locked

.PHONY: browser-rig browser-test timed-browser-test
browser-rig: web
	@scripts/setup.sh chromium ffmpeg recent-ffmpeg namespaces nginx
	@$(CARGO) build --locked --package swarmcast --package swarmcast-lab

# Each file of tests runs a few browsers, which take up to five cores.
BROWSER_JOBS ?= $(shell cores=$$(getconf _NPROCESSORS_ONLN); echo $$((cores < 15 ? 3 : cores / 5)))
TIMED_FILES := $(addprefix web/test/,$(shell grep '\.test\.js$$' web/test/timed.txt))
browser-test: browser-rig
	@scripts/setup.sh engines firefox pebble players prometheus routers shaka-packager shaka-player
	$(SEALED) node --test --test-concurrency=$(BROWSER_JOBS) $(filter-out $(TIMED_FILES),$(wildcard web/test/*.test.js))

TIMED_BROWSER_JOBS ?= $(shell cores=$$(getconf _NPROCESSORS_ONLN); echo $$((cores < 16 ? 2 : cores / 8)))
timed-browser-test: browser-rig
	@scripts/setup.sh engines firefox pebble players routers shaka-packager shaka-player
	node web/test/rig/encode-ahead.js
	$(SEALED) node --test --test-concurrency=$(TIMED_BROWSER_JOBS) $(TIMED_FILES)

# Real OBS stops and starts while tabs watch.
.PHONY: obs-test
obs-test: browser-rig
	@scripts/setup.sh obs
	$(SEALED) node web/test/obs.js

# 16 real browsers on lossy home links, and then a mixed swarm. It needs about 8 idle cores.
crowd: browser-rig
	$(SEALED) node web/test/crowd.js
	$(SEALED) node web/test/crowd.js 6

# One tab meets three hours' worth of peers, in about ten minutes.
.PHONY: match
match: browser-rig
	@scripts/setup.sh routers
	$(SEALED) node web/test/match.js

# A browser forwards beside TCP transfers on the kernel's queues, and on a line that slows.
.PHONY: browser-lines
browser-lines: browser-rig
	@scripts/setup.sh routers
	$(SEALED) node --test web/test/lines.js

# What real browsers' RTP links take to open and to run, in each pairing. The lab's link is fitted to it.
.PHONY: link-cost
link-cost: browser-rig
	@scripts/setup.sh firefox
	$(SEALED) node web/bench/link.js

# make starved-firefox [DURATION=120]: how often a starved Firefox goes back, by itself and at the player's seeks.
.PHONY: starved-firefox
starved-firefox: browser-rig
	@scripts/setup.sh firefox
	$(SEALED) node web/test/starved-firefox.js

# make first-picture [ROUND_TRIP_MS=100] [LOSS=0] [KBPS=2000] [VISITS=9]: the steps of a first visit.
.PHONY: first-picture
first-picture: browser-rig
	cd web/bench && npm ci --no-audit --no-fund
	$(SEALED) node web/bench/first-picture.js

# make change-of-match [ROUND_TRIP_MS=40] [CHANGES=12]: from one match of a server to another.
.PHONY: change-of-match
change-of-match: browser-rig
	$(SEALED) node web/test/change-of-match.js

# make rewind-times [ROUND_TRIP_MS=40] [ROUNDS=9] [PAST_S=7200] [KEYFRAME_S=2] [KBPS=2000] [CARRY_TS=1]: seeks, and the return to live.
.PHONY: rewind-times
rewind-times: browser-rig
	$(SEALED) node web/test/rewind-times.js

# make compare [ROUNDS=3] [DURATION=75] [VIEWERS=16]: the same crowd, against p2p-media-loader.
compare: browser-rig
	cd web/bench && npm ci --no-audit --no-fund
	$(SEALED) node web/bench/compare.js

# make compare-hls [ROUNDS=3] [DURATION=180] [VIEWERS=16]: hls.js alone, with p2p-media-loader and with our loader.
.PHONY: compare-hls
compare-hls: browser-rig
	cd web/bench && npm ci --no-audit --no-fund
	$(SEALED) node web/bench/hls/compare.js segments
	$(SEALED) node web/bench/hls/compare.js parts

# The same for Shaka Player, alone and with our loader.
.PHONY: compare-shaka
compare-shaka: browser-rig
	@scripts/setup.sh shaka-player
	SYSTEMS="shaka-alone shaka-swarmcast" $(SEALED) node web/bench/hls/compare.js segments

# make receive-cost [KBPS=6000]: the cores that a browser takes beyond a plain player's, if it forwards nothing.
.PHONY: receive-cost
receive-cost: browser-rig
	$(SEALED) node web/test/receive-cost.js

# What Chromium 87 and 102 take and give at 8 Mbit/s, with 1% and 5% loss.
.PHONY: television-rates
television-rates: browser-rig
	@scripts/setup.sh engines
	$(SEALED) node web/test/television-rates.js "Chromium 87" "Chromium 102"

# make tab-cost [VIEWERS=16] [DURATION=30]: where a tab's processor time and upload go.
.PHONY: tab-cost
tab-cost: browser-rig
	cd web/bench && npm ci --no-audit --no-fund
	$(SEALED) node web/bench/cost.js

# make audit [SEED=1] [BROADCASTS="name ..."] [ATTACKS="name ..."] [DRILLS="name ..."] [OTHER=commit]: the promises, checked from outside.
# Its processes all end when it does. A whole audit ends with the attacks in audit/cases/security, which need root.
.PHONY: audit
audit: $(if $(ATTACKS),,web)
	@scripts/setup.sh chromium ffmpeg firefox namespaces nginx pebble routers strace
	$(if $(ATTACKS)$(DRILLS),,scripts/other-release.sh $(OTHER))
	$(if $(filter old_release,$(or $(BROADCASTS)$(ATTACKS)$(DRILLS),old_release)),scripts/other-release.sh --old)
	@$(CARGO) build --locked --package swarmcast --package swarmcast-lab
	$(SEALED) --pid --kill-child --mount-proc \
		python3 -B audit target/audit --run target/debug/swarmcast $(SEED:%=--seed %) \
		$(if $(BROADCASTS),--broadcasts $(BROADCASTS)) $(if $(ATTACKS),--attacks $(ATTACKS)) \
		$(if $(DRILLS),--drills $(DRILLS)); \
	status=$$?; $(if $(BROADCASTS)$(ATTACKS)$(DRILLS),,python3 -B audit/run_cases.py target/debug/swarmcast security/ --jobs 2 &&) exit $$status

# make cases [CASES="storage/ strays ..."] [JOBS=4] [PROFILE=release]: the bugs of audit/cases whose path has one of the words.
# It needs root. All of them take about 40 minutes.
PROFILE ?= debug
.PHONY: cases programs
cases: web programs
	@scripts/setup.sh btrfs chromium faketime ffmpeg firefox hls-players namespaces nginx pebble players routers strace varnish
	python3 -B audit/run_cases.py target/$(PROFILE)/swarmcast $(JOBS:%=--jobs %) $(CASES)

# Ten paid matches on one pair of servers, through a rush and a kill. It needs root, and takes four minutes.
.PHONY: saturday
saturday: programs
	@scripts/setup.sh ffmpeg namespaces nginx
	python3 -B audit/cases/operations/saturday.py target/$(PROFILE)/swarmcast $(SEED)

# The cases that audit/cases/quick.txt lists. A /run of their own lets them name networks without being root.
.PHONY: quick-cases
quick-cases: programs
	@scripts/setup.sh faketime ffmpeg namespaces nginx routers strace
	$(SEALED) --mount sh -c 'mount -t tmpfs none /run && exec "$$@"' - python3 -B audit/run_cases.py \
		target/$(PROFILE)/swarmcast --jobs $$(($$(getconf _NPROCESSORS_ONLN) / 3 + 1)) $$(grep -v '^#' audit/cases/quick.txt)

# make promises [SEED=1] [RUNS="churn crowd ..."] [JOBS=n] [PROFILE=release]: checks audit/promises/PROMISES.md on real processes.
# It needs root and an idle machine. The verdicts of a whole check are saved under the commit's name.
VERDICTS = audit/promises/verdicts/$(shell git describe --always --dirty --abbrev=8 --exclude='*')-seed-$(or $(SEED),1).txt
.PHONY: promises
promises: programs
	@scripts/setup.sh ffmpeg namespaces nginx pebble routers
	python3 -B audit/promises/check_promises target/$(PROFILE)/swarmcast $(SEED:%=--seed %) $(JOBS:%=--jobs %) $(or $(RUNS),--save $(VERDICTS))

programs:
	@scripts/setup.sh
	@$(CARGO) build --locked --workspace --bins $(if $(filter release,$(PROFILE)),--release)

# Writes the lists of known issues, of unreleased changes and of the journal's entries, from one file for each item.
.PHONY: lists
lists:
	scripts/lists.py

# make storm RATE=n DURATION=s CORES=n [TRACKERS=n] [STANDBY=1] [PAGE=1] [PAID=1] [KILL=origin|tracker] [LOSS=0.05]
# [ROUND_TRIP_MS=100] [REPORT=file] [PROGRAM=file] [OPTIONS=...]: a crowd joins real servers. See docs/contributor/storm.md.
.PHONY: storm
storm: web build
	@scripts/setup.sh chromium ffmpeg namespaces nginx
	target/release/swarmcast-lab storm run --player web/dist $(RATE:%=--rate %) $(DURATION:%=--duration %) $(CORES:%=--cores %) \
		$(TRACKERS:%=--trackers %) $(HTTP_SHARE:%=--http-share %) $(CHANGED_PORTS:%=--changed-ports %) \
		$(KILL:%=--kill %) $(LOSS:%=--loss %) $(ROUND_TRIP_MS:%=--round-trip-ms %) \
		$(if $(STANDBY:0=),--standby) $(if $(PAGE:0=),--page) $(if $(PAID:0=),--paid) \
		$(if $(REPORT),--report "$(REPORT)") $(if $(PROGRAM),--program "$(PROGRAM)") $(OPTIONS)

# make final VIEWERS=n [REPORT=file] [KBPS=500] [BROWSERS=n] [SEED=1] [OPTIONS=...]: the final on this machine, with the shipped servers,
# and then in the simulator. See docs/contributor/real-sockets.md.
.PHONY: final
final: build $(if $(BROWSERS),web)
	@scripts/setup.sh namespaces $(if $(BROWSERS),chromium)
	scripts/final.py $(or $(VIEWERS),1000) $(KBPS:%=--kbps %) $(BROWSERS:%=--browsers %) $(SEED:%=--seed %) > target/final.toml
	target/release/swarmcast-lab run target/final.toml --viewers-per-process 100 $(if $(BROWSERS),--player web/dist) \
		$(if $(REPORT),--report "$(REPORT)") $(OPTIONS)
	target/release/swarmcast-lab sim target/final.toml $(if $(REPORT),--report "$(basename $(REPORT)).simulated.json")

# make takeovers [FIRST=seed] [COUNT=seeds]. Each core takes a hundred at a time.
.PHONY: takeovers
takeovers:
	$(CARGO) test --quiet --locked --workspace --test hostile --no-run
	first=$(or $(FIRST),0); seq $$first 100 $$((first + $(or $(COUNT),10000) - 1)) | xargs -P $$(nproc) -I @ sh -c \
		'TAKEOVERS=@..$$((@ + 100)) $(CARGO) test --quiet --locked --workspace --test hostile no_drawn_takeover'

# make soak [FIRST=seed] [COUNT=seeds]
soak: build
	target/release/swarmcast-lab soak $(FIRST:%=--first %) $(COUNT:%=--count %)
	$(if $(FIRST),,target/release/swarmcast-lab soak --first 1000000 $(COUNT:%=--count %))
	$(if $(FIRST),,target/release/swarmcast-lab soak --first 2000000 $(COUNT:%=--count %))
	$(if $(FIRST),,target/release/swarmcast-lab soak --first 10000000 $(COUNT:%=--count %))

# make everyday [FAMILIES="campus holes ..."] [FIRST=seed] [COUNT=seeds] [OPTIONS=--monotonic]
.PHONY: everyday
everyday: build
	scripts/everyday.py $(FAMILIES) $(FIRST:%=--first %) $(COUNT:%=--count %) $(OPTIONS)

# make paired [BASE=commit] [COUNT=8] [FIRST=seed] [SETS="word ..."]: quality against a release, on fresh seeds.
BASE ?= 79e77a00
BASE_TREE = target/paired/$(shell git rev-parse --short=8 $(BASE))
.PHONY: base-tree paired
base-tree:
	test -d $(BASE_TREE)/crates || { mkdir -p $(BASE_TREE) && git archive $(BASE) | tar -x -C $(BASE_TREE); }

paired: build base-tree
	$(CARGO) build --release --locked --manifest-path $(BASE_TREE)/Cargo.toml --target-dir $(BASE_TREE)/target --package swarmcast-lab
	scripts/paired.py $(BASE_TREE)/target/release/swarmcast-lab target/release/swarmcast-lab $(SETS) $(FIRST:%=--first %) $(COUNT:%=--count %)

# make fuzz [SECONDS=600] [TARGETS="wire stun ..."]: the targets are the folders of crates/fuzz/corpus.
fuzz:
	@scripts/setup.sh c++
	@scripts/fuzz.sh $(or $(SECONDS),600) $(TARGETS)

bench:
	@scripts/setup.sh ffmpeg
	$(CARGO) build --release --locked --package swarmcast
	$(CARGO) bench --workspace --locked --bench '*'
	scripts/footprint.sh
