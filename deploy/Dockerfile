# From the repository's root: docker build -f deploy/Dockerfile -t splitkey .
FROM golang:1.26-bookworm AS build
WORKDIR /src
COPY . .
RUN CGO_CFLAGS='-O2 -D__BLST_PORTABLE__' go build -trimpath -tags netgo,osusergo -ldflags '-linkmode external -extldflags -static' \
    -o /image/ ./cmd/splitkey ./cmd/splitkey-pool
RUN install -D -m 644 /etc/ssl/certs/ca-certificates.crt /image/etc/ssl/certs/ca-certificates.crt && install -d -m 700 -o 65532 -g 65532 /image/operator

# Two static programs, the certificates for a beacon node behind HTTPS, and no shell.
# `splitkey pool` starts the second program. An operator never runs it.
FROM scratch
COPY --from=build /image /
USER 65532:65532
ENV SPLITKEY_DIR=/operator SPLITKEY_PASSWORD_FILE=/run/secrets/password
VOLUME /operator
# A stop takes up to four slots, and Docker kills after 10 s. So run the image with --stop-timeout 60.
ENTRYPOINT ["/splitkey"]
CMD ["run"]
