// The chart of past epochs: a bar for what the votes earned, and under it a strip for the worst moment.

import { nameEpochs, showReadout } from "./chart.js";
import { byId, count, el, fraction, percent, plural, show } from "./dom.js";
import { duration, eth, votesTone } from "./words.js";

const mostBars = 75, top = 18, barsHeight = 96, stripHeight = 8;

export function showSpans(pool) {
  if (byId("span").options.length) return;
  const spans = [32, 225, 1575, 6750], epochMS = pool.clock?.epoch_ms ?? 384e3;
  show("span", spans.map(epochs => el("option", { value: epochs }, duration(epochs * epochMS))));
}

const weight = ({ stopped, unknown, brink }) => (stopped * 1e6 + unknown) * 1e6 + brink;

// barsOf adds up the epochs of a span that ends now. An epoch that nobody watched stays a gap.
export function barsOf(epochs, span, now) {
  const each = Math.ceil(span / mostBars), last = Math.floor(now / each), first = last - Math.ceil(span / each) + 1;
  const bars = Array.from({ length: last - first + 1 }, (_, i) => ({
    from: (first + i) * each, to: Math.min((first + i + 1) * each - 1, now),
    paid: 0, owed: 0, included: 0, gwei: 0, proposed: 0, missed: 0,
  }));
  for (const { epoch, votes, blocks, worst } of epochs) {
    const bar = bars[Math.floor(epoch / each) - first];
    if (!bar) continue;
    if (votes?.owed) {
      bar.paid++;
      bar.owed += votes.owed;
      bar.included += votes.included;
      bar.gwei += votes.reward_gwei;
    }
    bar.proposed += blocks?.proposed ?? 0;
    bar.missed += blocks?.missed?.length ?? 0;
    if (worst && (!bar.worst || weight(worst) > weight(bar.worst))) bar.worst = worst;
  }
  return bars;
}

const mean = bar => bar.gwei / bar.paid || 0;
const worstTone = ({ stopped, unknown, brink }) => (stopped ? "bad" : unknown ? "idle" : brink ? "warn" : "good");

function describeWorst(worst) {
  if (!worst) return "Nobody watched the operators.";
  const parts = [worst.stopped && `${count(worst.stopped)} stopped`, worst.unknown && `${count(worst.unknown)} unknown`,
    worst.brink && `${count(worst.brink)} on the brink`].filter(Boolean);
  return parts.length ? `At worst ${parts.join(", ")}${worst.why ? `: ${worst.why}` : ""}.` : "No validator was at risk.";
}

function describe({ clock }, bar) {
  if (bar.from < 0) return ["Before genesis."];
  const votes = bar.paid ? `${fraction(bar.included, bar.owed)} of ${plural(bar.owed, "vote")} earned ${eth(bar.gwei)}. ` : "No votes are known. ";
  const blocks = bar.proposed + bar.missed > 0 && `${count(bar.proposed)} of ${plural(bar.proposed + bar.missed, "block")} proposed. `;
  return [nameEpochs(clock, bar.from, bar.to), votes, blocks, describeWorst(bar.worst)];
}

export function showHistory(pool, bars, chosen) {
  if (!pool.clock) return show("history-readout", "The chain has not begun.");
  const most = Math.max(0, ...bars.map(mean)), least = Math.min(0, ...bars.map(mean));
  const y = gwei => top + barsHeight * ((most - gwei) / (most - least) || 0);
  const zero = most > least ? y(0) : top + barsHeight, stripAt = top + barsHeight + 6;
  const across = i => ({ x: percent(i + 0.1, bars.length), width: percent(0.8, bars.length) });
  const shown = bars[chosen] ? chosen : Math.max(bars.findLastIndex(bar => bar.paid), bars.some(bar => bar.paid) ? 0 : bars.length - 1);
  const span = (bars.at(-1).to + 1 - bars[0].from) * pool.clock.epoch_ms;
  show("history", el("svg", { height: stripAt + stripHeight + 18, "aria-hidden": true },
    bars[chosen] && el("rect.chosen", { x: percent(chosen, bars.length), width: percent(1, bars.length), y: top - 2, height: stripAt + stripHeight - top + 4 }),
    el("text", { y: 11 }, most > 0 ? `${eth(most)} an epoch` : "nothing is known to be earned"),
    [top, zero].map(at => el("line", { x2: "100%", y1: at, y2: at })),
    bars.map((bar, i) => bar.paid > 0 && el(`rect.${votesTone(bar)}`,
      { ...across(i), rx: 1, y: Math.min(y(mean(bar)), zero), height: Math.max(1, Math.abs(y(mean(bar)) - zero)) })),
    bars.map((bar, i) => bar.worst && el(`rect.${worstTone(bar.worst)}`, { ...across(i), rx: 1, y: stripAt, height: stripHeight })),
    el("text", { y: stripAt + stripHeight + 15 }, `${duration(span)} ago`),
    el("text", { x: "50%", y: stripAt + stripHeight + 15, "text-anchor": "middle" }, "strip: worst moment"),
    el("text", { x: "100%", y: stripAt + stripHeight + 15, "text-anchor": "end" }, "now")));
  showReadout("history", bars, shown, describe(pool, bars[shown]));
}
