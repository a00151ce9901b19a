"""What all.py runs, in order. A job has the cores and seconds that it is expected to take, and a command in which OUT stands for its folder."""
from collections import namedtuple

Job = namedtuple("Job", "cores seconds command")
DRIVERS = {
    "wide": Job(1.0, 480, "wide.py --seed 63 --minutes 5 --operators 9 --validators 10 --liar --postgres --faults 1 --jobs 0.02 --out OUT"),
    "deep": Job(1.0, 480, "deep.py --seed 61 --minutes 5 --operators 9 --validators 10 --liar --pool-fallback --faults 1 --jobs 0.01 --out OUT"
                " --orders discard|request|bar|revoke|again|create|top_up|import|stop|saved|two_batches"),
    "terms": Job(0.8, 400, "wide.py --seed 64 --minutes 4.5 --operators 5 --validators 6 --all-duties --liar --jobs 0 --orders delay|stale|typing|policy|settings --out OUT"
                 " --only reload|bad_settings|move_address|password|unserve|history|unsynced|twin|emptied_vouch|restore|lose_data|skew"),
    "upgrade": Job(0.8, 440, "upgrade.py --seed 62 --minutes 4.5 --operators 9 --validators 10 --faults 1 --jobs 0.02 --orders create|import|refresh|resize|move|exit|stop|again --out OUT"
                   " --only ^kill|term|restart|pause|isolate|link|^node|server"),
    "jobs": Job(0.9, 440, "drive.py --seed 65 --minutes 4.5 --operators 9 --validators 4 --jobs 0.4 --orders free|again --only ^kill$|server_kill|store_old|store_lost|pool_link --out OUT"),
    "mend": Job(0.9, 440, "drive.py --seed 66 --minutes 4.5 --operators 10 --validators 10 --mend --rival --dead --faults 1 --jobs 0 --orders refresh|resize|move|replace|import|stop|hot_key --out OUT"),
}
TOURS = dict(
    tours=dict(izar=300, thresholds=300, two_pools=180), rest=dict(narrow_key=390, log_room=250, drafts=250, machine=10),
    known=dict(moved=240, nodes=190, reboots=160, seven=130, newcomers=100, files=80), manual=dict(api=150, owner=180, operator=120, reorgs=170, life=240, sweep=120, inputs=150),
    fleet=dict(in_place=170, beacon=170, execution=140, relays=150, orders=150), routine=dict(delegation=150, absences=240, vaults=280), more=dict(wire=220, guide=180, vouch=140, thief=90))
SCENARIOS = {  # with the promises at which each aims
    "DRIVER/scenarios/seats.yaml": Job(2.0, 170, "B11 B2 B3 P27 P29 P30 P44 P45"),
    "scenarios/faults/all-duties-across-heze.yaml": Job(1.0, 70, "P43 P32 P15 P122"),
    "scenarios/faults/all-duties-across-izar.yaml": Job(1.5, 90, "P43 P91 P93 P101"),
    "scenarios/faults/all-duties-across-a-fork.yaml": Job(1.5, 50, "P43 P10"),
    "DRIVER/scenarios/two-liars.yaml": Job(1.0, 80, "B4 B8 P5 P6"),
    "scenarios/old-disk-and-bait.yaml": Job(0.8, 50, "B16 P4 P5"),
    "scenarios/faults/twin.yaml": Job(1.5, 50, "P2"),
    "scenarios/faults/all-clocks-ahead.yaml": Job(1.0, 50, "P2 P7"),
    "scenarios/faults/full-disk.yaml": Job(0.8, 40, "P19 B8"),
    "scenarios/faults/lie-flood.yaml": Job(2.5, 50, "P184 B11"),
    "DRIVER/scenarios/leader-dies.yaml": Job(0.6, 170, "P31"),
    "DRIVER/scenarios/tpm.yaml": Job(0.6, 70, "P37"),
    "DRIVER/scenarios/reshuffle.yaml": Job(0.6, 70, "B11"),
    "DRIVER/scenarios/stalls.yaml": Job(2.0, 200, "P3 P12 P36"),
}
JOBS = DRIVERS | {f"{file}-{name}": Job(0.3, seconds, f"{file}.py {name} OUT") for file, tours in TOURS.items() for name, seconds in tours.items()} | \
    {"lab-" + path.split("/")[-1][:-5]: job._replace(command=f"lab.py {path} OUT {job.command}") for path, job in SCENARIOS.items()} | \
    {"dropped": Job(0.3, 130, "dropped.py OUT")} | {"releases-" + name: Job(0.4, 200, f"releases.py {name} OUT") for name in ("V010", "V020", "V030", "V031")}

# The promises that each known issue of the README breaks, by reading. An issue counts only while the README lists it.
ISSUES = {issue: promises for issues, promises in {
    "S578 S1343 S1344": "P17", "S515 S545": "B7 B10 P1 P17", "S961 S1621": "P53 P17", "S1341": "P52 P17", "S1342 S1345": "B10 P17", "L964": "B17", "L631": "P81", "L1641": "P82",
    "W1423": "P81", "W1542": "P82", "W1642": "P68", "W1427": "P106", "X941 M162 M161 M421": "P152", "C944": "B11", "C541": "B15 P57", "P542": "P114", "P2801": "P140", "M25": "B11 P27",
    "M4 M200 M27 M95 M424 M1160 M15 M39 M190 M1162 M69 M14 M10 M68 M943 M250": "B11", "M151 M1622": "B11 P151", "M1722": "B11 P34", "M185 M942": "P38", "M1161": "P40", "M2300 M2320 M2340 M2701": "B11",
    "M1040 M180 M422 M1600 M1702": "P152", "M165": "P167",
    "S1886 S1887 S1888 S1889 S1890 S1891": "P17", "M1840": "P139", "P1823": "P125", "C1882": "B11 P151", "M1901": "P53",
    "S1892": "B7 B10 P1 P11 P17", "C1894": "B15", "W1865": "P101", "L1825 P1922": "P126", "M1852": "B11 P40", "M1853": "B11 P34"}.items() for issue in issues.split()}
# What this driver cannot reach of a promise.
BEYOND = {
    "B2": "600 operators do not fit a few cores; lab-seats has their load each, on 12", "P44": "the figures need 600 operators and a large, quiet machine; lab-seats has 12",
    "P37": "an emulated TPM", "P45": "not the 400,000 validators", "P157": "the rendered chart, with no cluster", "P98": "by outcome only", "P184": "by outcome only",
    "P32": "not the 18 days", "P11": "no execution node makes up a chain here", "P104": "two left seats only"}
UNCHECKABLE = "B2", "P44"
