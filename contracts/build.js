// Compiles the contracts into the files that package anchor embeds. With --check, it only compares.
//
// A contract's address is a hash of its bytecode. So the compiler and its settings are fixed, and the bytecode holds
// no hash of the source: a new comment must not move a contract.
"use strict";

const fs = require("node:fs");
const path = require("node:path");
const solc = require("solc");

const names = ["Anchor", "Claims"];
const folder = path.join(__dirname, "../internal/eth/anchor/code");

const output = JSON.parse(solc.compile(JSON.stringify({
  language: "Solidity",
  sources: Object.fromEntries(names.map((name) =>
    [name, { content: fs.readFileSync(path.join(__dirname, name + ".sol"), "utf8") }])),
  settings: {
    evmVersion: "cancun",
    viaIR: true,
    optimizer: { enabled: true, runs: 200 },
    metadata: { appendCBOR: false, bytecodeHash: "none" },
    outputSelection: { "*": { "*": ["evm.bytecode.object"] } },
  },
})));
if (output.errors) {
  output.errors.forEach((error) => console.error(error.formattedMessage));
  process.exit(1);
}

for (const name of names) {
  const file = path.join(folder, name + ".hex");
  const text = output.contracts[name][name].evm.bytecode.object;
  if (!process.argv.includes("--check")) {
    fs.writeFileSync(file, text + "\n");
  } else if (fs.readFileSync(file, "utf8") !== text + "\n") {
    console.error(`${file} is not what its source compiles to`);
    process.exitCode = 1;
  }
}
