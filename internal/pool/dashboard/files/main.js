// Asks the service every two seconds, and keeps the little that the reader chooses. The page judges nothing itself.
// Paths are relative, for the sake of proxies.

import { followChoice } from "./chart.js";
import { byId, el, show } from "./dom.js";
import { barsOf, showHistory, showSpans } from "./history.js";
import { showIncome, showIncomeSpans } from "./income.js";
import { pageSize, showOperators, showValidators } from "./lists.js";
import { showFigures, showFindings, showHeader, showVerdict, showVerdictOf } from "./summary.js";

const everyMS = 2000, timeoutMS = 6000;

let pool, operators, accounts, answeredAt, chosenBar, chosenIncome;
let history = { epochs: [], bars: [] };
const unfolded = new Set();

async function ask(path) {
  // The address may have a user and a password, which fetch refuses.
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, { signal: AbortSignal.timeout(timeoutMS) });
  if (!response.ok) throw Object.assign(new Error((await response.text()).trim()), { answered: true });
  return response.json();
}

// refreshHistory asks for a long span only when it has gained an epoch.
async function refreshHistory() {
  const span = Number(byId("span").value), news = [span, pool.clock?.epoch, pool.votes_epoch].join();
  const day = history.news === news && span > 225 ? history.day : await ask("v1/history");
  let epochs = day;
  if (span > 225) epochs = history.news === news ? history.epochs : await ask(`v1/history?epochs=${span}`);
  history = { news, day, epochs, bars: barsOf(epochs, span, pool.clock?.epoch ?? 0) };
}

async function refreshValidators() {
  const hash = location.hash, filter = new URLSearchParams(hash.slice(1));
  const found = await ask(`v1/validators?${filter}&limit=${pageSize}`).catch(error => ({ error }));
  if (hash !== location.hash) return;
  if (found.matches && !found.validators.length) { // the list has shrunk, or the address is old
    filter.set("offset", pageSize * Math.floor((found.matches - 1) / pageSize));
    return location.replace(`#${filter}`);
  }
  showValidators(pool, operators, filter, found);
}

function draw() {
  byId("live").hidden = false;
  byId("live").classList.remove("stale");
  showHeader(pool);
  showVerdictOf(pool);
  showFigures(pool, history.day);
  showFindings(pool, unfolded);
  showHistory(pool, history.bars, chosenBar);
  showIncome(pool, accounts, chosenIncome);
  showOperators(pool, operators, unfolded);
}

async function refresh() {
  try {
    [pool, operators] = await Promise.all([ask("v1/pool"), ask("v1/operators")]);
    showSpans(pool);
    showIncomeSpans(pool);
    [accounts] = await Promise.all([ask(`v1/accounts?epochs=${byId("income-span").value}`), refreshHistory()]);
  } catch (error) {
    byId("live").classList.add("stale");
    const since = answeredAt && ` What follows is from ${answeredAt.toLocaleString()}.`;
    if (error.answered) return showVerdict("idle", "Nothing is known now", el("p", error.message, since));
    return showVerdict("bad", "The service does not answer", el("p", "Nothing is known of the pool now.", since));
  }
  answeredAt = new Date();
  draw();
  await refreshValidators();
}

followChoice("history", () => history.bars.length, bar => showHistory(pool, history.bars, chosenBar = bar));
followChoice("income", () => accounts.bars.length, bar => showIncome(pool, accounts, chosenIncome = bar));

byId("income-span").addEventListener("change", () => {
  chosenIncome = undefined;
  refresh().catch(reportError);
});

byId("span").addEventListener("change", () => {
  chosenBar = undefined;
  refresh().catch(reportError);
});

byId("live").addEventListener("click", ({ target: { dataset: { fold } } }) => {
  if (!fold) return;
  if (!unfolded.delete(fold)) unfolded.add(fold);
  showFindings(pool, unfolded);
  showOperators(pool, operators, unfolded);
});

// filterFor takes a whole name before a key, and a key before a part of a name. A name such as "ace" may begin a key too.
async function filterFor(query) {
  if (!query) return {};
  const lower = query.toLowerCase(), having = matches => operators.filter(({ name }) => matches(name.toLowerCase()));
  const named = operators.find(({ name }) => name === query) ?? having(name => name === lower)[0];
  if (named) return { operator: named.id };
  for (const filter of [{ customer: query }, { id: query }]) {
    const found = await ask(`v1/validators?${new URLSearchParams(filter)}&limit=0`).catch(() => ({}));
    if (found.matches) return filter;
  }
  const alike = having(name => name.includes(lower));
  return alike.length === 1 ? { operator: alike[0].id } : { id: query };
}

byId("find").addEventListener("submit", async event => {
  event.preventDefault();
  location.hash = new URLSearchParams(await filterFor(byId("query").value.trim()));
});

addEventListener("hashchange", async () => {
  if (!pool) return;
  await refreshValidators();
  if (!byId("validators-panel").contains(document.activeElement)) byId("validators-panel").focus();
});

for (;;) {
  await refresh().catch(reportError);
  await new Promise(resume => setTimeout(resume, everyMS));
}
