# One operator in a container. docs/operator.md has the steps, under "Install".
services:
  operator:
    image: splitkey:${SPLITKEY_VERSION:?set it to the version that `docker load` printed}
    restart: unless-stopped
    stop_grace_period: 60s # a stop waits up to four slots for a good moment
    read_only: true
    cap_drop: [ALL]
    security_opt: ["no-new-privileges:true"]
    ulimits: {core: 0}
    ports:
      - 7535:7535/tcp
      - 7535:7535/udp
      - 127.0.0.1:9180:9180 # the status page and the metrics have no password
    extra_hosts: ["host.docker.internal:host-gateway"] # for a beacon node on this machine
    volumes: ["operator:/operator"]
    secrets: [password]
    # A new container has a new keeper. To upgrade under the old one, keep the program in ./program, replace it there,
    # and run `docker compose exec operator /program/splitkey restart`. For that, add "./program:/program:ro" to the volumes, and:
    # entrypoint: [/program/splitkey]
    # command: [run]
    #
    # For an operator that is made with --tpm, with the number that `stat -c %g /dev/tpmrm0` prints:
    # devices: [/dev/tpmrm0]
    # group_add: ["113"]

volumes:
  operator:

secrets:
  password:
    file: ./password # private, and owned by user 65532
