#!/usr/bin/env python3
"""Keys move to four new operators, which back up whenever their status asks. The command is interrupted after its switch, and
the members finish by themselves. The former operators then leave for good, and the new ones are restored from those backups.

--lost-cache: the command finishes, and pool.db is lost later. cluster.json stays.
--kept-cache: the command finishes, and pool.db stays.
--control: the operators back up once more after the handover, although no status asks for that.
"""
from lib import *

LOST_CACHE = "--lost-cache" in sys.argv


def check(w):
    w.found(NEW, FIRST + SECOND)
    keys = w.create(NEW, FIRST, 2)
    w.await_votes(keys)
    asks = lambda n: '"needs_backup"' in re.sub(r'"needs_backup": *false', "", w.run(NEW, "splitkey", "status", "--json", "--dir", n, must=False).stdout)
    back_up = lambda n: say(last_line(w.run(NEW, "splitkey", "backup", "--dir", n, n + ".backup")))
    move = w.begin_pool(NEW, "move", "move", *keys, "--to", ",".join(SECOND))
    need(lambda: all(map(asks, SECOND)), "each new member asks for a backup")
    each(back_up, SECOND)
    need(lambda: "waiting for finality" in w.log("move"), "the switch has a block")
    if not LOST_CACHE and "--kept-cache" not in sys.argv:
        move.send_signal(signal.SIGINT)
    move.wait(90)
    need(lambda: all("erased the shares" in w.log(n) for n in FIRST), "the old shares are erased")
    w.await_votes(keys)
    again = [n for n in SECOND if asks(n)]
    say("these ask for another backup:", again)
    each(back_up, SECOND if CONTROL else again)
    w.kill(FIRST + SECOND)
    for path in glob.glob(w.path("pool", "pool.db*")) if LOST_CACHE else ():
        os.remove(path)
    for n in SECOND:
        shutil.rmtree(w.path(n))
        say(w.run(NEW, "splitkey", "restore", n + ".backup", "--dir", n).stdout.splitlines()[0])
    w.start(NEW, SECOND)
    w.wait_epochs(3)
    say(w.status(SECOND[0]))
    since = w.epoch()
    if until(lambda: set(keys) <= w.voted_after(since), 30):
        say("every key attests")
        return 0
    say(w.pool(NEW, "status", guardian=False, must=False).stdout)
    generations = lambda: say("generations in cluster.json:", re.findall(r'"generation": *"?(\d+)', open(w.path("pool", "cluster.json")).read()))
    generations()
    for args in ["resume"], ["refresh", "--all"], ["exit", "--all", "--save", "exits.json"]:
        say(w.pool(NEW, *args, must=False).stdout[-1200:])
    generations()
    works = until(lambda: set(keys) <= w.voted_after(since), 20)
    say("every key attests" if works else "NO KEY ATTESTS")
    return int(not works)


main(check, slots=3)
