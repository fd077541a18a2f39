// Contours of the picture that is shown, on the map or for a GIS, and an address for live tiles.

import { LEVELS_MAX, suggestedLevels } from "./contours.js";
import { byId, say } from "./dom.js";
import { number } from "./format.js";
import { download } from "./save.js";
import { readStructure } from "./typed.js";
import { toBase64 } from "./wire.js";

export function offerGis(link, map) {
  const attempt = (work) => async (event) => {
    event.preventDefault();
    say(byId("gis-problem"), "");
    await work().catch((error) => say(byId("gis-problem"), error.message, "bad"));
  };
  byId("open-gis").onclick = () => {
    const { low = 0, high = 1 } = map.scale ?? {};
    byId("levels").value = map.levels.join(", ") || suggestedLevels({ low, high }, map.layers.choice.field);
    byId("hide-contours").hidden = !map.levels.length;
    byId("tiles").hidden = true;
    say(byId("gis-problem"), map.shortfall && `${map.shortfall}. The contours stop there.`, "warn");
    byId("tiling").hidden = !map.spec.crs || map.isStored;
    byId("tile-limits").textContent = `${number(low)} to ${number(high)}`;
    byId("ask-tiles").onclick = attempt(() => showTiles(link, map, [low, high]));
    byId("gis").showModal();
  };
  const draw = (levels) => (map.drawContours(levels), byId("gis").close());
  byId("contouring").onsubmit = attempt(async () => draw(readLevels()));
  byId("hide-contours").onclick = () => draw([]);
  byId("save-contours").onclick = attempt(() => saveContours(link, map));
  byId("close-gis").onclick = () => byId("gis").close();
}

function readLevels() {
  const levels = readStructure("levels", byId("levels").value, true);
  if (!levels.length || levels.length > LEVELS_MAX || !levels.every(Number.isFinite))
    throw new Error(`levels must be a list of 1 to ${LEVELS_MAX} numbers`);
  return levels;
}

async function saveContours(link, map) {
  const levels = readLevels();
  const { spec, field, plane, window, notes = [] } = (await map.exactScene()) ?? {};
  if (!window || plane.axis !== "z") throw new Error("Contours need a map of a field in x and y");
  const { step, time, missing, result } = window.reply;
  const values = Float64Array.from(window.values, (value, i) => (window.mask?.[i] ? NaN : Number(value)));
  const picture = { data: await toBase64(new Blob([values])), columns: window.value.shape[1], extent: window.extent };
  const note = notes.filter((each) => each !== "recorded").join("; ");
  const facts = { field, step, time: Number(time), unit: result.unit ?? "", complete: !missing.length, note };
  const asked = { object: spec.name, levels, lines: byId("lines").checked, ...picture, ...facts };
  const text = await link.post("console/contours", asked);
  download(`${spec.name} ${field} step ${step}.geojson`, new Blob([text], { type: "application/geo+json" }));
}

async function showTiles(link, map, limits) {
  const { path } = await link.ask("AskTiles", { object: map.spec.name, field: map.layers.choice.field, limits });
  Object.assign(byId("tiles"), { hidden: false, value: location.origin + path }).select();
}
