// What the charts share: choosing a bar by pointer or keyboard, and reading it out.

import { byId, count, el, show } from "./dom.js";

// followChoice calls choose with the number of a chart's bar, or with nothing once the reader leaves the chart.
export function followChoice(id, countBars, choose) {
  const chart = byId(id);
  for (const type of ["pointermove", "pointerdown"]) {
    chart.addEventListener(type, event => {
      const { left, width } = chart.getBoundingClientRect();
      choose(Math.floor(countBars() * (event.clientX - left) / width));
    });
  }
  chart.addEventListener("pointerleave", event => event.pointerType === "mouse" && choose());
  chart.addEventListener("blur", () => choose());
  chart.addEventListener("keydown", event => {
    const step = { ArrowLeft: -1, ArrowDown: -1, ArrowRight: 1, ArrowUp: 1 }[event.key];
    if (!step) return;
    event.preventDefault();
    choose(Math.min(Math.max(Number(chart.ariaValueNow) + step, 0), countBars() - 1));
  });
}

export function showReadout(id, bars, shown, words) {
  show(`${id}-readout`, words);
  Object.assign(byId(id), {
    ariaValueMin: 0, ariaValueMax: bars.length - 1, ariaValueNow: shown, ariaValueText: byId(`${id}-readout`).textContent,
  });
}

export const epochs = (from, to) => (from === to ? `Epoch ${count(from)}` : `Epochs ${count(from)} to ${count(to)}`);

export function nameEpochs(clock, from, to) {
  const began = new Date(clock.genesis_ms + from * clock.epoch_ms).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });
  return [el("b", epochs(from, to)), `, from ${began}. `];
}
