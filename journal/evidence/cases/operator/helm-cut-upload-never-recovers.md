# After one bad upload, the Helm chart's pod never waits for a backup again
Kind: broken promise
Takes: `operator.restore=true`, and an upload that is cut short
Breaks: docs/integrations.md: "The pod waits for the backup"
Seen: 2 of 2 runs of the start script as a plain process; control 0 of 1. No cluster was run

`splitkey restore` rightly refuses the file, and the script ends. The file stays on the volume, so each later start ends at once in the same way. The notes' `kubectl exec` needs a running container, so it cannot replace the file, and `helm uninstall` keeps the volume.

Cause: `set -e` in files/operator.sh ends the script before its `rm -f /data/restore.vault`. Read.

Fix to try: loop: set a refused file aside, print why, and wait again.
