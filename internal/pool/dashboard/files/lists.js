// The operators and the validators. The service sends both worst first, and the validators a page at a time.

import { byId, count, el, fraction, rowHead, show, table, tag } from "./dom.js";
import { causeWords, linkTo, signings, statuses, votes } from "./words.js";

export const pageSize = 12;
const operatorsShown = 6;

const toneOf = operator => (operator.seats_stopped ? "bad" : operator.trouble ? "warn" : "good");

function operatorRow(operator) {
  const { id, name, trouble, seats, seats_failing: failing, seats_stopped: stopped, votes_owed: owed, votes_missed: missed } = operator;
  return [
    rowHead(el("a", linkTo({ operator: id }), name), operator.tpm ? el("span.quiet", " TPM") : ""),
    el("td.state", el(`span.${toneOf(operator)}.loud`, trouble ? causeWords(trouble) : "ready")),
    el("td.number", count(seats)),
    el("td.number", stopped ? el("span.bad.loud", count(stopped)) : el("span.quiet", "0")),
    // A committee's votes land without a member that fails, and so say nothing of that member.
    el("td.number.wide", owed && !failing ? fraction(owed - missed, owed) : el("span.quiet", "unknown")),
  ];
}

export function showOperators(pool, operators, unfolded) {
  const having = tone => operators.filter(operator => toneOf(operator) === tone).length;
  show("operators-legend", Object.entries({ good: "ready", warn: "failing", bad: "at fault for a stop" })
    .map(([tone, text]) => having(tone) > 0 && el(`li.${tone}`, `${count(having(tone))} ${text}`)));
  byId("mosaic").classList.toggle("few", operators.length <= 64);
  show("mosaic", operators.toSorted((a, b) => a.id - b.id).map(operator => el(`a.${toneOf(operator)}`, {
    ...linkTo({ operator: operator.id }), tabindex: -1, title: `${operator.name}: ${causeWords(operator.trouble ?? "ready")}`,
  })));
  const open = unfolded.has("operators");
  const headings = [["th", "Operator"], ["th", "State"], ["th.number", "Seats"], ["th.number", "Stopped"],
    ["th.number.wide", `Committees' votes in ${pool.votes_epoch === undefined ? "one epoch" : `epoch ${pool.votes_epoch}`}`]];
  show("operators",
    table("table", headings, (open ? operators : operators.slice(0, operatorsShown)).map(operatorRow)),
    operators.length > operatorsShown &&
      el("button.more", { type: "button", "data-fold": "operators" }, open ? "Show fewer" : `Show all ${count(operators.length)}`));
}

function showFilters(pool, nameOf, filter) {
  const chosen = new URLSearchParams([...filter].filter(([name]) => name !== "offset")).toString();
  const all = Object.values(pool.signing).reduce((sum, n) => sum + n);
  const choices = [[{}, all, "in all"],
    ...Object.entries(signings).filter(([, { long }]) => long).map(([signing, { long }]) => [{ signing }, pool.signing[signing], long]),
    ...Object.entries(statuses).map(([status, text]) => [{ status }, pool.status[status], text])];
  const isChosen = ([choice]) => new URLSearchParams(choice).toString() === chosen;
  const own = [...new URLSearchParams(chosen)].map(([name, value]) => (name === "operator" ? nameOf(Number(value)) : name === "customer" ? value : causeWords(value)));
  show("filters",
    choices.filter(choice => choice[1] > 0 || isChosen(choice)).map(choice =>
      el("a", { ...linkTo(choice[0]), ...(isChosen(choice) && { "aria-current": true }) }, el("b", count(choice[1])), ` ${choice[2]}`)),
    !choices.some(isChosen) && el("a", { ...linkTo({}), "aria-current": true }, `${own.join(", ")} ✕`));
}

function validatorRow(nameOf, v) {
  const failing = v.members.filter(member => member.trouble).map(member => `${nameOf(member.id)} (${causeWords(member.trouble)})`);
  if (v.causes?.includes("broken_link")) failing.push("a link is broken");
  const state = v.status === "slashed" ? { tone: "bad", short: "slashed" } : signings[v.signing];
  const key = el("code", { title: v.pubkey }, v.pubkey.slice(0, 10));
  return [
    v.index === undefined ? rowHead(key) : rowHead(String(v.index), el("span.wide", " ", key)),
    el("td", tag(state.tone, state.short)),
    el("td", v.signing !== "ended" && [el("span.quiet", `${v.members_ready} of ${v.members.length} ready`), failing.length > 0 && "; "],
      failing.join(", ")),
    el("td.wide.short", statuses[v.status]),
    el("td.wide.short", v.vote === "missed" ? el("span.bad.loud", "missed") : votes[v.vote] ?? el("span.quiet", "–")),
    el("td.wide.number", v.balance_gwei === undefined ? el("span.quiet", "–") : `${(v.balance_gwei / 1e9).toFixed(4)}\u00a0ETH`),
  ];
}

export function showValidators(pool, operators, filter, { error, matches, validators }) {
  const names = new Map(operators.map(({ id, name }) => [id, name])), nameOf = id => names.get(id) ?? `operator ${id}`;
  showFilters(pool, nameOf, filter);
  if (error) return show("validators", el("p.quiet", error.answered ? error.message : "The service does not answer, so this list is not known."));
  if (!matches) return show("validators", el("p.quiet", "No validator matches."));
  const offset = Number(filter.get("offset")), end = offset + validators.length;
  const turn = (to, text) => el("a", linkTo({ ...Object.fromEntries(filter), offset: to }), text);
  const headings = [["th", "Validator"], ["th", "Signing"], ["th", "Members"], ["th.wide", "Status"], ["th.wide", "Last vote"], ["th.wide.number", "Balance"]];
  show("validators",
    table("table", headings, validators.map(v => validatorRow(nameOf, v))),
    matches === 1 && validators.map(v => el("p.note", el("code", v.pubkey), `: ${statuses[v.status]}, generation ${v.generation}, with `,
      v.members.map(member => nameOf(member.id)).join(", "), ".")),
    el("p.pages.note", el("span", `${count(Math.min(offset + 1, end))} to ${count(end)} of ${count(matches)}`),
      el("span", offset > 0 && turn(Math.max(0, offset - pageSize), "Previous"), end < matches && turn(end, "Next"))));
}
