// The top of the page: the clock, the verdict, four figures, and the slots.

import { byId, count, el, ms, percent, plural, prose, sentence, fraction, show, tag } from "./dom.js";
import { culprits, linkTo } from "./duties.js";

// A miss stays in the verdict for so many slots.
const lately = 4;

const done = tally => tally.submitted + tally.signed;
const sum = (list, of) => list.reduce((total, item) => total + of(item), 0);

// The engine's own slot may stand still; this is the one by the operator's clock.
const slotNow = o => Math.floor((o.now_ms - o.genesis_ms) / o.slot_ms);

export const recentMiss = o => (o.misses[0]?.slot >= slotNow(o) - lately ? o.misses[0] : undefined);

export function showClock(o) {
  const slot = slotNow(o);
  if (!o.slot_ms || slot < 0) return show("clock", o.slot_ms ? "Before genesis" : "No chain yet");
  show("clock", `Slot ${slot} · epoch ${Math.floor(slot / o.slots_per_epoch)}`,
    el("svg", { "aria-hidden": true }, el("rect.data", { height: "100%", width: percent((o.now_ms - o.genesis_ms) % o.slot_ms, o.slot_ms) })));
}

export function showVerdict(tone, headline, ...details) {
  byId("verdict").className = `verdict ${tone}`;
  show("headline", headline);
  show("verdict-details", details);
  document.title = `${headline} · Splitkey`;
}

// idleness returns a headline and its reason, if no validator has duties here.
function idleness(o) {
  const live = o.validators - o.validators_ended;
  if (!o.validators) return ["No validators yet", "They come when a pool seats this operator."];
  if (live <= 0) return ["No validator is left", "Each has exited, or been slashed."];
  if (live <= o.validators_unknown_to_chain + o.validators_doppelganger_checking) {
    return ["No validator has duties yet", "Each waits for the chain, or for its doppelganger check."];
  }
  return [];
}

// judge returns the arguments of showVerdict. It judges nothing itself: it words the operator's own list of concerns.
export function judge(o) {
  const concerns = [...o.problems, ...o.warnings], miss = recentMiss(o);
  const failing = o.peers.filter(peer => !peer.linked || ["absent", "late", "lying"].includes(peer.conduct))
    .map(peer => ({ id: peer.id, conduct: peer.linked || peer.conduct === "lying" ? peer.conduct : "unlinked" }));
  const blamed = miss && !o.advice(miss.reason).ours ? miss.members : failing;
  const evidence = [culprits(o, blamed), miss && el("p", linkTo(miss, "See the last miss"))];

  const [idle, why] = idleness(o);
  if (!concerns.length) {
    if (idle) return ["idle", idle, el("p", why)];
    if (!o.slots.length) return ["idle", "Ready, but no duty has ended yet", el("p", "The operator has no concern so far."), evidence];
    return ["good", "All is well", el("p", "Every peer is linked, no validator is at risk, and no duty was missed of late."), evidence];
  }

  const [first, ...others] = concerns;
  const item = concern => el("li",
    el("p", tag(o.problems.includes(concern) ? "bad" : "warn", concern.name), " ", el("b", prose(sentence(concern.text)), ".")),
    el("p", prose(concern.fix)));
  const headline = o.ready ? `${idle ? `${idle}, and` : "Ready to sign, but"} ${first.text}` : `${sentence(o.verdict.toLowerCase())}: ${first.text}`;
  return [o.ready ? "warn" : "bad", headline, el("p", prose(first.fix)), others.length > 0 && el("ul.rows", others.map(item)), evidence];
}

export function showFigures(o) {
  const figure = (name, value, note, tone) => el(tone ? `div.${tone}` : "div", el("dt", name), el("dd", el("b", value), el("span.note", note)));
  const good = sum(o.slots, done), all = good + sum(o.slots, slot => slot.missed);
  const { stopped, stopped_here: here, brink } = o.risk;
  const waiting = [[o.validators_unknown_to_chain, "not on the chain yet"], [o.validators_doppelganger_checking, "in their doppelganger check"], [o.validators_handing_over, "being handed over"]];
  const notes = [waiting.filter(([n]) => n).map(([n, why]) => `${count(n)} ${why}`).join(", ") || "one share of each",
    o.validators_ended > 0 && `${count(o.validators_ended)} more exited or slashed`];
  const { votes, proposals } = o.on_chain;
  const owed = proposals.included + proposals.missed;
  const unjudged = "none judged by the chain yet";
  const gaps = [proposals.unjudged && `${count(proposals.unjudged)} more could not be judged`,
    proposals.unseen_slots && `the proposers of ${plural(proposals.unseen_slots, "slot")} are not known`].filter(Boolean);
  const span = owed || gaps.length ? ["since the start", ...gaps].join("; ") : unjudged;
  const right = (name, n) => votes.judged
    ? figure(name, fraction(n, votes.judged), `${count(n)} of ${plural(votes.judged, "vote")}, as the chain later showed`)
    : figure(name, "–", unjudged);
  show("figures",
    figure("Validators", count(o.validators - o.validators_ended), notes.filter(Boolean).join("; ")),
    figure("Duties with our part done", all ? fraction(good, all) : "–", all ? `${count(good)} of ${count(all)}, in ${plural(o.slots.length, "slot")}` : "none owed yet", good < 0.99 * all && "bad"),
    stopped
      ? figure("Stopped", count(stopped), `${count(here)} perhaps only here, ${count(o.fenced_validators)}\u00a0fenced`, "bad")
      : figure("One failure from stopping", count(brink), o.ready && !o.warnings.length ? "none has stopped" : "", brink && "warn"),
    figure("Peers linked", `${count(o.links.linked)} of ${count(o.links.peers)}`, `${count(o.peers.filter(peer => peer.lies).length)} caught lying`, o.links.linked < o.links.peers && "warn"),
    right("Right heads", votes.right_head),
    right("Right targets", votes.right_target),
    figure("Blocks in the chain", owed ? `${count(proposals.included)} of ${count(owed)}` : "–", span),
    figure("Blocks missed", owed ? count(proposals.missed) : "–", span, proposals.missed && "bad"));
}

// slotsShown returns a column for each of the last slots that fit, with or without a duty.
export function slotsShown(o) {
  const columns = byId("slots").clientWidth < 560 ? 32 : 64;
  const last = Math.max(slotNow(o), o.slots.at(-1)?.slot ?? 0) || 0;
  return Array.from({ length: columns }, (_, i) => last - columns + 1 + i).map(slot => o.slots.find(s => s.slot === slot) ?? { slot, idle: true });
}

// showSlots draws the duties above a line and their time below it. The chosen slot, or else the last with a duty, is read out.
export function showSlots(o, chosen) {
  const slots = slotsShown(o), baseline = 72, depth = 28;
  const most = Math.max(1, ...slots.filter(s => !s.idle).map(s => done(s) + s.missed));
  const picked = slots.find(s => s.slot === chosen), told = picked ?? slots.findLast(s => !s.idle) ?? slots.at(-1);
  const box = (tone, i, y, height, inset = 0.1) => el(`rect.${tone}`, { x: percent(i + inset, slots.length), width: percent(1 - 2 * inset, slots.length), y, height });
  const tall = n => (n ? Math.max(4, Math.round(baseline * n / most)) : 0); // one miss among a thousand must show
  const label = (i, anchor) => slots[i].slot >= 0 && el("text", { x: i ? "100%" : 0, y: baseline + depth + 18, "text-anchor": anchor }, String(slots[i].slot));
  show("slots", el("svg", { height: baseline + depth + 20, "aria-hidden": true },
    picked && box("chosen", slots.indexOf(picked), -3, baseline + depth + 8, 0),
    slots.map((s, i) => s.idle ? box("idle", i, baseline - 2, 2) : [
      box("good", i, baseline - tall(done(s) + s.missed), tall(done(s) + s.missed) - tall(s.missed)),
      box("bad", i, baseline - tall(s.missed), tall(s.missed)),
      box("pale", i, baseline + 2, Math.ceil(depth * Math.min(s.slowest_ms / o.deadline_ms || 0, 1))),
    ]),
    el("line", { x2: "100%", y1: baseline + depth + 2.5, y2: baseline + depth + 2.5, "stroke-dasharray": "3 3" }),
    label(0, "start"), label(slots.length - 1, "end")));

  const reasons = Object.entries(told.reasons ?? {}).map(([reason, n]) => `${count(n)} missed: ${o.advice(reason).meaning}`);
  const words = told.idle ? "no duty has ended." :
    `${count(done(told))} done${told.slowest_ms ? `, the last after ${ms(told.slowest_ms)} of ${ms(o.deadline_ms)}` : ""}. ${told.missed ? `${reasons.join(". ")}.` : "None missed."}`;
  show("slot-readout", told.slot >= 0 && [el("b", `Slot ${told.slot}: `), words]);
  Object.assign(byId("slots"), {
    ariaValueMin: slots[0].slot, ariaValueMax: slots.at(-1).slot, ariaValueNow: told.slot, ariaValueText: `Slot ${told.slot}: ${words}`,
  });
}
