#!/bin/bash
# `splitkey restart` and a worker's death need no password and no vouch. A pause or a stop of both processes proves nothing.
chain_flags="--slots-per-epoch 256" # an absence over an epoch's start would not be proven
source "$(dirname "$0")/lib.sh"

operator alice
mkdir v1 v2
cp "$(command -v splitkey)" v1/ && cp v1/splitkey v2/ && ln -s v1 current || exit 2
run() { current/splitkey run --dir alice --password-file <(cat password) >> alice.log 2>&1 & keeper=$!; }
worker() { cat alice/run/worker.pid; }
starts=0
placed() { [ "$(grep -c 'started in slot' alice.log)" -gt $starts ]; }
next_start() { # WHAT PROOF
  must within 60 placed
  starts=$(grep -c 'started in slot' alice.log)
  local proof=$(splitkey status --dir alice --json | sed -n 's/.*"proven_by": *"\([a-z]*\)".*/\1/p')
  [ "$proof" = "$2" ] || fail "after $1 the start is proven by '$proof', and not by '$2'"
}

run; next_start "the first start" ""
show splitkey run --dir alice && fail "a second keeper runs"

mkdir old && printf '#!/bin/sh\necho "speaks: links 10, pool requests 7"\n' > old/splitkey && chmod +x old/splitkey
before=$(worker)
ln -sfn old current
show splitkey restart --dir alice && fail "a program that knows no keeper was accepted"
ln -sfn v2 current
cp alice/config.yaml good.yaml && echo 'lisen: 1' >> alice/config.yaml
show splitkey restart --dir alice && fail "bad settings were accepted"
taken=$(grep -o '127.0.0.1:[0-9]*' <(grep http good.yaml) | head -1)
for bad in 'attestation_wait: 20s' 'deadline: 40s' "listen: $taken" "status_listen: $taken" "beacon: http://$taken/no/node"; do
  sed "/^${bad%%:*}:/,/^[a-z]/{/^${bad%%:*}:/d;/^[ -]/d}" good.yaml > alice/config.yaml && echo "$bad" >> alice/config.yaml
  splitkey restart --dir alice --wait 5s 2>&1 | grep 'nothing was changed' || fail "'$bad' was accepted"
  case $bad in *listen:*) splitkey doctor --quick --dir alice 2>&1 | grep 'free the port' || fail "the doctor passes '$bad'" ;; esac
done
cp good.yaml alice/config.yaml
chmod 644 alice/keys.vault
show splitkey restart --dir alice --wait 5s && fail "a vault that others can read was accepted"
chmod 600 alice/keys.vault
[ "$(worker)" = "$before" ] || fail "a refused restart has ended the worker"
if [ -e /proc/self ]; then # a worker of v0.3.1 knows only its own rules, but it asks the next program for its version
  mkdir earlier && echo 'splitkey version; exit' > earlier/run
  (cd earlier && _SPLITKEY_KEEPER=1 sh run --dir ../alice --listen 127.0.0.1:0 --deadline 40s) 2>&1 | grep 'slots last only' ||
    fail "the next program has not checked the flags of the worker that asks"
fi

show splitkey restart --dir alice || fail "the restart failed"
next_start "a restart" keeper
[ ! -e /proc/self ] || readlink /proc/$(worker)/exe | grep -q /v2/ || fail "the worker is not the new program"

kill -KILL $(worker); next_start "the worker's death" keeper
kill -STOP $(worker); sleep 4; kill -CONT $(worker); next_start "the worker's pause" keeper
kill -STOP $keeper $(worker); sleep 4; kill -CONT $(worker) $keeper; next_start "a pause of both" ""

if [ -e /proc/self ]; then
  private=$(awk '/^RssAnon/ {print $2}' /proc/$keeper/status)
  [ "$private" -le 5120 ] || fail "the keeper has $private KiB of private memory"
fi

kill -KILL $keeper; wait $keeper 2> /dev/null
run; next_start "the keeper's death" ""
last=$(worker)
rm -r alice/run && echo "another long password $RANDOM" > next.password && chmod 600 next.password
splitkey password --dir alice --password-file password --new-password-file next.password 2>&1 | grep lock ||
  fail "the removal of run/ has unlocked the folder"
kill $keeper $last # as systemd does
wait $keeper || fail "an ordinary stop ended with code $?"
[ $failures = 0 ] || cat alice.log
finish
