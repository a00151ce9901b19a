# Add this to compose.yaml to use the nodes of an eth-docker stack on the same machine. docs/operator.md has its settings.
# They are then at http://consensus:5052 and http://execution:8545. docs/operator.md has the steps, under "Install".
services:
  operator:
    networks: [default, eth-docker] # our own network stays, and keeps the published ports

networks:
  eth-docker:
    external: true
    name: ${ETH_DOCKER_NETWORK:-eth-docker_default} # the stack's folder and _default; `docker network ls` shows it
