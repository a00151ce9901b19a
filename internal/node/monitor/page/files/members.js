// Peers, validators at risk, and beacon nodes.

import { count, el, rowHead, fraction, sentence, show, table, tag } from "./dom.js";
import { tones } from "./duties.js";

// A list shows so many rows until it is unfolded.
const fewRows = 6;

// showList takes the true length of a list, of which the operator sends only the worst.
function showList(id, unfolded, items, total, headings, cells) {
  const open = unfolded.has(id);
  show(id, table("table", headings, (open ? items : items.slice(0, fewRows)).map(cells)),
    items.length > fewRows && el("button", { type: "button", "data-fold": id, "aria-expanded": open },
      open ? "Show fewer" : items.length < total ? `Show the worst ${items.length}` : `Show all ${items.length}`));
}

export function showPeers(o, unfolded) {
  if (!o.peers.length) return show("peers", el("p.quiet", "This operator sits with nobody yet."));
  const rate = (n, peer) => el("td.number", n ? fraction(n, peer.duties) : el("span.quiet", "–"));
  const headings = [["th", "Peer"], ["th", "Now"], ["th.number.wide", "Seats"], ["th.number", "Absent"], ["th.number", "Late"], ["th.number", "Lies"]];
  showList("peers", unfolded, o.peers, o.links.peers, headings, peer => [
    rowHead(el("span", { title: `${peer.id} at ${peer.address}, release ${peer.profile?.release ?? "unknown"}` }, o.nameOf(peer.id))),
    el("td", el("span.tags", !peer.linked && tag("bad", "unlinked"), o.links.twins?.includes(peer.id) && tag("bad", "twin"),
      peer.relayed && tag("idle", "forwarded"),
      o.links.stream_only?.includes(peer.id) && tag("idle", "no\u00a0UDP"),
      (peer.linked || peer.conduct === "lying") && (peer.conduct === "unjudged" ? tag("idle", "linked") : tag(tones[peer.conduct], peer.conduct))),
      peer.why_unlinked && el("p.note", peer.why_unlinked)),
    el("td.number.wide", count(peer.seats)), rate(peer.absent, peer), rate(peer.late, peer),
    el("td.number", peer.lies ? el("span.loud.bad", count(peer.lies)) : el("span.quiet", "–")),
  ]);
}

export function showRisk(o, unfolded) {
  const { stopped, brink, validators } = o.risk;
  show("risk-total", validators.length > 0 && `${count(stopped)} stopped, ${count(brink)} on the brink, ${count(o.fenced_validators)} fenced`);
  if (!validators.length) return show("risk", el("p.quiet", o.ready ? "None is fenced, and each can lose a member." : "Not known while this operator is not ready."));
  showList("risk", unfolded, validators, stopped + brink, [["th", "Validator"], ["th", "Now"], ["th", "Failing"]], v => [
    el("td", el("a", { href: `#validator=${v.index}` }, String(v.index))),
    el("td", el("span.tags", v.spare < 0 ? tag("bad", "stopped") : v.failing.includes(o.operator) ? tag("bad", "stopped\u00a0here") : tag("warn", "brink"), v.fenced && tag("warn", "fenced"))),
    el("td", v.failing.map(o.nameOf).join(", "), el("span.quiet", ` (${v.failing.length}\u00a0of\u00a0${v.members})`)),
  ]);
}

export function showBeacons(o) {
  show("finality", sentence(o.finality.text), ".");
  show("beacons", el("ul.rows", o.beacon_nodes.map((node, i) => {
    const about = (concerns, tone) => concerns.filter(concern => concern.node === node.address).map(concern => tag(tone, concern.name));
    const tags = [...about(o.problems, "bad"), ...about(o.warnings, "warn")];
    return el("li",
      el("div.spread", el("code", node.address), el("span.tags", node.problem ? tag("bad", "unusable") : tags.length ? tags : tag("good", "usable"))),
      el("p.note", node.problem ?? (node.head ? `Head at slot ${node.head}` : "No head yet"), o.clock_texts[i] && `; ${o.clock_texts[i]}`));
  })));
}
