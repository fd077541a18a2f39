// Drawing a scene on the map's canvas.

import { GROUND, ALARM, INK, QUIET, ofLevel, ofRank } from "./colours.js";
import { clip, ticks, withUnit } from "./format.js";

const LABELS_MAX = 40;
const BAR_PIXELS_MIN = 150;

export function paintScene(pen, camera, scene, { scale, picture, backdrop, contours }, outlines) {
  if (!pen.canvas.width || !pen.canvas.height) return; // It is hidden, and can make no pattern.
  pen.fillStyle = `rgb(${GROUND})`;
  pen.fillRect(...camera.rectangle(camera.visible));
  if (scene.window) {
    const place = camera.rectangle(scene.window.extent);
    pen.imageSmoothingEnabled = false;
    if (backdrop) pen.drawImage(backdrop, ...camera.rectangle(scene.backdrop.extent));
    if (scene.window.reply.missing.length) hatch(pen, place, "#d9dde2");
    pen.drawImage(picture, ...place);
  }
  if (scene.patches) paintPatches(pen, camera, scene.patches.list, outlines, !scene.window);
  paintContours(pen, camera, contours ?? []);
  // A flat mesh's mask says exactly what is missing. Elsewhere, all that is known is a box around it.
  if (!scene.window || scene.spec.nested) for (const gap of scene.main.reply.missing) paintGap(pen, camera, scene, gap);
  for (const points of scene.pointSets) paintPoints(pen, camera, points, scale);
}

/** Each level's label is at another part of its line, so that those of close lines don't meet. */
function paintContours(pen, camera, contours) {
  const path = new Path2D();
  for (const [from, to] of contours.flatMap(({ segments }) => segments)) {
    path.moveTo(...camera.toScreen(from));
    path.lineTo(...camera.toScreen(to));
  }
  Object.assign(pen, { strokeStyle: "#ffffffa0", lineWidth: 2.5 }).stroke(path);
  Object.assign(pen, { strokeStyle: INK, lineWidth: 1 }).stroke(path);
  contours.forEach(({ text, segments }, i) => {
    const [at] = segments[Math.floor(((i + 0.5) / contours.length) * segments.length)];
    label(pen, text, ...camera.toScreen(at));
  });
}

function hatch(pen, place, ground) {
  const tile = new OffscreenCanvas(10, 10);
  const stripes = Object.assign(tile.getContext("2d"), { fillStyle: ground, strokeStyle: "#7d8794" });
  stripes.fillRect(0, 0, 10, 10);
  stripes.stroke(new Path2D("M0 10L10 0M-1 1L1 -1M9 11L11 9"));
  pen.fillStyle = pen.createPattern(tile, "repeat");
  pen.fillRect(...place);
}

function paintGap(pen, camera, scene, gap) {
  const place = camera.rectangle(scene.plane.flatBox(gap.region ?? scene.spec.domain));
  hatch(pen, place, "#d9dde266");
  Object.assign(pen, { strokeStyle: ALARM, lineWidth: 1 });
  pen.strokeRect(...place);
  label(pen, `${gap.node ?? "unknown node"} is missing`, place[0] + 6, place[1] + place[3] - 8, ALARM);
}

function paintPatches(pen, camera, patches, outlines, bare) {
  const byRank = outlines === "rank";
  for (const [key, group] of Map.groupBy(patches, (patch) => (byRank ? patch.rank : patch.level))) {
    const path = new Path2D();
    for (const { box } of group) {
      const [left, bottom, right, top] = [box, box.slice(2)]
        .flatMap((corner) => camera.toScreen(corner))
        .map(Math.round);
      path.rect(left + 0.5, top + 0.5, right - left, bottom - top);
    }
    pen.strokeStyle = pen.fillStyle = byRank ? ofRank(key) : ofLevel(key);
    if (bare) pen.strokeStyle = QUIET;
    pen.lineWidth = 1;
    if (bare) pen.fill(path); // Over a field, even a faint fill would falsify its colours.
    pen.globalAlpha = byRank ? 0.9 : 0.45;
    pen.stroke(path);
    pen.globalAlpha = 1;
  }
}

function paintPoints(pen, camera, { spec, list, values }, scale) {
  const few = list.length <= LABELS_MAX;
  const pixels = list.map(({ at }) => camera.toScreen(at));
  pixels.forEach(([x, y], i) => {
    Object.assign(pen, {
      fillStyle: values ? `rgb(${scale.rgb(Number(values[i]))})` : "white",
      strokeStyle: INK,
      lineWidth: 1,
    });
    pen.beginPath();
    pen.arc(x, y, (few ? 4 : 2) * (values ? 1.5 : 1), 0, 2 * Math.PI);
    pen.fill();
    if (list.length <= 1000) pen.stroke();
    const crowds = ([otherX, otherY], j) => j !== i && Math.abs(otherX - x - 12) < 16 && Math.abs(otherY - y + 6) < 14;
    if (few && spec.ids && !pixels.some(crowds)) label(pen, String(list[i].id), x + 8, y - 5);
  });
}

function label(pen, text, x, y, halo = INK) {
  Object.assign(pen, { textAlign: "left", textBaseline: "alphabetic", lineJoin: "round", lineWidth: 2.5 });
  Object.assign(pen, { strokeStyle: halo, fillStyle: "white" });
  pen.strokeText(text, x, y);
  pen.fillText(text, x, y);
}

/** Shapes are {points, closed, colour, text, radius, width}, flat. One point is drawn as a ring. */
export function paintShapes(pen, camera, shapes) {
  const taken = [];
  for (const { points, closed, text, radius = 8, width = 2, colour = "#ff3b30" } of shapes) {
    const path = new Path2D();
    const pixels = points.map((point) => camera.toScreen(point));
    if (pixels.length === 1) path.arc(...pixels[0], radius, 0, 2 * Math.PI);
    else for (const pixel of pixels) path.lineTo(...pixel);
    if (closed) path.closePath();
    for (const [strokeStyle, lineWidth] of [
      ["white", width + 2],
      [colour, width],
    ])
      Object.assign(pen, { strokeStyle, lineWidth }).stroke(path);
    if (text) labelBeside(pen, camera, text, pixels[0], taken);
  }
}

/** On whichever side of a ring has more of the map, and clear of the labels that have `taken` their places. */
function labelBeside(pen, camera, text, [x, y], taken) {
  const [left, top, width, height] = camera.rectangle(camera.visible);
  if (x < left || x > left + width || y < top || y > top + height) return;
  const start = x < left + width / 2 ? x + 13 : x - 13 - pen.measureText(text).width;
  const end = start + pen.measureText(text).width;
  let base = Math.max(top + 12, Math.min(top + height - 4, y + 4));
  const isCovered = (it) => it.start < end && start < it.end && Math.abs(it.base - base) < 16;
  while (taken.some(isCovered)) base += y < top + height / 2 ? 16 : -16;
  taken.push({ start, end, base });
  Object.assign(pen, { fillStyle: INK }).fillRect(start - 3, base - 12, pen.measureText(text).width + 6, 16);
  label(pen, text, start, base);
}

export function paintAxes(pen, camera, names, unit) {
  const box = camera.visible;
  const [x, y, width, height] = camera.rectangle(box).map(Math.round);
  Object.assign(pen, { fillStyle: QUIET, strokeStyle: QUIET, lineWidth: 1, textAlign: "center", textBaseline: "top" });
  pen.strokeRect(x - 0.5, y - 0.5, width + 1, height + 1);
  for (const [value, text] of ticks(box[0], box[2], Math.max(3, width / 85))) {
    const at = Math.round(camera.toScreen([value, 0])[0]);
    pen.fillRect(at, y + height, 1, 5);
    pen.fillText(text, at, y + height + 7);
  }
  pen.fillText(withUnit(names[0], unit), x + width / 2, y + height + 20);
  Object.assign(pen, { textAlign: "right", textBaseline: "middle" });
  for (const [value, text] of ticks(box[1], box[3], Math.max(3, height / 60))) {
    const at = Math.round(camera.toScreen([0, value])[1]);
    pen.fillRect(x - 5, at, 5, 1);
    pen.fillText(text, x - 8, at, 44);
  }
  upright(pen, withUnit(names[1], unit), x - 56, y + height / 2);
}

function upright(pen, text, x, y, style = {}) {
  pen.save();
  pen.translate(x, y);
  pen.rotate(-Math.PI / 2);
  Object.assign(pen, { textAlign: "center", ...style }).fillText(text, 0, 0);
  pen.restore();
}

export function paintColourBar(pen, camera, scale, title) {
  const [left, mapTop, width, mapHeight] = camera.rectangle(camera.visible).map(Math.round);
  const { top, height } = mapHeight < BAR_PIXELS_MIN ? camera.frame : { top: mapTop, height: mapHeight };
  const x = left + width + 14;
  const gradient = pen.createLinearGradient(0, top + height, 0, top);
  scale.shades.forEach((rgb, shade) => gradient.addColorStop(shade / 255, `rgb(${rgb})`));
  pen.fillStyle = gradient;
  pen.fillRect(x, top, 12, height);
  Object.assign(pen, { fillStyle: QUIET, textAlign: "left", textBaseline: "middle" });
  for (const [value, text] of ticks(scale.low, scale.high, Math.max(4, height / 50))) {
    const at = Math.round(top + (height - 1) * (1 - (value - scale.low) / (scale.high - scale.low)));
    pen.fillRect(x + 12, at, 4, 1);
    pen.fillText(text, x + 19, at, 44);
  }
  const style = { fillStyle: INK, font: pen.font.replace("11px", "13px") };
  upright(pen, clip(title, 60), x + camera.margin.right - 26, top + height / 2, style);
}
