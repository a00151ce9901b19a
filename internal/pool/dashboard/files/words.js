// How the page words and colours the service's names and numbers.

import { count, plural } from "./dom.js";

export const severityTones = { critical: "bad", warning: "warn", note: "idle" };

export const signings = {
  stopped: { tone: "bad", short: "stopped", long: "cannot sign" },
  unknown: { tone: "idle", short: "unknown", long: "not known to sign" },
  brink: { tone: "warn", short: "brink", long: "one failure from stopping" },
  safe: { tone: "good", short: "safe", long: "safe" },
  new: { tone: "idle", short: "new", long: "not yet needed" },
  ended: { tone: "idle", short: "ended" },
};

export const statuses = {
  slashed: "slashed", unknown: "status unknown", not_deposited: "not deposited",
  deposit_queued: "with a deposit in the queue", pending: "waiting to start", active: "active", exiting: "exiting", exited: "exited",
};

export const votes = { missed: "missed", included: "wrong target", target: "no head reward", head: "paid in full" };

export const causeWords = cause => cause.replaceAll("_", " ");

// eth keeps three digits, or all that stand before the point.
export function eth(gwei) {
  const ether = gwei / 1e9;
  const digits = Math.abs(ether) >= 100 ? count(Math.round(ether)) : ether.toLocaleString("en", { maximumSignificantDigits: 3 });
  return `${digits.replace("-", "−")}\u00a0ETH`;
}

export function duration(ms) {
  const units = [["day", 86400e3], ["hour", 3600e3], ["minute", 60e3]];
  const [unit, length] = units.find(([, length]) => ms >= 1.5 * length) ?? units.at(-1);
  return plural(Math.max(1, Math.round(ms / length)), unit);
}

// votesTone goes by the promise that 99% of duties land.
export const votesTone = ({ included, owed }) => (included >= 0.99 * owed ? "good" : included >= 0.9 * owed ? "warn" : "bad");

export const linkTo = filter => ({ href: `#${new URLSearchParams(filter)}` });
