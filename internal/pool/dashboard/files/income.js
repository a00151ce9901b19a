// The pool's accounts: a bar for the income of each span, and under it a strip for its duties.
// Amounts come as strings of digits. The page rounds them; `splitkey pool report` is exact.

import { epochs, nameEpochs, showReadout } from "./chart.js";
import { byId, count, el, percent, plural, prose, show, tag } from "./dom.js";
import { duration, eth, votesTone } from "./words.js";

const top = 18, barsHeight = 120, stripHeight = 8, stripAt = top + barsHeight + 6, mostGaps = 5;

export function showIncomeSpans({ clock }) {
  if (byId("income-span").options.length) return;
  const spans = [225, 6750, 82125].map(span => el("option", { value: span }, duration(span * (clock?.epoch_ms ?? 384e3))));
  show("income-span", el("option", { value: "" }, "the pool's life"), spans);
}

const length = span => span.to_epoch - span.from_epoch + 1;

function sumOf(bars) {
  const sum = name => bars.reduce((total, bar) => total + Number(bar[name]), 0);
  return {
    booked: sum("epochs_booked"), consensus: sum("consensus_gwei"), execution: sum("execution_gwei"),
    due: sum("duties_due"), missed: sum("duties_missed"), blocks: sum("blocks"),
    length: bars.reduce((total, bar) => total + length(bar), 0),
  };
}

function describe(sum) {
  if (!sum.booked) return "Not booked, so the income is not known.";
  return [el("b", eth(sum.consensus + sum.execution)), `: ${eth(sum.consensus)} to the validators, and ${eth(sum.execution)} `,
    `to the fee recipients from ${plural(sum.blocks, "block")}. ${count(sum.missed)} of ${plural(sum.due, "duty", "duties")} missed.`,
    sum.booked < sum.length && ` This leaves out ${plural(sum.length - sum.booked, "epoch that is", "epochs that are")} not booked.`];
}

function warnings({ gaps, problem }) {
  return [
    problem && el("p", tag("warn", "not up to date"), " ", problem),
    gaps.slice(-mostGaps).map(gap => el("p", tag("warn", "not booked"), ` ${epochs(gap.from_epoch, gap.to_epoch)}: ${gap.detail}`)),
    gaps.length > mostGaps && el("p.note", prose(`\`splitkey pool report --json\` names ${plural(gaps.length - mostGaps, "earlier gap")}.`)),
  ];
}

// chart draws the mean of each bar's booked epochs, so that a gap does not look like a loss.
function chart(clock, bars, chosen) {
  const sums = bars.map(bar => sumOf([bar]));
  const heights = sums.map(({ booked, consensus, execution }) => [consensus, Math.max(0, consensus) + execution].map(gwei => gwei / booked || 0));
  const most = Math.max(0, ...heights.flat()), least = Math.min(0, ...heights.flat());
  const y = gwei => top + barsHeight * (most > least ? (most - gwei) / (most - least) : 1);
  const rect = (tone, i, from, to) =>
    el(`rect.${tone}`, { x: percent(i + 0.1, bars.length), width: percent(0.8, bars.length), y: Math.min(from, to), height: Math.abs(to - from) });
  const caption = stripAt + stripHeight + 15;
  return el("svg", { height: caption + 3, "aria-hidden": true },
    bars[chosen] && el("rect.chosen", { x: percent(chosen, bars.length), width: percent(1, bars.length), y: top - 2, height: caption - top - 11 }),
    el("text", { y: 11 }, `${eth(most)} an epoch`),
    [top, y(0)].map(at => el("line", { x2: "100%", y1: at, y2: at })),
    sums.map((sum, i) => [
      sum.booked < sum.length && rect("idle", i, top, top + barsHeight),
      sum.booked > 0 && [rect("data", i, y(0), y(heights[i][0])), rect("pale", i, y(Math.max(0, heights[i][0])), y(heights[i][1]))],
      sum.due > 0 && rect(votesTone({ owed: sum.due, included: sum.due - sum.missed }), i, stripAt, stripAt + stripHeight),
    ]),
    el("text", { y: caption }, `${duration((clock.epoch - bars[0].from_epoch) * clock.epoch_ms)} ago`),
    el("text", { x: "50%", y: caption, "text-anchor": "middle" }, "strip: duties done"),
    el("text", { x: "100%", y: caption, "text-anchor": "end" }, "last final"));
}

export function showIncome({ clock }, accounts, chosen) {
  const { bars } = accounts, isEmpty = !clock || !bars.length;
  byId("income").hidden = isEmpty;
  show("income-sums", el("p", isEmpty ? "No epoch is booked yet." : describe(sumOf(bars))), warnings(accounts));
  if (isEmpty) return show("income-readout");
  const shown = bars[chosen] ? chosen : bars.length - 1, bar = bars[shown];
  show("income", chart(clock, bars, chosen));
  showReadout("income", bars, shown, [nameEpochs(clock, bar.from_epoch, bar.to_epoch), describe(sumOf([bar]))]);
}
