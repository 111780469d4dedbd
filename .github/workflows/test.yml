name: Test

on:
  push:
    branches: [main]
  pull_request:
  schedule:
    # Advisories appear whether or not the code changes.
    - cron: "17 4 * * 1"

permissions:
  contents: read

jobs:
  test:
    runs-on: ubuntu-latest
    container:
      image: debian:12
      # The tests make network namespaces.
      options: --privileged
    steps:
      - uses: actions/checkout@v4
      - run: .ci/run
      - if: failure()
        uses: actions/upload-artifact@v4
        with:
          name: logs
          path: target/tmp/logs

  dependencies:
    runs-on: ubuntu-latest
    steps:
      - uses: actions/checkout@v4
      - run: make advisories minimum-rust

  documents:
    runs-on: ubuntu-latest
    steps:
      - uses: actions/checkout@v4
      - run: make docs

  swift:
    runs-on: macos-latest
    steps:
      - uses: actions/checkout@v4
      - run: make swift
      - run: swift build --package-path target/swift
