# Makes or restores the operator if the volume has none, brings it up to date with the chart's values, and runs it.
# The arguments are the flags of its record.
set -eu
umask 077
trap 'exit 143' TERM

# Kubernetes lets the pod's group read its Secrets and volumes, and Splitkey takes only private files.
/tools/busybox cat /secret/password > "$SPLITKEY_PASSWORD_FILE"
/tools/busybox chmod 600 "$SPLITKEY_PASSWORD_FILE"
/tools/busybox mkdir -p "$SPLITKEY_DIR"
/tools/busybox chmod -R go-rwx "$SPLITKEY_DIR"

if [ ! -e "$SPLITKEY_DIR/keys.vault" ]; then
  if [ "$RESTORE" = true ]; then
    until [ -e "$SPLITKEY_DIR/keys.vault" ]; do
      echo "Waiting for a backup at /data/restore.vault"
      until [ -e /data/restore.vault ]; do /tools/busybox sleep 1; done
      /tools/busybox chmod 600 /data/restore.vault
      # The pod must go on running, or nobody could upload another.
      /splitkey restore /data/restore.vault --beacon "$FIRST_BEACON" || /tools/busybox sleep 5
    done
  else
    /tools/busybox rm -f "$SPLITKEY_DIR/config.yaml" # of an attempt with other values
    /splitkey init --name "$NAME" --beacon "$FIRST_BEACON" "$@"
    echo "$*" > /data/record-flags
  fi
fi
/tools/busybox rm -f /data/restore.vault # its shares must not outlive a resharing

/tools/busybox cat /config/config.yaml > "$SPLITKEY_DIR/config.yaml"
if [ "$(/tools/busybox cat /data/record-flags 2> /dev/null)" != "$*" ]; then
  /splitkey record "$@"
  echo "$*" > /data/record-flags
fi
for definition in /config/pool-*.json; do
  [ ! -e "$definition" ] || /splitkey serve "$definition" || echo "$definition is NOT served. Duties go on without it." >&2
done
exec /splitkey run
