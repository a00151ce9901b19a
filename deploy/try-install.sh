#!/usr/bin/env bash
# Runs `go install MODULE/cmd/...@VERSION` for the last commit, through a module proxy in a folder, with and without a tag.
# That fails for what a clone's build never shows: a replace directive, a file name that a module may not have, or an
# embedded file that the module leaves out. A module cache of its own keeps the made-up versions out of the real one.
set -euo pipefail
cd "$(dirname "$0")/.."
module=$(go list -m)
release=$(awk '/^## v/ { print $2; exit }' CHANGELOG.md)
hash=$(git rev-parse --short=12 HEAD)

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
versions=$work/proxy/$module/@v
mkdir -p "$versions"
go mod download
proxies=file://$work/proxy,file://$(go env GOMODCACHE)/cache/download

# try VERSION NAME installs a version, and fails unless the programs give that name.
try() {
  echo "$1" >"$versions/list"
  echo "{\"Version\": \"$1\"}" >"$versions/$1.info"
  git show HEAD:go.mod >"$versions/$1.mod"
  git archive --prefix="$module@$1/" --output="$versions/$1.zip" HEAD . ':!contracts/twin' # which is another module
  (cd "$work" && CGO_CFLAGS='-O2 -D__BLST_PORTABLE__' GOPROXY="$proxies" GONOSUMDB='*' GOFLAGS='-modcacherw -trimpath' \
    GOMODCACHE="$work/modules" GOBIN="$work/bin" go install "$module/cmd/...@latest")
  for command in "version" "pool version"; do
    "$work/bin/splitkey" $command | grep -F "splitkey $2," || { echo "FAIL: at $1, $command does not say $2" >&2; exit 1; }
  done
}

try "v0.0.0-20270101000000-$hash" "$release-$hash"
try "$release" "$release"
