#!/usr/bin/env bash
# Builds a release in dist/, or in the folder that $1 names: static programs and a container image for each processor,
# and their checksums. The same commit gives the same bytes, with the same versions of Go, gcc and ca-certificates.
set -euo pipefail
cd "$(dirname "$0")/.."
out=$(realpath -m "${1:-dist}")

declare -A compilers=([amd64]=x86_64-linux-gnu-gcc [arm64]=aarch64-linux-gnu-gcc)
for compiler in "${compilers[@]}"; do
  if ! command -v "$compiler" >/dev/null; then
    echo "A release needs $compiler. On Debian: apt-get install crossbuild-essential-amd64 crossbuild-essential-arm64" >&2
    exit 1
  fi
done
if [ -n "$(git status --porcelain)" ]; then
  echo "The tree has changes that are not committed, so nobody could build this release again. Commit them first." >&2
  exit 1
fi

# The changelog's first heading names the version. A commit without that tag also shows its hash.
version=$(awk '/^## v/ { print $2; exit }' CHANGELOG.md)
if [ "$(git tag --points-at HEAD --list "$version")" != "$version" ]; then
  version+=-$(git rev-parse --short=12 HEAD)
fi
moment=$(git log -1 --format=%ct)

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
umask 022

# pack ARGUMENTS... is tar, with nothing in the archive that depends on this machine or this moment.
pack() { tar --format=ustar --sort=name --mtime="@$moment" --numeric-owner --owner=0 --group=0 "$@"; }
digest() { sha256sum "$1" | cut -d' ' -f1; }

# build ARCH FOLDER
build() {
  GOOS=linux GOARCH=$1 CC=${compilers[$1]} CGO_ENABLED=1 CGO_CFLAGS='-O2 -D__BLST_PORTABLE__' GOFLAGS= \
    go build -trimpath -buildvcs=false -tags netgo,osusergo -o "$2/" \
    -ldflags "-s -buildid= -linkmode external -extldflags '-static -Wl,--build-id=none'
      -X $(go list -m)/internal/base/buildinfo.release=$version" \
    ./cmd/splitkey ./cmd/splitkey-pool
}

# image ARCH PROGRAMS FILE writes what `docker load` and `podman load` read. It takes no daemon.
# The image has the two programs, the certificates for a beacon node behind HTTPS, and no shell.
image() {
  local dir=$work/image-$1
  install -D -m 644 /etc/ssl/certs/ca-certificates.crt "$dir/root/etc/ssl/certs/ca-certificates.crt"
  install -m 755 "$2/splitkey" "$2/splitkey-pool" "$dir/root/"
  install -d -m 700 "$dir/own/operator"
  pack -C "$dir/root" -cf "$dir/layer.tar" etc splitkey splitkey-pool
  pack -C "$dir/own" --owner=65532 --group=65532 -rf "$dir/layer.tar" operator
  sed -e "s/@ARCH@/$1/" -e "s/@VERSION@/$version/" -e "s/@LAYER@/$(digest "$dir/layer.tar")/" \
    -e "s/@CREATED@/$(date -u -d "@$moment" +%FT%TZ)/" deploy/image.json >"$dir/config.json"
  echo "[{\"Config\": \"config.json\", \"RepoTags\": [\"splitkey:$version\"], \"Layers\": [\"layer.tar\"]}]" \
    >"$dir/manifest.json"
  pack -C "$dir" -cf "$3" config.json layer.tar manifest.json # not every reader takes a compressed one
}

mkdir -p "$out"
files=()
for arch in amd64 arm64; do
  echo "Building Splitkey $version for $arch"
  name=splitkey-$version-linux-$arch
  build "$arch" "$work/$name"
  install -D -m 644 -t "$work/$name/docs" docs/*.*
  install -D -m 644 -t "$work/$name/docs/reference" docs/reference/*
  install -m 644 README.md SECURITY.md LICENSE CHANGELOG.md deploy/{splitkey.service,compose.yaml,compose.eth-docker.yaml,dashboard.json,dashboard-pool.json} \
    deploy/{alerts,alerts-committees,alerts-pool}.yaml "$work/$name/"
  cp -r --no-preserve=mode deploy/helm/splitkey "$work/$name/helm"
  pack -C "$work" -c "$name" | gzip -n >"$out/$name.tar.gz"
  image "$arch" "$work/$name" "$out/$name.image.tar"
  files+=("$name.tar.gz" "$name.image.tar")
done
(cd "$out" && sha256sum "${files[@]}" | tee SHA256SUMS)
