// Messages as the WebSocket carries them. An array becomes {data, shape}, and whole numbers keep all 64 bits.

const ARRAYS = {
  float64: Float64Array,
  float32: Float32Array,
  bool: Uint8Array,
  int64: BigInt64Array,
  int32: Int32Array,
  int16: Int16Array,
  int8: Int8Array,
  uint64: BigUint64Array,
  uint32: Uint32Array,
  uint16: Uint16Array,
  uint8: Uint8Array,
};

const MESSAGE_BYTES_MAX = 1 << 20;
const withFloats = new WeakSet(); // the lists that were parsed from one such as [1.0, 2.0]

/** A list, perhaps of lists, whose numbers must not be taken for whole ones. Messages may hold it. */
export const asFloats = (list) => ({ $floats: list });
export const hadFloats = (list) => Array.isArray(list) && (withFloats.has(list) || list.some(hadFloats));

const nameOrders = new WeakMap(); // JavaScript puts names that are whole numbers first, and in rising order.

/** The names of an object, in the order of the text that it was parsed from. */
export const namesOf = (object) => nameOrders.get(object) ?? Object.keys(object);

// Some of the browsers can neither read nor write a number's own digits in JSON. So those that a JavaScript number
// would change pass through as strings, after a mark that no user's text has.
const MARK = `number${crypto.getRandomValues(new Uint32Array(4)).join("x")}:`;
const MARKED = new RegExp(`"${MARK}([^"]*)"`, "g");
export const TOKENS = /"[^"\\]*(?:\\.[^"\\]*)*"|-?(?:0|[1-9]\d*)(\.\d+)?([eE][+-]?\d+)?/g; // strings and numbers

const stringify = (value, replace) => JSON.stringify(value, replace)?.replace(MARKED, "$1");
const float = (value) => MARK + Number(value).toExponential();

/** JavaScript would write 1e20 as 21 digits, which the other end takes for a whole number that is too large. */
function exactly(value) {
  if (typeof value === "number") return Number.isInteger(value) && !Number.isSafeInteger(value) ? float(value) : value;
  if (typeof value !== "bigint") return value;
  return value >= -(2n ** 63n) && value < 2n ** 64n ? MARK + value : float(value);
}

export const randomName = () => [...crypto.getRandomValues(new Uint32Array(4))].map((it) => it.toString(16)).join("-");

/** Text that `parse` reads back. */
export const encode = (value) => stringify(value, (_, part) => exactly(part));

/** Throws if a gateway couldn't tell which request the text is: it would never be answered. */
export function encodeMessage(message) {
  const floats = (item) => (Array.isArray(item) ? item.map(floats) : /^-?\d+$/.test(item) ? float(item) : item);
  const text = stringify(message, (key, value) => {
    if (!key.isWellFormed() || value?.isWellFormed?.() === false) throw new Error("The text has half of a character");
    return value?.$floats ? floats(value.$floats) : exactly(value);
  });
  if (new Blob([text]).size > MESSAGE_BYTES_MAX)
    throw new Error("The request is over 1 MiB. Send large arrays and regions from the Python client");
  return text;
}

/** A file's or blob's bytes, as JSON carries them. */
export function toBase64(blob) {
  return new Promise((resolve, reject) => {
    const reader = new FileReader();
    reader.onload = () => resolve(reader.result.split(",")[1] ?? "");
    reader.onerror = () => reject(new Error("The file can't be read, or has changed. Choose it again"));
    reader.readAsDataURL(blob);
  });
}

/** From an object each of whose names begins with its place in the text, and a space. */
function withOwnNames(placed) {
  const entries = Object.entries(placed).map(([name, value]) => [name.slice(name.indexOf(" ") + 1), value]);
  const [object, names, seen] = [Object.fromEntries(entries), entries.map(([name]) => name), new Set()];
  for (const name of names) {
    if (seen.has(name))
      throw new Error(`The name “${name}” is given twice in one JSON object; give each entry its own`);
    seen.add(name);
  }
  nameOrders.set(object, names);
  return object;
}

/** Unlike JSON.parse, it throws at a name that is given twice, where that keeps only the last. */
export function parse(text, revive = (value) => value) {
  const colon = /\s*:/y;
  const mark = (token, fraction, exponent, at) => {
    colon.lastIndex = at + token.length;
    if (token.startsWith('"')) return colon.test(text) ? `"${at} ${token.slice(1)}` : token;
    const wouldChange = Number.isInteger(+token) && (fraction || exponent || !Number.isSafeInteger(+token));
    return wouldChange ? `"${MARK}${token}"` : token;
  };
  return JSON.parse(text.replace(TOKENS, mark), function (key, value) {
    if (key.startsWith(MARK)) throw new SyntaxError("a name needs quotes");
    if (value?.constructor === Object) return revive(withOwnNames(value));
    const digits = typeof value === "string" && value.startsWith(MARK) ? value.slice(MARK.length) : null;
    if (/^-?\d+$/.test(digits)) return BigInt(digits);
    if (!digits && (typeof value !== "number" || Number.isInteger(value))) return revive(value);
    if (Array.isArray(this)) withFloats.add(this);
    if (digits) return revive(Number(digits));
    return revive(value);
  });
}

export function decode(frame) {
  if (typeof frame === "string") return parse(frame);
  const length = new DataView(frame).getUint32(0, true);
  return parse(new TextDecoder().decode(new Uint8Array(frame, 4, length)), (value) => {
    if (!value?.$array) return value;
    const count = value.shape.reduce((product, size) => product * size, 1);
    return { data: new ARRAYS[value.$array](frame, 4 + length + value.offset, count), shape: value.shape };
  });
}
