# Every target first installs what it lacks, and says so before it does.

# A Rust that setup has only just installed is not on the caller's PATH yet.
CARGO := . scripts/rust-path.sh && cargo

.PHONY: build demo test soak fuzz bench

build:
	@scripts/setup.sh
	@$(CARGO) build --release --locked

# make demo [INPUT=match.mp4] [VIEWERS=30] [DURATION=seconds]
demo:
	@scripts/setup.sh ffmpeg
	@$(CARGO) build --release --locked --package swarmcast
	@exec scripts/demo.sh

test:
	@scripts/setup.sh chromium ffmpeg routers linters
	$(CARGO) fmt --all --check
	$(CARGO) clippy --workspace --all-targets --locked -- -D warnings
	$(CARGO) test --workspace --locked --no-fail-fast

# make soak [FIRST=seed] [COUNT=seeds]
soak: build
	target/release/swarmcast-lab soak $(FIRST:%=--first %) $(COUNT:%=--count %)

# make fuzz [SECONDS=600] [TARGETS="wire ts log watch_link neighbour"]
fuzz:
	@scripts/setup.sh c++
	@scripts/fuzz.sh $(or $(SECONDS),600) $(TARGETS)

bench:
	@scripts/setup.sh ffmpeg
	$(CARGO) build --release --locked --package swarmcast
	$(CARGO) bench --workspace --locked --bench '*'
	scripts/footprint.sh
