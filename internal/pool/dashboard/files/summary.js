// The top of the page: the verdict, the four figures, and what to do.

import { byId, count, el, fraction, plural, prose, show, tag } from "./dom.js";
import { duration, linkTo, severityTones, votesTone } from "./words.js";

const casesShown = 3;

export function showHeader(pool) {
  show("name", pool.pool);
  show("clock", pool.clock ? `epoch ${count(pool.clock.epoch)}, slot ${count(pool.clock.slot)}` : "before genesis");
}

export function showVerdict(tone, headline, ...details) {
  byId("verdict").className = `verdict ${tone}`;
  show("headline", headline);
  show("verdict-details", details);
  document.title = `${headline} · Splitkey`;
}

export function showVerdictOf(pool) {
  const tone = { bad: "bad", unknown: "idle", look: "warn", well: "good" }[pool.verdict];
  const worst = pool.verdict !== "well" && pool.findings.find(finding => finding.severity !== "note" || finding.stopped);
  const named = worst && worst.cases.slice(0, casesShown), others = worst && worst.cases.length + worst.more_cases - named.length;
  showVerdict(tone, pool.headline, worst && [
    el("p", el("b", `${worst.title}: `), named.map(({ text }) => text).join("; "), others > 0 && ` (and ${count(others)} more)`, "."),
    el("p", prose(worst.fix))]);
}

const figure = (title, tone, value, ...note) => el("div", el("dt", title), el(`dd.${tone}`, el("b", value), el("span.note", note)));

function votesFigure({ votes, votes_epoch: epoch, clock }) {
  if (!votes) return figure("Votes included", "idle", "unknown", "the chain pays for a vote two epochs later");
  const title = `Votes included, ${duration((clock.epoch - epoch) * clock.epoch_ms)} ago`;
  if (!votes.owed) return figure(title, "idle", "none owed", `in epoch ${count(epoch)}`);
  const heads = votes.leak ? "heads unknown" : `${fraction(votes.right_head, votes.owed)} right head`;
  return figure(title, votesTone(votes), fraction(votes.included, votes.owed),
    `${fraction(votes.right_target, votes.owed)} right target, ${heads}`);
}

function signingFigure({ signing: { safe, brink, stopped, unknown } }) {
  const all = safe + brink + stopped + unknown;
  const rest = [stopped && el("a", linkTo({ signing: "stopped" }), `${count(stopped)} stopped`),
    stopped && unknown && ", ", unknown && el("a", linkTo({ signing: "unknown" }), `${count(unknown)} unknown`)];
  return figure("Can sign", stopped ? "bad" : unknown || !all ? "idle" : "good", count(safe + brink),
    `of ${count(all)}`, all > safe + brink && "; ", rest.filter(Boolean));
}

function brinkFigure({ signing: { safe, brink } }) {
  const title = "One failure from stopping";
  if (!brink) return figure(title, safe ? "good" : "idle", "0", safe ? `${count(safe)} can lose a member` : "none is known to sign");
  return figure(title, "warn", count(brink), el("a", linkTo({ signing: "brink" }), "see which"), `; ${count(safe)} are safe`);
}

function balanceFigure(pool, day) {
  const counted = day.filter(epoch => epoch.blocks && epoch.epoch + 225 > pool.clock?.epoch);
  const proposed = counted.reduce((sum, { blocks }) => sum + blocks.proposed, 0);
  const missed = counted.reduce((sum, { blocks }) => sum + (blocks.missed?.length ?? 0), 0);
  const done = proposed + missed ? `${count(proposed)} of ${plural(proposed + missed, "block")}` : "no block owed";
  const unjudged = counted.reduce((sum, { blocks }) => sum + (blocks.unjudged ?? 0), 0);
  const others = unjudged ? `; ${count(unjudged)} more went to other proposers` : "";
  const blocks = counted.length ? `${done} in ${duration(counted.length * pool.clock.epoch_ms)}${others}` : "blocks unknown";
  const known = pool.balance_gwei !== undefined;
  return figure("Balance in ETH", known ? "data" : "idle", known ? count(Math.round(pool.balance_gwei / 1e9)) : "unknown", blocks);
}

export function showFigures(pool, day) {
  show("figures", votesFigure(pool), signingFigure(pool), brinkFigure(pool), balanceFigure(pool, day));
}

function caseRow(finding, { operator, text, validators, stopped }) {
  const filter = { cause: finding.cause, ...(operator && { operator }) };
  const tally = stopped ? el("span.bad.loud", `${count(stopped)} stopped`) : validators > 0 && el("span.quiet", count(validators));
  return el("li", validators ? el("a", linkTo(filter), prose(text)) : el("span", prose(text)), el("span.number", tally));
}

function findingRow(finding, unfolded) {
  const open = unfolded.has(finding.cause), all = finding.cases.length + finding.more_cases;
  const cases = open ? finding.cases : finding.cases.slice(0, casesShown);
  return el("li",
    el("div.spread",
      el("h3", tag(severityTones[finding.severity], finding.severity), finding.title),
      finding.validators > 0 && el("a.note", linkTo({ cause: finding.cause }), plural(finding.validators, "validator"))),
    el("ul.cases", cases.map(one => caseRow(finding, one)),
      open && finding.more_cases > 0 && el("li.quiet", `and ${count(finding.more_cases)} more`)),
    all > casesShown && el("button.more", { type: "button", "data-fold": finding.cause }, open ? "Show fewer" : `Show ${count(all - casesShown)} more`),
    el("p.fix", prose(finding.fix)));
}

export function showFindings(pool, unfolded) {
  show("findings", pool.findings.length
    ? el("ul.rows", pool.findings.map(finding => findingRow(finding, unfolded)))
    : el("p.quiet", "Nothing was found."));
  byId("rule-panel").hidden = !pool.standing_rule;
  show("rule", pool.standing_rule?.map(line => el("p", prose(line))));
}
