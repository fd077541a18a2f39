// Saving what the page shows, as CSV or as a picture.

import { INK } from "./colours.js";
import { make, say, sizeOf } from "./dom.js";
import { runWords } from "./run.js";
import { encode } from "./wire.js";

const LINE_PIXELS = 18;
const EDGE_PIXELS = 10;
const NOTICE_MS = 2000;
const SWATCH_PIXELS = 11;
const KEEP_MS = 60_000;

/** A button for each kind of file. `name`, `table` and `picture` are asked at the click, or for a CSV unless `ready` gives false. */
export function saveButtons({ name, table, picture, ready }) {
  const button = (text, title, save) => {
    const onclick = async () => {
      if (name()) return save();
      say(made, "Nothing to save", "bad");
      setTimeout(() => say(made, text), NOTICE_MS);
    };
    const made = make("button", { type: "button", title, onclick }, text);
    return made;
  };
  return [
    button("CSV", "Save the numbers as CSV", async () => {
      if ((await ready?.()) !== false && name()) download(`${name()}.csv`, csv(table()));
    }),
    button("PNG", "Save a picture", () => {
      const file = name();
      compose(picture()).toBlob((blob) => download(`${file}.png`, blob));
    }),
  ];
}

/** The same table, with a last column for a warning, if there is one. */
export function noted(table, note) {
  return note ? { ...table, headings: [...table.headings, "note"], row: (i) => [...table.row(i), note] } : table;
}

/** The same table, with columns that say which step it is from, whether any node was missing, and `more`. */
export function stamped({ headings, length, row }, { step, time, missing }, timeHeading, more = []) {
  const added = [["step", step], [timeHeading, time], ...(missing.length ? [["complete", false]] : []), ...more];
  const fresh = added.map(([heading, value]) => [headings.includes(heading) ? `reply ${heading}` : heading, value]);
  return {
    headings: [...fresh.map(([heading]) => heading), ...headings],
    length,
    row: (i) => [...fresh.map(([, value]) => value), ...row(i)],
  };
}

/** A column for `stamped`, if the table has only the first rows of a longer list. */
export const totalIfCut = ({ length }, { result: { total } }) => (total > length ? [["total", total]] : []);

function csv({ headings, length, row }) {
  const line = (cells) => `${cells.map(cell).join(",")}\r\n`;
  return new Blob([line(headings), ...Array.from({ length }, (_, i) => line(row(i)))], { type: "text/csv" });
}

/** A user's text, with an apostrophe if a spreadsheet would take it for a formula, a number, a date or a truth value. */
export const asText = (text) =>
  /^\s*([=+\-@]|[\d\s.,:/%$()e+-]*\d[\s.%)]*$|(true|false)\s*$)/i.test(text ?? "") ? `'${text}` : text;

/** Numbers keep every digit. Text that a spreadsheet would run as a formula gets an apostrophe. */
function cell(value) {
  if (value === null || value === undefined) return "";
  if (typeof value === "object") value = encode(value);
  if (typeof value !== "string" || value === "-Infinity") return String(value);
  const text = /^[=+\-@\t\r]/.test(value) ? `'${value}` : value;
  return /[",;\t\r\n]/.test(text) ? `"${text.replaceAll('"', '""')}"` : text;
}

/**
 * A canvas, if there is one, under rows of text that are set in columns. The first row is the title. Below it is the
 * `key`, whose items are {text, colour?}.
 */
function compose({ rows: [title, ...given], canvas, key = [] }) {
  const rows = [...given, [`From ${runWords()}`]];
  const page = make("canvas");
  const pen = page.getContext("2d");
  const font = (pen.font = `13px ${getComputedStyle(document.body).fontFamily}`);
  const widths = [];
  for (const row of rows.filter((each) => each.length > 1))
    row.forEach((text, i) => (widths[i] = Math.max(widths[i] ?? 0, pen.measureText(text).width + 16)));
  const startOf = (i) => widths.slice(0, i).reduce((sum, width) => sum + width, 0);
  const [width, height] = canvas ? sizeOf(canvas) : [0, 0];
  const top = (rows.length + 1) * LINE_PIXELS;
  const roomFor = ({ text, colour }) => pen.measureText(text).width + (colour ? 2.5 : 1) * SWATCH_PIXELS;
  const widest = Math.max(
    width,
    key.reduce((sum, item) => sum + roomFor(item), 0),
    startOf(widths.length),
    ...[title, ...rows].map(([text]) => pen.measureText(text).width),
  );
  page.width = (widest + 2 * EDGE_PIXELS) * devicePixelRatio;
  page.height = (top + height + (key.length ? LINE_PIXELS : 0) + 2 * EDGE_PIXELS) * devicePixelRatio;
  Object.assign(pen, { fillStyle: "white" }).fillRect(0, 0, page.width, page.height);
  pen.scale(devicePixelRatio, devicePixelRatio);
  pen.translate(EDGE_PIXELS, EDGE_PIXELS);
  Object.assign(pen, { font, fillStyle: INK, textBaseline: "top" });
  [title, ...rows].forEach((row, j) => row.forEach((text, i) => pen.fillText(text, startOf(i), j * LINE_PIXELS)));
  if (canvas) pen.drawImage(canvas, 0, top, width, height);
  pen.translate(0, top + height + 4);
  for (const item of key) {
    if (item.colour) Object.assign(pen, { fillStyle: item.colour }).fillRect(0, 0, SWATCH_PIXELS, SWATCH_PIXELS);
    Object.assign(pen, { fillStyle: INK }).fillText(item.text, item.colour ? 1.4 * SWATCH_PIXELS : 0, 0);
    pen.translate(roomFor(item), 0);
  }
  return page;
}

/** The run comes first in a file's name, since browsers cut a long one short. */
export function download(name, blob) {
  const href = URL.createObjectURL(blob);
  make("a", { href, download: `${runWords()} ${name}`.replace(/[^\p{L}\p{N}.]+/gu, "-") }).click();
  setTimeout(() => URL.revokeObjectURL(href), KEEP_MS);
}
