# Serves a pool's page from its definition alone. The arguments are flags of `splitkey pool serve`.
set -eu
umask 077

# Kubernetes lets the pod's group read its Secrets, and Splitkey takes only a private token.
/tools/busybox cat /secret/token > /private/token
/tools/busybox chmod 600 /private/token
/tools/busybox mkdir -p "$SPLITKEY_DIR"
/tools/busybox cat /config/definition.json > "$SPLITKEY_DIR/definition.json"
exec /splitkey pool serve --token-file /private/token "$@"
