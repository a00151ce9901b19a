name: CI

on:
  push:
    branches: [main]
  pull_request:

permissions:
  contents: read

jobs:
  ci:
    runs-on: ubuntu-24.04
    timeout-minutes: 360 # .ci/run is sized for 32 cores, and this machine has 4
    steps:
      - uses: actions/checkout@v4
      - uses: actions/setup-go@v5
        with:
          go-version-file: go.mod
      # .ci/run installs packages, and some tests make network namespaces.
      - run: sudo env "PATH=$PATH" GOFLAGS=-buildvcs=false bash -c 'git config --global --add safe.directory "$PWD" && .ci/run'
