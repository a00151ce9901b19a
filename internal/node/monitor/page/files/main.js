// Asks the operator six times a slot, or once a second at most, and keeps the little that the reader chooses.
// Paths are relative, for the sake of proxies.

import { byId, el, show } from "./dom.js";
import { addressOf, showDuty, showLatency, showMisses } from "./duties.js";
import { showBeacons, showPeers, showRisk } from "./members.js";
import { judge, recentMiss, showClock, showFigures, showSlots, showVerdict, slotsShown } from "./summary.js";

const timeoutMS = 4000;

let catalogue, overview, answeredAt, paused = false, chosenSlot;
let found = { duties: [] }; // for the fragment that was asked
const unfolded = new Set();

async function ask(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(timeoutMS) });
  if (!response.ok) throw new Error((await response.text()).trim());
  return JSON.parse(await response.text(), (_, value) => value ?? []); // only an empty list is ever null
}

// complete adds the look-ups that every part needs.
function complete(o) {
  const names = new Map(o.peers.map(peer => [peer.id, peer.name]));
  o.nameOf = id => (id === o.operator ? "this operator" : names.get(id) || `operator ${id}`);
  o.advice = reason => catalogue.find(advice => advice.reason === reason) ?? { meaning: reason ?? "", fix: "" };
  return o;
}

// findDuty asks only when a duty has ended. It keeps one that the fragment names in full, since the operator soon forgets it.
async function findDuty() {
  const hash = location.hash, wanted = new URLSearchParams(hash.slice(1));
  const last = overview.slots.at(-1), news = JSON.stringify(last);
  if (found.hash === hash && (found.named || found.news === news)) return;
  const named = duty => addressOf(duty) === hash;
  const miss = overview.misses.find(named), validator = wanted.get("validator");
  const duties = await ask(`v1/duties?${new URLSearchParams(validator ? { validator } : { slot: last?.slot ?? 0 })}`).catch(() => []);
  if (hash === location.hash) found = { hash, news, validator, duties, named: miss ?? duties.find(named), exact: wanted.has("slot") };
}

function drawDuty() {
  const { validator, duties, named, exact } = found;
  if (!validator) return showDuty(overview, recentMiss(overview) ?? duties[0], [], "No duty has ended yet.");
  const duty = exact ? named : duties[0];
  showDuty(overview, duty, duties.filter(other => duty && addressOf(other) !== addressOf(duty)),
    exact ? "That duty is no longer remembered." : `No duty of validator ${validator} is remembered. It may not be ours, or not have had its turn yet.`);
}

function draw() {
  byId("live").hidden = false;
  byId("live").classList.remove("stale");
  show("name", overview.name || `operator ${overview.operator}`);
  showClock(overview);
  showVerdict(...judge(overview));
  showFigures(overview);
  showSlots(overview, chosenSlot);
  showMisses(overview);
  drawDuty();
  showPeers(overview, unfolded);
  showRisk(overview, unfolded);
  showLatency(overview);
  showBeacons(overview);
}

// showPaused keeps the verdict's details, which the reader has paused to look at.
function showPaused() {
  const [, headline, ...details] = judge(overview);
  byId("live").classList.remove("stale");
  showVerdict("idle", `Paused at ${answeredAt.toLocaleTimeString()}`, el("p", `The verdict was then: ${headline}.`), ...details);
}

// refresh asks during a pause too, since the operator may stop meanwhile.
async function refresh() {
  try {
    catalogue ??= await ask("v1/reasons");
    const latest = complete(await ask("v1/overview"));
    if (paused) return showPaused();
    overview = latest;
  } catch {
    byId("live").classList.add("stale");
    return showVerdict("bad", "The operator does not answer", el("p", "It may have stopped, or now serve on another port. ",
      answeredAt && `What follows is from ${answeredAt.toLocaleString()}.`));
  }
  answeredAt = new Date();
  await findDuty();
  draw();
}

function chooseSlot(slot) {
  chosenSlot = slot;
  showSlots(overview, slot);
}

const strip = byId("slots");
for (const type of ["pointermove", "pointerdown"]) {
  strip.addEventListener(type, event => {
    const slots = slotsShown(overview), { left, width } = strip.getBoundingClientRect();
    chooseSlot(slots[Math.floor(slots.length * (event.clientX - left) / width)]?.slot);
  });
}
strip.addEventListener("pointerleave", event => event.pointerType === "mouse" && chooseSlot());
strip.addEventListener("blur", () => chooseSlot());
strip.addEventListener("keydown", event => {
  const step = { ArrowLeft: -1, ArrowDown: -1, ArrowRight: 1, ArrowUp: 1, Home: -Infinity, End: Infinity }[event.key];
  if (!step) return;
  event.preventDefault();
  chooseSlot(Math.min(Math.max(+strip.ariaValueNow + step, strip.ariaValueMin), strip.ariaValueMax));
});

byId("pause").addEventListener("click", () => {
  paused = !paused && Boolean(overview);
  show("pause", paused ? "Resume" : "Pause");
});

byId("live").addEventListener("click", ({ target: { dataset: { fold } } }) => {
  if (!fold) return;
  if (!unfolded.delete(fold)) unfolded.add(fold);
  showPeers(overview, unfolded);
  showRisk(overview, unfolded);
});

byId("find").addEventListener("submit", event => {
  event.preventDefault();
  location.hash = byId("index").value && `validator=${Number(byId("index").value)}`;
});

addEventListener("hashchange", async () => {
  if (!overview) return;
  await findDuty();
  drawDuty();
  if (!byId("find").contains(document.activeElement)) byId("duty-panel").focus();
});

for (;;) {
  if (!(document.hidden && overview)) await refresh().catch(reportError);
  await new Promise(resume => setTimeout(resume, Math.max(1000, overview?.slot_ms / 6 || 0)));
}
