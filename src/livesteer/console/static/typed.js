// Reading the numbers that people type. Text that could mean two things is refused, never guessed at.
//
// The browser's own number input won't do: it drops the keys that it dislikes, so "0,5" becomes 5 and "2k" 2.

import { clip } from "./format.js";
import { parse, TOKENS } from "./wire.js";

const DECIMAL = /^[+-]?(\d+\.?\d*|\.\d+)(e[+-]?\d+)?$/i;
const WHOLE = /^[+-]?\d+$/;

const plain = (text) => text.trim().replaceAll("−", "-");
const quoted = (text) => `“${clip(text, 40)}”`;

/** A finite number, or a BigInt if it is whole and a double would round it. Throws, naming `name`. */
export function readNumber(name, typed) {
  const text = plain(typed);
  if (!DECIMAL.test(text)) {
    const advice = text.includes(",") ? "with a point for decimals and no commas" : "with no unit or suffix";
    throw new Error(`${name} must be a number such as 0.5 or 2e3, ${advice}; not ${quoted(text)}`);
  }
  const value = Number(text);
  if (!Number.isFinite(value) || (value === 0 && /^[^e]*[1-9]/i.test(text)))
    throw new Error(`${name} is beyond what a 64-bit number can hold: ${quoted(text)}`);
  return WHOLE.test(text) && !Number.isSafeInteger(value) ? BigInt(text) : value;
}

/** Numbers with commas between, or JSON. `mayBeOne` says that a single number would do. */
export function readStructure(name, typed, mayBeOne) {
  const text = plain(typed);
  if (!text.startsWith("{")) checkCommas(name, text, mayBeOne);
  if (!/^[[{]/.test(text)) return text.split(",").map((part) => readNumber(`each part of ${name}`, part));
  try {
    JSON.parse(text); // Its error quotes the text as it was typed.
    const value = parse(text);
    for (const [token] of text.matchAll(TOKENS)) if (!token.startsWith('"')) readNumber(name, token);
    return value;
  } catch (error) {
    throw error instanceof SyntaxError ? new Error(`${name} is not valid JSON: ${error.message}`) : error;
  }
}

/** "0,5, 1,5" and "1,000" have commas inside their numbers, and so may a lone "0,5". */
function checkCommas(name, text, mayBeOne) {
  const mixed = /\d,\d/.test(text) && /\d\s*,\s+[-+.\d]/.test(text);
  if (mixed || /\d,0\d/.test(text) || (mayBeOne && /^[+-]?\d+,\d+$/.test(text)))
    throw new Error(
      `${name} can be read in two ways: ${quoted(text)}. Use a point for decimals, and “, ” between numbers`,
    );
}
