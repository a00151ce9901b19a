// Misses, one duty's timeline, and the latency of the phases.

import { count, el, ms, percent, plural, prose, rowHead, sentence, show, table, tag } from "./dom.js";

export const tones = { present: "good", late: "warn", absent: "bad", lying: "bad", unlinked: "bad", unjudged: "idle" };

const phases = {
  wait: "for the slot's block", fetch: "data from our beacon node", agree: "consensus", sign: "record, fsync and sign",
  collect: "the members' partials", submit: "to our beacon node",
};

const blamed = members => members.filter(member => member.conduct !== "present" && member.conduct !== "unjudged");

// addressOf is the fragment that opens a duty's timeline.
export const addressOf = duty => "#" + new URLSearchParams({ validator: duty.validator, slot: duty.slot, kind: duty.kind });

export const linkTo = (duty, text) => el("a", { href: addressOf(duty) }, text);

// culprits names whoever is to blame: this operator, or the first few members that failed.
export function culprits(o, members, ours, most = 6) {
  if (ours) return el("p.tags", tag("bad", "the fault is on our side"));
  const all = blamed(members);
  return all.length > 0 && el("p.tags",
    all.slice(0, most).map(member => tag(tones[member.conduct], `${o.nameOf(member.id)} ${member.conduct}`)),
    all.length > most && el("span.note", `and ${all.length - most} more`));
}

// showMisses puts together the misses that have the same reason, newest first.
export function showMisses(o) {
  show("misses-total", o.total.missed > 0 && `${count(o.total.missed)} since the start`);
  if (!o.misses.length) return show("misses", el("p.quiet", "No duty has been missed since the start."));
  const reasons = new Set([...o.misses.map(miss => miss.reason), ...Object.keys(o.total.reasons ?? {})]);
  show("misses", el("ul.rows", [...reasons].map(reason => {
    const advice = o.advice(reason), misses = o.misses.filter(miss => miss.reason === reason);
    const members = new Map(misses.flatMap(miss => blamed(miss.members)).reverse().map(member => [member.id, member]));
    const times = id => misses.filter(miss => blamed(miss.members).some(member => member.id === id)).length;
    return el("li",
      el("div.spread", el("h3", sentence(advice.meaning)), el("span.note", el("code", reason), ` × ${count(o.total.reasons?.[reason] ?? misses.length)}`)),
      culprits(o, [...members.values()].sort((a, b) => times(b.id) - times(a.id) || a.id - b.id), advice.ours && reason !== "cut_off"),
      el("p.note", prose(advice.fix)),
      misses.length > 0 && el("p.note.tags", `Last in slot ${misses[0].slot}:`,
        misses.filter(miss => miss.slot === misses[0].slot).slice(0, 3).map(miss => linkTo(miss, `${miss.validator}'s ${miss.kind}`))));
  })));
}

// span is a bar that is never too thin to see.
const span = (tone, from, to, end) => el(`rect.${tone}`, { x: percent(from, end), width: percent(Math.max(to - from, end / 100), end), height: "100%" });
const track = (...bars) => el("td", el("svg", { "aria-hidden": true }, bars));
const phase = name => rowHead(el("span", { title: phases[name] ?? "" }, name));

// showDuty draws one duty, with links to the others that were found.
export function showDuty(o, duty, others, absent) {
  if (!duty) return show("duty", el("p.quiet", absent));
  const missed = duty.outcome === "missed", advice = o.advice(duty.reason);
  const end = Math.max(1, ...duty.steps.map(step => step.to_ms));
  const moment = time => el("td.number", time ? ms(time) : el("span.quiet", "–"));
  show("duty",
    el("div.spread", el("h3", `Validator ${duty.validator}'s ${duty.kind}, slot ${duty.slot}`), tag(missed ? "bad" : "good", duty.outcome)),
    el("p.note", missed && `${sentence(advice.meaning)}. `, duty.detail && [el("code", duty.detail), ". "],
      duty.outcome === "signed" && "We released our partial; other members collect. ",
      duty.payload && `Its payload's source is ${duty.payload.source}${duty.payload.value_gwei === null ? "" : `, and its value ${count(duty.payload.value_gwei)} gwei`}. `,
      `Due at ${ms(duty.due_ms)}`, duty.round > 1 && `; consensus reached round ${duty.round}`, "."),
    duty.steps.length > 0 && table("table.gantt", [["th", "Phase"], ["th", `0 to ${ms(end)}`], ["th.number", "Took"]], duty.steps.map(step => [
      phase(step.phase), track(span(step.unfinished ? "bad" : step.phase === "wait" ? "idle" : "data", step.from_ms, step.to_ms, end)),
      el("td.number", step.unfinished ? el("span.loud.bad", "stuck") : ms(step.to_ms - step.from_ms)),
    ])),
    table("table", [["th", "Member"], ["th", "Was"], ["th.number", "Heard at"], ["th.number", "Partial at"]], duty.members.map(member => [
      rowHead(o.nameOf(member.id)),
      el("td", member.conduct === "unjudged" ? el("span.quiet", "–") : tag(tones[member.conduct], member.conduct)),
      moment(member.heard_ms), moment(member.partial_ms),
    ])),
    others.length > 0 && el("p.note.tags", "Also:", others.slice(0, 6).map(other => linkTo(other, `${other.kind} in ${other.slot}`))));
}

export function showLatency(o) {
  const rows = o.latency.filter(row => row.count);
  if (!rows.length) return show("latency", el("p.quiet", "No attestation has been timed yet."));
  // Waiting for the block is none of our doing, and would dwarf the rest.
  const ours = row => row.phase !== "wait", end = Math.max(...rows.filter(ours).map(row => row.p99_ms));
  show("latency", table("table.gantt", [["th", "Phase"], ["th", plural(rows[0].count, "attestation")], ["th.number", "p50"], ["th.number", "p99"]], rows.map(row => [
    phase(row.phase), ours(row) ? track(span("pale", 0, row.p99_ms, end), span("data", 0, row.p50_ms, end)) : el("td.note", "for the block"),
    el("td.number", ms(row.p50_ms)), el("td.number", ms(row.p99_ms)),
  ])));
}
